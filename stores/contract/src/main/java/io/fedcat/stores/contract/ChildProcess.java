package io.fedcat.stores.contract;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A JVM that uses a store, for a test to freeze or kill. It reports its progress a line at a time. */
public final class ChildProcess implements AutoCloseable {
    private final Process process;
    private final BufferedReader output;

    /** @param scratch for the temporary files that a killed JVM leaves */
    public ChildProcess(Path scratch, Class<?> main, String... arguments) throws IOException {
        this(List.of(), scratch, main, arguments);
    }

    /** @param wrapper a command that is given the JVM's as its last arguments */
    public ChildProcess(List<String> wrapper, Path scratch, Class<?> main, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(wrapper);
        command.addAll(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                "-Djava.io.tmpdir=" + scratch,
                "-cp",
                System.getProperty("java.class.path"),
                main.getName()));
        command.addAll(List.of(arguments));
        process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        output = process.inputReader(UTF_8);
    }

    public String readLine() throws IOException {
        String line = output.readLine();
        if (line == null) {
            throw new IOException("the process has ended");
        }
        return line;
    }

    public void freeze() throws IOException {
        signal("STOP");
    }

    public void thaw() throws IOException {
        signal("CONT");
    }

    /** Kills it, and returns the lines that have not been read. */
    public List<String> kill() throws IOException {
        signal("KILL");
        return output.lines().toList();
    }

    @Override
    public void close() {
        exitCodeOf(process.destroyForcibly());
    }

    private void signal(String name) throws IOException {
        Process kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start();
        if (exitCodeOf(kill) != 0) {
            throw new IOException("the process has ended");
        }
    }

    private static int exitCodeOf(Process child) {
        try {
            return child.waitFor();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("stopped waiting for a process to end", e);
        }
    }
}
