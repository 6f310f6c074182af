package io.fedcat.demo.stage;

import static java.util.Objects.requireNonNull;

import io.fedcat.local.Directories;
import io.fedcat.local.Jvm;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.local.stores.StoreServers;
import io.fedcat.stores.StoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Owns every process, thread and file of the demo. Any thread may stop it at any moment, as Ctrl-C does: whatever has
 * been started is ended, and nothing more can be. If this JVM is killed outright, the cluster's reaper ends the processes.
 */
public final class Stage {
    /** For anything that takes a second or two on an idle machine. */
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    private static final Duration POLL = Duration.ofMillis(20);

    private final Path dir;
    private final Deque<Runnable> teardown = new ArrayDeque<>();
    private final List<WorkerProcess> workers = new CopyOnWriteArrayList<>();
    private final List<Chore> chores = new CopyOnWriteArrayList<>();
    private @Nullable LocalCluster cluster;
    private @Nullable Path storesFile;
    private volatile boolean stopped;

    public Stage() {
        try {
            dir = Files.createTempDirectory("fedcat-demo-");
            Files.createDirectory(dir.resolve("tmp"));
        } catch (IOException e) {
            throw new DemoFailure("Could not make a temporary directory: " + e);
        }
    }

    public Path dir() {
        return dir;
    }

    /** Launches three nodes. They take a moment before they serve. */
    public synchronized LocalCluster startCluster() {
        requireRunning();
        LocalCluster started = LocalCluster.in(dir.resolve("catalog"))
                .nodes(3)
                .heap("256m")
                .eventLoops(1)
                .jvmFlags(jvmFlags().toArray(String[]::new))
                .found();
        teardown.push(started::close);
        cluster = started;
        started.nodes().forEach(this::start);
        return started;
    }

    /** Returns once they serve, which on first use takes a download. Workers started from then on can reach them. */
    public void startServers(StoreServers servers) {
        synchronized (this) {
            requireRunning();
            teardown.push(servers::close);
            storesFile = servers.writeSettings(dir);
        }
        servers.start();
    }

    /** The file with the settings of the servers, if any were started. */
    public synchronized Optional<Path> storesFile() {
        return Optional.ofNullable(storesFile);
    }

    public synchronized void start(LocalNode node) {
        requireRunning();
        node.start();
    }

    public synchronized WorkerProcess startWorker(String name, Role role) {
        requireRunning();
        LocalCluster catalog = requireNonNull(cluster);
        List<String> flags = new ArrayList<>(jvmFlags());
        flags.addAll(List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:-UsePerfData", "-Dfedcat.log=INFO"));
        storesFile().ifPresent(file -> flags.add("-D" + StoreSettings.PROPERTY + "=" + file));
        WorkerProcess worker = new WorkerProcess(
                name,
                Jvm.command(flags, WorkerMain.class, catalog.catalogUrl(), name, role.name()),
                dir.resolve(name + ".log"));
        teardown.push(worker::close);
        catalog.own(worker.handle());
        workers.add(worker);
        return worker;
    }

    public synchronized Chore startChore(String name, Duration pause, Runnable step) {
        requireRunning();
        Chore chore = new Chore(name, pause, step);
        teardown.push(chore::close);
        chores.add(chore);
        return chore;
    }

    /** Runs this when the stage stops, before it ends whatever was started earlier. */
    public synchronized void onStop(Runnable action) {
        teardown.push(action);
    }

    /** What any of the workers have told. */
    public List<Message> messages(Predicate<Message> wanted) {
        return workers.stream()
                .flatMap(worker -> worker.messages(wanted).stream())
                .toList();
    }

    /**
     * Looks again and again until there is something to find.
     *
     * @param what finishes the sentence "Waited for ..."
     * @throws DemoFailure if patience runs out, or if any part of the demo has failed meanwhile
     */
    public <T> T await(String what, Supplier<Optional<T>> look) {
        long start = System.nanoTime();
        Optional<T> found = look.get();
        while (found.isEmpty()) {
            if (System.nanoTime() - start > PATIENCE.toNanos()) {
                throw new DemoFailure("Waited %d s in vain for %s.".formatted(PATIENCE.toSeconds(), what));
            }
            pause(POLL);
            found = look.get();
        }
        return found.get();
    }

    /** @throws DemoFailure if any part of the demo fails meanwhile */
    public void pause(Duration time) {
        long start = System.nanoTime();
        while (System.nanoTime() - start < time.toNanos()) {
            requireRunning();
            workers.forEach(WorkerProcess::requireWell);
            chores.forEach(Chore::requireWell);
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    /** Ends every process and thread, and leaves the logs and data for someone to look at. */
    public synchronized void stop() {
        stopped = true;
        while (!teardown.isEmpty()) {
            teardown.pop().run();
        }
    }

    /** Stops, and deletes the logs and data. */
    public synchronized void discard() {
        stop();
        Directories.delete(dir);
    }

    /**
     * The optimising compiler would cost these short-lived JVMs more than it saves. A killed JVM leaves behind the native
     * libraries that it unpacked, so they go where we will delete them.
     */
    private List<String> jvmFlags() {
        return List.of("-XX:TieredStopAtLevel=1", "-Djava.io.tmpdir=" + dir.resolve("tmp"));
    }

    private void requireRunning() {
        if (stopped) {
            throw new DemoFailure("The demo was stopped.");
        }
    }
}
