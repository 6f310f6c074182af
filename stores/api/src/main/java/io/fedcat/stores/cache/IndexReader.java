package io.fedcat.stores.cache;

import io.fedcat.stores.error.StoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Reads one cache's newest index for queries, which can do without it, and so do not wait long for a store that is silent. */
final class IndexReader {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Executor threads;
    private volatile Index lastRead = Index.NONE;

    /** While a read is overdue no other is begun, so a silent store costs one wait, and does not gather threads. */
    private volatile CompletableFuture<Index> overdue = CompletableFuture.completedFuture(Index.NONE);

    IndexReader(Executor threads) {
        this.threads = threads;
    }

    /** @throws StoreException if the store fails, or does not answer in time */
    Index newest(Supplier<CacheDirectory> directory) {
        if (!overdue.isDone()) {
            throw new StoreException("the cache's store has still not answered");
        }
        CompletableFuture<Index> read = CompletableFuture.supplyAsync(
                () -> {
                    Index index = Index.newest(directory.get(), lastRead);
                    lastRead = index;
                    return index;
                },
                threads);
        try {
            return read.get(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
            overdue = read;
            throw new StoreException("the cache's store did not answer in time", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StoreException("interrupted while reading the cache's index", e);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        }
    }
}
