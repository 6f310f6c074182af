package io.fedcat.harness.torture.faults;

import io.fedcat.harness.torture.workload.Dice;
import io.fedcat.local.LocalNode;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** What can be done to a node's disk without privileges. */
final class Disks {
    private static final Path PRLIMIT = Path.of("/usr/bin/prlimit");

    private Disks() {}

    static boolean canFill() {
        return Files.isExecutable(PRLIMIT);
    }

    /** Makes every write that a running node makes to a file fail, or lets them work again. */
    static void setFull(LocalNode node, boolean full) {
        node.process().ifPresent(jvm -> {
            try {
                int exit = new ProcessBuilder(
                                PRLIMIT.toString(),
                                "--pid",
                                Long.toString(jvm.pid()),
                                full ? "--fsize=0:" : "--fsize=unlimited:")
                        .redirectError(ProcessBuilder.Redirect.DISCARD)
                        .start()
                        .onExit()
                        .join()
                        .exitValue();
                if (exit != 0 && node.isRunning()) {
                    throw new IllegalStateException("prlimit failed with " + exit + " on " + node);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Flips bits in, shortens or deletes one file of a node that is down. Large files are likelier to be hit. */
    static String damage(LocalNode node, Random random) {
        try (Stream<Path> tree = Files.walk(node.dataDir())) {
            List<File> files = tree.map(Path::toFile)
                    .filter(file -> file.isFile() && file.length() > 0)
                    .sorted()
                    .toList();
            File file = Stream.of(Dice.any(files, random), Dice.any(files, random), Dice.any(files, random))
                    .limit(1 + random.nextInt(3))
                    .max(Comparator.comparingLong(File::length))
                    .orElseThrow();
            return damage(file, random) + " " + node.dataDir().relativize(file.toPath());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String damage(File file, Random random) throws IOException {
        int how = random.nextInt(5);
        long offset = random.nextLong(file.length());
        if (how == 0) {
            Files.delete(file.toPath());
            return "deleted";
        }
        try (RandomAccessFile bytes = new RandomAccessFile(file, "rw")) {
            if (how == 1) {
                bytes.setLength(offset);
                return "cut to " + offset + " bytes";
            }
            bytes.seek(offset);
            int old = bytes.read();
            bytes.seek(offset);
            bytes.write(old ^ (1 << random.nextInt(Byte.SIZE)));
            return "flipped a bit at " + offset + " of";
        }
    }
}
