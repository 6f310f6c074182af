package io.fedcat.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** How to start another JVM on this one's JDK and class path. */
public final class Jvm {
    public static final Path JAVA = Path.of(System.getProperty("java.home"), "bin", "java");

    private static final Path HUGE_PAGES = Path.of("/sys/kernel/mm/transparent_hugepage");

    private Jvm() {}

    public static List<String> command(List<String> flags, Class<?> main, String... arguments) {
        List<String> command = new ArrayList<>(List.of(JAVA.toString()));
        command.addAll(flags);
        command.addAll(List.of("-cp", classPath(), main.getName()));
        command.addAll(List.of(arguments));
        return command;
    }

    /** The options that a node's JVM usually has, as text for a file that {@code java @file} reads. */
    public static String nodeOptions() throws IOException {
        try (InputStream usual = requireNonNull(Jvm.class.getResourceAsStream("node-jvm.options"))) {
            return new String(usual.readAllBytes(), UTF_8) + String.join("\n", hugePages()) + "\n";
        }
    }

    /** The option that puts a heap in huge pages, if this system has them. A JVM elsewhere would refuse to start. */
    public static List<String> hugePages() {
        return Files.isDirectory(HUGE_PAGES) ? List.of("-XX:+UseTransparentHugePages") : List.of();
    }

    /** The options with which a node on this class path finds its classes ready-made, if the launcher has had a {@link Rehearsal}. */
    static List<String> recordedClasses() {
        String file = System.getProperty("fedcat.node.classes");
        return file == null ? List.of() : List.of("-XX:SharedArchiveFile=" + file, "-Xlog:cds*=off");
    }

    /** A command prefix that keeps the terminal's Ctrl-C and hang-up from a process. Only Linux has setsid. */
    static String detacher() {
        Path setsid = Path.of("/usr/bin/setsid");
        return Files.isExecutable(setsid) ? setsid.toString() : "nohup";
    }

    /** Every jar in a directory. They are listed, since a file of arguments does not expand a wildcard. */
    public static String classPathOf(Path jars) {
        try (Stream<Path> files = Files.list(jars)) {
            return files.map(file -> file.toAbsolutePath().toString())
                    .filter(file -> file.endsWith(".jar"))
                    .sorted()
                    .collect(joining(File.pathSeparator));
        } catch (IOException e) {
            throw new LocalClusterException("Could not list " + jars, e);
        }
    }

    /** Surefire starts its JVM on a temporary jar that only points at the class path, and names the real one apart. */
    public static String classPath() {
        String entries = System.getProperty("surefire.test.class.path", System.getProperty("java.class.path"));
        return Arrays.stream(entries.split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(joining(File.pathSeparator));
    }
}
