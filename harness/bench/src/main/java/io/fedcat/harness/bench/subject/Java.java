package io.fedcat.harness.bench.subject;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Commands for other JVMs on this one's class path. */
public final class Java {
    private Java() {}

    public static List<String> command(List<String> options, String mainClass) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+PerfDisableSharedMem",
                "--enable-native-access=ALL-UNNAMED",
                "-Dsun.misc.unsafe.memory.access=allow"));
        command.addAll(options);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
        return command;
    }
}
