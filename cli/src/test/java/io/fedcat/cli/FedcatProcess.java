package io.fedcat.cli;

import io.fedcat.local.Exits;
import io.fedcat.local.Jvm;
import io.fedcat.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A command that runs until it is stopped, in a JVM of its own. */
public final class FedcatProcess implements AutoCloseable {
    private final Process process;
    private final Path log;

    /** @param line the command's words, between spaces */
    public FedcatProcess(LocalCluster cluster, String line, String... jvmFlags) throws IOException {
        this(cluster, Map.of(), line, jvmFlags);
    }

    FedcatProcess(LocalCluster cluster, Map<String, String> variables, String line, String... jvmFlags)
            throws IOException {
        log = Files.createTempFile(cluster.dir(), "command", ".log");
        List<String> flags =
                new ArrayList<>(List.of("-XX:-UsePerfData", "-Djava.io.tmpdir=" + cluster.dir(), "-Dfedcat.log=INFO"));
        flags.addAll(List.of(jvmFlags));
        List<String> command = Jvm.command(flags, Fedcat.class, line.split(" ", -1));
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile());
        builder.environment().put("FEDCAT_URL", cluster.catalogUrl());
        builder.environment().putAll(variables);
        process = builder.start();
        cluster.own(handle());
    }

    public ProcessHandle handle() {
        return process.toHandle();
    }

    public String output() throws IOException {
        return Files.readString(log);
    }

    /** Sends SIGTERM, and waits for the end. */
    public void stop() {
        process.destroy();
        Exits.await(process);
    }

    /** Returns the exit code of a command that ends by itself. */
    public int awaitExit() {
        Exits.await(process);
        return process.exitValue();
    }

    @Override
    public void close() {
        Exits.kill(process);
    }
}
