package io.fedcat.local.stores;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fedcat.local.Exits;
import io.fedcat.local.Jvm;
import io.fedcat.local.LocalClusterException;
import io.fedcat.local.Patience;
import io.fedcat.local.Reaper;
import io.fedcat.local.net.Port;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A store's server on the loopback address. It keeps its port and data when it is killed, and ends with this JVM. */
public abstract class StoreServer implements AutoCloseable {
    private static final int LOG_TAIL = 2000;
    private static final Duration DYING = Duration.ofSeconds(3);

    final Path dir;
    final Port port = Port.reserveAny();

    private final String name;
    private final Reaper reaper;
    private @Nullable List<String> command;
    private @Nullable Process process;
    private boolean closed;
    private volatile boolean sizedForLoad;

    StoreServer(String name, Path dir) {
        this.name = name;
        this.dir = dir.toAbsolutePath();
        this.reaper = new Reaper(this.dir.resolve("tmp").resolve("lib"));
    }

    /** Fetches the server and makes its data directory. Returns the command that runs it. */
    abstract List<String> install() throws IOException;

    /** What its log says once it serves. */
    abstract String readyLine();

    /** Variables that its process needs. */
    Map<String, String> environment() {
        return Map.of();
    }

    /** Comes before each start that follows a kill. */
    void tidyAfterKill() throws IOException {}

    /** Comes before the last kill, for a server that would leave something behind. */
    void stopTidily(Process running) {}

    /** What the locations of its stores begin with. */
    public abstract String location();

    /** What a client needs for those locations; see {@code docs/real-stores.md}. */
    public Map<String, String> settings() {
        return Map.of();
    }

    /** Gives it the memory and the compiler that a benchmark needs, at the cost of a slower start. Call it before the first start. */
    public final void sizeForLoad() {
        sizedForLoad = true;
    }

    final boolean isSizedForLoad() {
        return sizedForLoad;
    }

    public final synchronized Optional<ProcessHandle> process() {
        return Optional.ofNullable(process).map(Process::toHandle);
    }

    /** Returns once it serves. */
    public final synchronized void start() {
        if (closed) {
            throw new LocalClusterException(name + " has been stopped for good");
        }
        try {
            if (command == null) {
                Files.createDirectories(dir.resolve("tmp"));
                command = install();
            } else if (process == null) {
                tidyAfterKill();
            }
            Path log = Files.createTempFile(dir, "server-", ".log");
            ProcessBuilder builder = new ProcessBuilder(command);
            builder.environment().putAll(environment());
            Process started = builder.directory(dir.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(Redirect.appendTo(log.toFile()))
                    .start();
            process = started;
            reaper.watch(started.toHandle());
            if (!Patience.until(
                            Patience.LONG, () -> !started.isAlive() || read(log).contains(readyLine()))
                    || !started.isAlive()) {
                throw failure("Starting " + name, log);
            }
        } catch (IOException e) {
            throw new LocalClusterException("Could not start " + name, e);
        }
    }

    /** Sends SIGKILL to all its processes. */
    public final synchronized void kill() {
        if (process != null) {
            List<ProcessHandle> children = process.descendants().toList();
            Exits.kill(process);
            children.forEach(ProcessHandle::destroyForcibly);
            // A new server would refuse to start beside them. Orphans may stay listed, though, where nobody reaps them.
            Patience.until(DYING, () -> children.stream().noneMatch(ProcessHandle::isAlive));
            process = null;
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (process != null && process.isAlive()) {
            stopTidily(process);
        }
        kill();
        reaper.close();
        port.close();
    }

    @Override
    public final String toString() {
        return name;
    }

    public final String address() {
        return Port.HOST + ":" + port.number();
    }

    final List<String> java(String classPath, String... mainAndArguments) {
        List<String> java = new ArrayList<>(List.of(Jvm.JAVA.toString()));
        java.addAll(
                sizedForLoad ? List.of("-Xmx2g") : List.of("-Xmx768m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
        java.addAll(List.of("-XX:-UsePerfData", "-Djava.io.tmpdir=" + dir.resolve("tmp"), "-cp", classPath));
        java.addAll(List.of(mainAndArguments));
        return java;
    }

    /** Runs a step of the installation to its end. */
    static void run(String what, ProcessBuilder step, Path log) throws IOException {
        Process process =
                step.redirectErrorStream(true).redirectOutput(log.toFile()).start();
        if (Exits.await(process) != 0) {
            throw failure(what, log);
        }
    }

    private static LocalClusterException failure(String what, Path log) {
        String text = read(log);
        return new LocalClusterException("%s failed. %s ends with:%n%s"
                .formatted(what, log, text.substring(Math.max(0, text.length() - LOG_TAIL))));
    }

    private static String read(Path log) {
        try {
            return Files.readString(log, ISO_8859_1);
        } catch (IOException e) {
            throw new LocalClusterException("Could not read " + log, e);
        }
    }
}
