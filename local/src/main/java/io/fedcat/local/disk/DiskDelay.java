package io.fedcat.local.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * The extra time that each sync of a node takes. The test writes it to a file in the node's working directory, and the
 * {@link SlowDiskAgent} in the node reads that file before each sync. So the delay outlasts a restart of the node.
 */
public final class DiskDelay {
    /** The delay of a disk that hangs. */
    public static final Duration FOREVER = Duration.ofMillis(Long.MAX_VALUE);

    private static final String FILE = "disk-delay-ms";
    private static final long POLL_NANOS = MILLISECONDS.toNanos(5);

    private DiskDelay() {}

    /** Sets the delay of the node that runs in this directory. It also applies to the syncs that are waiting already. */
    public static void set(Path workingDirectory, Duration delay) {
        try {
            Path draft = Files.writeString(workingDirectory.resolve(FILE + ".tmp"), Long.toString(delay.toMillis()));
            Files.move(draft, workingDirectory.resolve(FILE), ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The agent inserts a call of this method before each sync. Like a sync, it cannot be interrupted. */
    public static void beforeSync() {
        long beganNanos = System.nanoTime();
        boolean interrupted = false;
        while (NANOSECONDS.toMillis(System.nanoTime() - beganNanos) < currentMs()) {
            interrupted |= Thread.interrupted();
            LockSupport.parkNanos(POLL_NANOS);
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    /** A write to a log file is not synced, so it waits only for a disk that hangs. */
    static void beforeUnsyncedWrite() {
        if (currentMs() == FOREVER.toMillis()) {
            beforeSync();
        }
    }

    private static long currentMs() {
        try {
            return new File(FILE).exists() ? Long.parseLong(Files.readString(Path.of(FILE))) : 0;
        } catch (NoSuchFileException removed) {
            return 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
