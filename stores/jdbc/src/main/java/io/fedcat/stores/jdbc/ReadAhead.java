package io.fedcat.stores.jdbc;

import io.fedcat.data.row.BatchMemory;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The pages that one reader will want next, by their first positions. They are read on threads of the whole process while any are free,
 * so nobody waits for a thread, and a store that hangs only makes the others' readers slower.
 */
final class ReadAhead<T> implements AutoCloseable {
    private static final int MOST_PAGES = 6;

    /** Fewer than a process has connections to a database. */
    private static final Semaphore FREE =
            new Semaphore(Math.min(12, Runtime.getRuntime().availableProcessors()));

    private static final Executor THREADS = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "fedcat-read-ahead");
        thread.setDaemon(true);
        return thread;
    });

    private final NavigableMap<Long, CompletableFuture<T>> pages = new TreeMap<>();
    private @Nullable BatchMemory share;

    boolean tryStart(long position, Supplier<T> read) {
        if (share == null) {
            share = BatchMemory.takeShare(MOST_PAGES * BatchMemory.BATCH_BYTES);
        }
        if ((pages.size() + 1) * BatchMemory.BATCH_BYTES > share.bytes() || !FREE.tryAcquire()) {
            return false;
        }
        pages.put(
                position, CompletableFuture.supplyAsync(read, THREADS).whenComplete((page, failure) -> FREE.release()));
        return true;
    }

    Optional<Long> firstAfter(long position) {
        return Optional.ofNullable(pages.higherKey(position));
    }

    /** Waits for the page that begins at a position, if one does. After a failure it is no longer there. */
    Optional<T> take(long position) {
        try {
            return Optional.ofNullable(pages.remove(position)).map(CompletableFuture::join);
        } catch (CompletionException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    @Override
    public void close() {
        pages.clear();
        if (share != null) {
            share.close();
            share = null;
        }
    }
}
