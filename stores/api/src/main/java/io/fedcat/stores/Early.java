package io.fedcat.stores;

import io.fedcat.data.util.Futures;
import io.fedcat.model.table.Source;
import io.fedcat.stores.location.Location;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Begins a request to a remote store before its answer is needed, so that checks which do not depend on each other take one round trip
 * together. The caller still takes the answers and failures in its own order. On a local disk, and while all threads are taken, a request
 * is made only when its answer is asked for.
 */
public record Early(boolean isRemote) {
    private static final Semaphore FREE = new Semaphore(48);

    private static final Executor THREADS = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "fedcat-early-request");
        thread.setDaemon(true);
        return thread;
    });

    public static Early at(Source store) {
        return new Early(!new Location(store.location()).isLocal());
    }

    /** Ask for the answer at most once. The request goes on if nobody does, so it must only read. */
    public <T> Supplier<T> read(Supplier<T> request) {
        if (!isRemote || !FREE.tryAcquire()) {
            return request;
        }
        CompletableFuture<T> answer = begin(request);
        return () -> Futures.await(answer);
    }

    /** As {@link #read}, for a request that answers by not throwing. */
    public Runnable check(Runnable request) {
        Supplier<Boolean> answer = read(answering(request));
        return () -> {
            var unused = answer.get();
        };
    }

    /** Does two writes, and returns or throws only once neither is under way. */
    public void both(Runnable first, Runnable second) {
        if (!isRemote || !FREE.tryAcquire()) {
            first.run();
            second.run();
            return;
        }
        CompletableFuture<Boolean> other = begin(answering(second));
        try {
            first.run();
        } finally {
            other.exceptionally(failure -> false).join();
        }
        Futures.await(other);
    }

    private static <T> CompletableFuture<T> begin(Supplier<T> request) {
        StoreAnswers answers = StoreAnswers.ofThisThread();
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return answers.counting(request);
                    } finally {
                        FREE.release();
                    }
                },
                THREADS);
    }

    private static Supplier<Boolean> answering(Runnable request) {
        return () -> {
            request.run();
            return true;
        };
    }
}
