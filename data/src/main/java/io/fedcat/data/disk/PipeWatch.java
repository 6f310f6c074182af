package io.fedcat.data.disk;

import io.fedcat.data.error.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a call that opens a file in a tenant's inbox. The tenant can put a pipe there after any check, and Java cannot
 * open a name without waiting for a pipe's other end. Nothing frees that thread for certain. So while one waits, the
 * directory is refused to all others, and a tenant cannot take one thread after another.
 */
final class PipeWatch implements AutoCloseable {
    /** Linux's names for that wait. */
    private static final Set<String> OPENING_A_PIPE = Set.of("wait_for_partner", "fifo_open", "pipe_wait");

    private static final long USUAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final Set<PipeWatch> UNDER_WAY = ConcurrentHashMap.newKeySet();
    private static final PipeWatch NONE = new PipeWatch(null, Path.of(""), 0);

    private final @Nullable Path directory;
    private final Path thread;
    private final long beganNanos;

    private PipeWatch(@Nullable Path directory, Path thread, long beganNanos) {
        this.directory = directory;
        this.thread = thread;
        this.beganNanos = beganNanos;
    }

    /** @throws StoreException if a thread waits on a pipe in the same tenant's directory */
    static PipeWatch over(Path file) {
        Path start = Walk.startOf(file).orElse(null);
        if (start == null || !Walk.isShared(file)) {
            return NONE;
        }
        Path directory = start.resolve(file.toAbsolutePath().getName(start.getNameCount()));
        for (PipeWatch other : UNDER_WAY) {
            if (directory.equals(other.directory) && other.waitsOnAPipe()) {
                throw new StoreException(
                        "expected only directories and regular files in %s; found a pipe, on which a thread still waits. Remove it, and restart this process"
                                .formatted(directory));
            }
        }
        try {
            PipeWatch watch =
                    new PipeWatch(directory, Path.of("/proc/thread-self").toRealPath(), System.nanoTime());
            UNDER_WAY.add(watch);
            return watch;
        } catch (IOException notLinux) {
            return NONE;
        }
    }

    @Override
    public void close() {
        UNDER_WAY.remove(this);
    }

    private boolean waitsOnAPipe() {
        try {
            // Once its call is over, the thread may open a pipe of its own.
            return System.nanoTime() - beganNanos > USUAL_NANOS
                    && OPENING_A_PIPE.contains(Files.readString(thread.resolve("wchan")))
                    && UNDER_WAY.contains(this);
        } catch (IOException ended) {
            return false;
        }
    }
}
