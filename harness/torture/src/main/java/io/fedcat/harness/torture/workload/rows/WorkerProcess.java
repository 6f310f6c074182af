package io.fedcat.harness.torture.workload.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.harness.torture.history.Event;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.local.Exits;
import io.fedcat.local.Jvm;
import io.fedcat.local.Signals;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A {@link WorkerMain} that can be killed, frozen and started again. */
public final class WorkerProcess implements AutoCloseable {
    private static final Duration HOLD_PATIENCE = Duration.ofSeconds(3);

    private final String name;
    private final Recorder recorder;
    private final ProcessBuilder launcher;
    private final Semaphore held = new Semaphore(0);
    private Process process;
    private volatile Optional<String> front = Optional.empty();

    public WorkerProcess(String name, Set<Role> roles, Wire wire, TableName table, Path dir) {
        this(name, roles, wire, table, dir, Optional.empty());
    }

    /** @param jars of another release, to run in place of this one */
    public WorkerProcess(String name, Set<Role> roles, Wire wire, TableName table, Path dir, Optional<Path> jars) {
        this.name = name;
        this.recorder = wire.recorder();
        String urls = wire.tapped().nodes().stream().map(URI::toString).collect(Collectors.joining(","));
        launcher = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx512m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-XX:-UsePerfData",
                        // Libraries unpack native code there, which a killed process would leave behind.
                        "-Djava.io.tmpdir=" + dir,
                        "-Dfedcat.log=INFO",
                        "-D" + StoreSettings.PROPERTY + "=" + System.getProperty(StoreSettings.PROPERTY, ""),
                        WorkerMain.class.getName(),
                        urls,
                        table.toString(),
                        name,
                        roles.stream().map(Role::name).collect(Collectors.joining(",")))
                .redirectError(ProcessBuilder.Redirect.appendTo(
                        dir.resolve(name + ".log").toFile()));
        launcher.environment().put("CLASSPATH", jars.map(Jvm::classPathOf).orElseGet(Jvm::classPath));
        process = launch();
    }

    /** Waits a while for a mover to get to that point, and holds it there until the next thaw. Says whether one did. */
    public boolean holdMover(Hold hold) {
        held.drainPermits();
        tell(hold.name());
        return Pace.until(HOLD_PATIENCE, held::tryAcquire);
    }

    /** The URL of its Iceberg REST front, once that listens. */
    public Optional<String> front() {
        return front;
    }

    public boolean isRunning() {
        return process.isAlive();
    }

    public void freeze() {
        Signals.freeze(process.pid());
    }

    public void thaw() {
        tell(WorkerMain.GO);
        Signals.thaw(process.pid());
    }

    public void kill() {
        Exits.kill(process);
        front = Optional.empty();
    }

    public void start() {
        process = launch();
    }

    @Override
    public void close() {
        kill();
    }

    @Override
    public String toString() {
        return name;
    }

    private Process launch() {
        try {
            Process started = launcher.start();
            Thread listener = new Thread(() -> listenTo(started), "listener to " + name);
            listener.setDaemon(true);
            listener.start();
            return started;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void listenTo(Process started) {
        try (Stream<String> lines = started.inputReader(UTF_8).lines()) {
            lines.forEach(line -> {
                if (line.equals(WorkerMain.HELD)) {
                    held.release();
                } else if (line.startsWith(WorkerMain.TOLD)) {
                    String[] words = line.substring(WorkerMain.TOLD.length()).split(" ", 4);
                    recorder.record(new Event.Told(
                            TableName.parse(words[0]), words[3], Long.parseLong(words[1]), Long.parseLong(words[2])));
                } else if (line.startsWith(WorkerMain.FRONT)) {
                    front = Optional.of(line.substring(WorkerMain.FRONT.length()));
                }
            });
        } catch (UncheckedIOException killed) {
            held.drainPermits();
        }
    }

    private void tell(String order) {
        try {
            process.getOutputStream().write((order + "\n").getBytes(UTF_8));
            process.getOutputStream().flush();
        } catch (IOException e) {
            throw new UncheckedIOException(name + " has died; see its log", e);
        }
    }
}
