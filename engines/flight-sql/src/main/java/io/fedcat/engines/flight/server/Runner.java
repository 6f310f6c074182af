package io.fedcat.engines.flight.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.TemporaryDirectories;
import io.fedcat.engines.flight.link.Ending;
import io.fedcat.engines.flight.link.Heartbeat;
import io.fedcat.engines.flight.link.Link;
import io.fedcat.engines.flight.walls.View;
import io.grpc.Status;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One runner's process, as the server sees it. A thread watches it for life, kills it when it must end, and deletes its files. */
final class Runner {
    private static final Logger LOG = LoggerFactory.getLogger(Runner.class);
    private static final Duration MAX_START = Duration.ofMinutes(2);

    /** The path of a Unix socket may have about 104 bytes, and this leaves room for what follows the directory. */
    private static final int MAX_SOCKET_DIRECTORY_BYTES = 90;

    /** Without a call, its memory changes slowly. */
    private static final int LOOKS_PER_IDLE_READING = 25;

    private final RunnerCommand command;
    private final Path directory;
    private final Path socketDirectory;
    private final ServerSocketChannel listening;
    private final Optional<View> view;
    private final Process process;
    private final CompletableFuture<Ending> death = new CompletableFuture<>();
    private final Clearance clearance;
    private final Queue<Link> links = new ConcurrentLinkedQueue<>();
    private final Deque<Link> freeLinks = new ConcurrentLinkedDeque<>();

    /** When it is to be killed, by who has asked for that. Guarded by this object's lock. */
    private final Map<Object, Long> deadlines = new HashMap<>();

    private volatile boolean killed;
    private volatile boolean fellSilent;
    private volatile boolean ranOutOfTime;
    private volatile ProcessMemory memory = ProcessMemory.NONE;
    private volatile @Nullable Ending verdict;

    /** Returns as soon as the process exists. */
    Runner(RunnerCommand command) throws IOException {
        this.command = command;
        directory = TemporaryDirectories.create("runner").toAbsolutePath();
        socketDirectory = directory.toString().getBytes(UTF_8).length <= MAX_SOCKET_DIRECTORY_BYTES
                ? directory
                : Files.createTempDirectory(Path.of("/tmp"), "fedcat-socket-");
        listening = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
        try {
            Path socket = socketDirectory.resolve("socket");
            listening.bind(UnixDomainSocketAddress.of(socket));
            view = command.view();
            process = command.start(directory, socket, view);
        } catch (IOException e) {
            cleanUp();
            throw e;
        }
        ProcessMemory.sacrificeFirst(process);
        clearance = new Clearance(process.pid(), command.locations());
        startThread("sql-runner-", this::watch);
    }

    /** Call it once. */
    void awaitStart() throws IOException {
        killIn(listening, MAX_START);
        try {
            while (links.size() < command.limits().callsOfARunner()) {
                Link link = new Link(listening.accept());
                links.add(link);
                freeLinks.add(link);
                link.readLength();
                link.readEnding();
            }
            Link forSecrets = new Link(listening.accept());
            startThread("sql-secrets-", () -> command.secrets().serve(forSecrets, clearance));
            Link forCuts = new Link(listening.accept());
            startThread("sql-cuts-", () -> clearance.serve(forCuts, command.callers()));
            listening.close();
        } catch (IOException e) {
            kill();
            throw new IOException("could not start a process for queries. The server's log says why", e);
        }
        reprieve(listening);
    }

    Clearance clearance() {
        return clearance;
    }

    /** Only a call that has a {@link Seat} here may take one. */
    Link takeLink() {
        command.classes().noteInUse(directory);
        return freeLinks.removeFirst();
    }

    /** False as soon as it is to be killed. */
    boolean isAlive() {
        return !killed;
    }

    /** At the last reading. */
    long residentMib() {
        return memory.residentMib();
    }

    /** The part of that which no other process shares. */
    long ownMib() {
        return memory.ownMib();
    }

    /** For a link whose call has come to its ending. */
    void giveBack(Link link) {
        freeLinks.addFirst(link);
    }

    /** A cleaner of the temporary directory may have removed its directory, and the files around a secret may have changed. */
    boolean isFit() {
        return !killed
                && process.isAlive()
                && !has(command.maxSharedMib())
                && Files.isDirectory(directory)
                && view.map(View::isCurrent).orElse(true);
    }

    /** Whether it was killed for its silence, which may have begun before its calls did. */
    boolean fellSilent() {
        return fellSilent;
    }

    /** Whether it was killed for one call that did not stop, so that the others are beyond suspicion. */
    boolean ranOutOfTime() {
        return ranOutOfTime;
    }

    /** Whether earlier queries have left so much in it that the next would not get all its memory. */
    boolean hasGrown() {
        return has(command.maxIdleMib());
    }

    /** The last reading may be of its last query. */
    private boolean has(long mib) {
        try {
            return residentMib() >= mib && ProcessMemory.of(process).residentMib() >= mib;
        } catch (IOException ended) {
            return true;
        }
    }

    synchronized void killIn(Object asker, Duration time) {
        deadlines.put(asker, System.nanoTime() + time.toNanos());
    }

    /** Withdraws {@link #killIn}. Ask {@link #isFit} afterwards, since that may have come first. */
    synchronized void reprieve(Object asker) {
        deadlines.remove(asker);
    }

    void killSoon() {
        killed = true;
        killIn(this, Duration.ZERO);
    }

    /** @param why what its callers are told */
    void killSoon(Ending why) {
        verdict = why;
        killSoon();
    }

    /** Waits until its memory and its files are free, and returns what to tell a caller whose call it has not ended. */
    Ending kill() {
        killSoon();
        return death.join();
    }

    private void startThread(String name, Runnable work) {
        Thread thread = new Thread(work, name + process.pid());
        thread.setDaemon(true);
        thread.start();
    }

    private void watch() {
        Ending ending = new Ending(
                Status.Code.INTERNAL,
                "the process that ran the query ended unexpectedly. Other queries are not affected");
        Heartbeat heartbeat = new Heartbeat(process);
        long looks = 0;
        try {
            while (!process.waitFor(ProcessMemory.INTERVAL.toMillis(), MILLISECONDS) && !isDue()) {
                if (heartbeat.hasStopped(ProcessMemory.INTERVAL)) {
                    LOG.warn("The runner {} gives no sign of life, and is killed", process.pid());
                    fellSilent = true;
                    break;
                }
                if (freeLinks.size() < links.size() || looks++ % LOOKS_PER_IDLE_READING == 0) {
                    memory = ProcessMemory.of(process);
                }
                if (residentMib() > command.maxResidentMib()) {
                    killed = true;
                    ending = tooLarge();
                    break;
                }
            }
        } catch (IOException | InterruptedException e) {
            // It has just ended, or else it could take any amount of memory unseen.
            LOG.debug("Could not measure the runner {}", process.pid(), e);
        } finally {
            boolean endedByItself = !process.isAlive();
            killed = true;
            int exitCode = killAndAwait();
            if (exitCode == RunnerCommand.HEAP_WAS_FULL) {
                ending = tooLarge();
            } else if (endedByItself) {
                LOG.warn("The runner {} ended with the code {}", process.pid(), exitCode);
            }
            try {
                cleanUp();
            } finally {
                death.complete(requireNonNullElse(verdict, ending));
            }
        }
    }

    private synchronized boolean isDue() {
        if (deadlines.values().stream().anyMatch(due -> System.nanoTime() - due >= 0)) {
            if (!killed) {
                ranOutOfTime = true;
            }
            killed = true;
        }
        return killed;
    }

    private int killAndAwait() {
        try {
            return process.destroyForcibly().waitFor();
        } catch (InterruptedException e) {
            throw new IllegalStateException("Nothing interrupts a runner's watcher", e);
        }
    }

    private Ending tooLarge() {
        return new Ending(
                Status.Code.RESOURCE_EXHAUSTED,
                "the query, or a row of its result, is too large for the server's --query-memory of %s MiB"
                        .formatted(command.limits().perQuery().memoryMib()));
    }

    private void cleanUp() {
        links.forEach(Link::close);
        try {
            listening.close();
            Disk.deleteTree(directory);
            if (!socketDirectory.equals(directory)) {
                Disk.deleteTree(socketDirectory);
            }
        } catch (IOException e) {
            LOG.warn("Could not delete {}", directory, e);
        }
    }
}
