package io.fedcat.stores.core.cache;

import io.fedcat.data.error.StoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Makes the requests of queries to one cache. They can do without it, and so do not wait long for a store that is silent. */
final class CacheRequests {
    private final Executor threads;

    /** While a request is overdue no other is begun, so a silent store costs one wait, and does not gather threads. */
    private volatile CompletableFuture<?> overdue = CompletableFuture.completedFuture(null);

    CacheRequests(Executor threads) {
        this.threads = threads;
    }

    /**
     * @param discard is given a result that comes too late
     * @throws StoreException if the store fails, or does not answer in time
     */
    <T> T await(Supplier<T> request, Duration patience, Consumer<T> discard) {
        return await(request, patience, discard, () -> false);
    }

    /** @param goesOn whether to wait as long again */
    <T> T await(Supplier<T> request, Duration patience, Consumer<T> discard, BooleanSupplier goesOn) {
        if (!overdue.isDone()) {
            throw new StoreException("the cache's store has still not answered");
        }
        CompletableFuture<T> reply = CompletableFuture.supplyAsync(request, threads);
        try {
            while (true) {
                try {
                    return reply.get(patience.toNanos(), TimeUnit.NANOSECONDS);
                } catch (TimeoutException e) {
                    if (!goesOn.getAsBoolean()) {
                        throw e;
                    }
                }
            }
        } catch (TimeoutException e) {
            overdue = reply.thenAccept(discard);
            throw new StoreException("the cache's store did not answer in time", e);
        } catch (InterruptedException e) {
            var unused = reply.thenAccept(discard);
            Thread.currentThread().interrupt();
            throw new StoreException("interrupted while reading the cache", e);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        }
    }
}
