package io.fedcat.harness.bench.subject;

import io.fedcat.model.error.Problem;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Runs the many small calls that prepare and end a run. */
public final class InTurn {
    private static final int TRIES = 12;

    private InTurn() {}

    /** Starts {@code count} calls, at most {@code atOnce} at a time, and waits for them. The first failure is thrown. */
    public static void all(int count, int atOnce, IntFunction<CompletableFuture<?>> call) {
        Semaphore free = new Semaphore(atOnce);
        CompletableFuture<Void> result = new CompletableFuture<>();
        for (int i = 0; i < count && !result.isDone(); i++) {
            free.acquireUninterruptibly();
            call.apply(i).whenComplete((unused, failure) -> {
                if (failure != null) {
                    result.completeExceptionally(failure);
                }
                free.release();
            });
        }
        free.acquireUninterruptibly(atOnce);
        result.complete(null);
        result.join();
    }

    /** Starts a call on a client's thread. */
    public static <T> CompletableFuture<T> on(Executor thread, Supplier<CompletableFuture<T>> call) {
        return CompletableFuture.supplyAsync(call, thread).thenCompose(started -> started);
    }

    /** Tries a cut for about a minute, which is long enough for a cluster to recover from a run's last fault. */
    public static <T> CompletableFuture<T> retrying(Supplier<CompletableFuture<T>> call) {
        CompletableFuture<T> result = call.get();
        for (int i = 1; i < TRIES; i++) {
            result = result.exceptionallyCompose(failure -> on(afterHintOf(failure), call));
        }
        return result;
    }

    private static Executor afterHintOf(Throwable failure) {
        return CompletableFuture.delayedExecutor(Problem.of(failure).retryAfterMs(), TimeUnit.MILLISECONDS);
    }
}
