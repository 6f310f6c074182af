package io.fedcat.stores.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs part of a test in a JVM that has a small disk of its own. The test is skipped where such a disk cannot be mounted. */
public final class SmallDisk {
    private static final String PASSED = "passed";

    /** It needs a public constructor without parameters. */
    public interface Scenario {
        void run(Path disk) throws Exception;
    }

    private SmallDisk() {}

    public static void run(Path scratch, int mebibytes, Class<? extends Scenario> scenario)
            throws IOException, InterruptedException {
        Path disk = Files.createDirectory(scratch.resolve("disk"));
        List<String> mounted = List.of(
                "unshare",
                "-rm",
                "sh",
                "-c",
                "mount -t tmpfs -o size=" + mebibytes + "m tmpfs \"$0\" && exec \"$@\"",
                disk.toString());
        assumeTrue(works(mounted), "this needs 'unshare -rm'");
        try (ChildProcess child =
                new ChildProcess(mounted, scratch, SmallDisk.class, scenario.getName(), disk.toString())) {
            assertThat(child.readLine()).isEqualTo(PASSED);
        }
    }

    /** Takes all the room that is left, as another program would. */
    public static void fill(Path disk) throws IOException {
        try (OutputStream other = Files.newOutputStream(Files.createTempFile(disk, "other", ""))) {
            byte[] page = new byte[4096];
            while (disk.toFile().getUsableSpace() > 0) {
                other.write(page);
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        Class.forName(arguments[0])
                .asSubclass(Scenario.class)
                .getConstructor()
                .newInstance()
                .run(Path.of(arguments[1]));
        System.out.println(PASSED);
    }

    private static boolean works(List<String> wrapper) throws InterruptedException {
        List<String> command = new ArrayList<>(wrapper);
        command.add("true");
        try {
            return new ProcessBuilder(command).start().waitFor() == 0;
        } catch (IOException notInstalled) {
            return false;
        }
    }
}
