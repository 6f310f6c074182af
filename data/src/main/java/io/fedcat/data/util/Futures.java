package io.fedcat.data.util;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** Waits for work on other threads. */
public final class Futures {
    private Futures() {}

    /** Does the work for all items side by side, and gives the results in their order. It begins no more once one has failed. */
    public static <T, R> List<R> map(Executor threads, List<T> items, Function<T, R> work) {
        Executor workers = items.size() > 1 ? threads : Runnable::run;
        AtomicBoolean failed = new AtomicBoolean();
        List<CompletableFuture<R>> begun = items.stream()
                .takeWhile(item -> !failed.get())
                .map(item -> CompletableFuture.supplyAsync(() -> work.apply(item), workers)
                        .whenComplete((result, failure) -> failed.compareAndSet(false, failure != null)))
                .toList();
        return begun.stream().map(Futures::await).toList();
    }

    /** Throws what the work threw. */
    public static <T> T await(CompletableFuture<T> work) {
        try {
            return work.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
