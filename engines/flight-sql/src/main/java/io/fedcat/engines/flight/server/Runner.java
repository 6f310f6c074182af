package io.fedcat.engines.flight.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.engines.flight.link.Ending;
import io.fedcat.engines.flight.link.Link;
import io.fedcat.stores.disk.Disk;
import io.fedcat.stores.disk.TemporaryDirectories;
import io.grpc.Status;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One runner's process, as the server sees it. A thread watches it for life, kills it when it must end, and deletes its files. */
final class Runner {
    private static final Logger LOG = LoggerFactory.getLogger(Runner.class);
    private static final Duration MAX_START = Duration.ofMinutes(2);

    /** The path of a Unix socket may have about 104 bytes, and this leaves room for what follows the directory. */
    private static final int MAX_SOCKET_DIRECTORY_BYTES = 90;

    private final long maxResidentMib;
    private final long maxIdleMib;
    private final Path directory;
    private final Path socketDirectory;
    private final ServerSocketChannel listening;
    private final Process process;
    private final CompletableFuture<Ending> death = new CompletableFuture<>();
    private volatile @Nullable Link link;
    private volatile @Nullable Long killAtNanos;
    private volatile boolean killed;
    private volatile long residentMib;

    /** Returns as soon as the process exists. */
    Runner(RunnerCommand command) throws IOException {
        maxResidentMib = command.maxResidentMib();
        maxIdleMib = command.maxIdleMib();
        directory = TemporaryDirectories.create("runner").toAbsolutePath();
        socketDirectory = directory.toString().getBytes(UTF_8).length <= MAX_SOCKET_DIRECTORY_BYTES
                ? directory
                : Files.createTempDirectory(Path.of("/tmp"), "fedcat-socket-");
        listening = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
        try {
            Path socket = socketDirectory.resolve("socket");
            listening.bind(UnixDomainSocketAddress.of(socket));
            process = command.start(directory, socket);
        } catch (IOException e) {
            cleanUp();
            throw e;
        }
        ProcessMemory.sacrificeFirst(process);
        Thread watcher = new Thread(this::watch, "sql-runner-" + process.pid());
        watcher.setDaemon(true);
        watcher.start();
    }

    /** Waits until the runner has started. Only the thread that has taken the runner may call this. */
    Link link() throws IOException {
        Link started = link;
        if (started != null) {
            return started;
        }
        killIn(MAX_START);
        try {
            started = new Link(listening.accept());
            link = started;
            started.readLength();
            started.readEnding();
        } catch (IOException e) {
            kill();
            throw new IOException("could not start a process for queries. The server's log says why", e);
        }
        reprieve();
        return started;
    }

    /**
     * What an earlier query has left in it counts against the next, so a runner that has grown is not used again. Nor is one whose
     * directory a cleaner of the temporary directory has removed.
     */
    boolean isFit() {
        return !killed && process.isAlive() && !hasGrown() && Files.isDirectory(directory);
    }

    /** The last reading may be of its last query. */
    private boolean hasGrown() {
        try {
            return residentMib >= maxIdleMib && ProcessMemory.mibOf(process) >= maxIdleMib;
        } catch (IOException ended) {
            return true;
        }
    }

    void killIn(Duration time) {
        killAtNanos = System.nanoTime() + time.toNanos();
    }

    /** Withdraws {@link #killIn}. Ask {@link #isFit} afterwards, since that may have come first. */
    synchronized void reprieve() {
        killAtNanos = null;
    }

    /** Waits until its memory and its files are free, and returns what to tell a caller whose call it has not ended. */
    Ending kill() {
        killIn(Duration.ZERO);
        return death.join();
    }

    private void watch() {
        Ending ending = new Ending(
                Status.Code.INTERNAL,
                "the process that ran the query ended unexpectedly. Other queries are not affected");
        try {
            while (!process.waitFor(ProcessMemory.INTERVAL.toMillis(), MILLISECONDS) && !isDue()) {
                residentMib = ProcessMemory.mibOf(process);
                if (residentMib > maxResidentMib) {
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
                death.complete(ending);
            }
        }
    }

    private synchronized boolean isDue() {
        Long due = killAtNanos;
        killed = due != null && System.nanoTime() - due >= 0;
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
                        .formatted(maxResidentMib - RunnerCommand.OVERHEAD_MIB));
    }

    private void cleanUp() {
        Link open = link;
        if (open != null) {
            open.close();
        }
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
