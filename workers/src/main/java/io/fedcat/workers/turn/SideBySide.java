package io.fedcat.workers.turn;

import io.fedcat.stores.cache.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/** Runs the parts of one thread's work on others. Each part that ends counts as that thread's progress. */
public final class SideBySide {
    private SideBySide() {}

    /** As {@link #map}, for work without a result. */
    public static void run(int parts, Executor threads, IntConsumer work) {
        List<Integer> unused = map(parts, threads, part -> {
            work.accept(part);
            return part;
        });
    }

    /** Returns the results in order, or throws the first part's failure, once nothing runs any more. No part begins after one has failed. */
    public static <T> List<T> map(int parts, Executor threads, IntFunction<T> work) {
        Activity activity = Activity.ofThisThread();
        AtomicBoolean failed = new AtomicBoolean();
        List<CompletableFuture<T>> results = new ArrayList<>();
        while (results.size() < parts && !failed.get()) {
            int part = results.size();
            results.add(CompletableFuture.supplyAsync(() -> work.apply(part), parts == 1 ? Runnable::run : threads)
                    .whenComplete((result, failure) -> {
                        activity.step();
                        failed.compareAndSet(false, failure != null);
                    }));
        }
        results.forEach(result -> result.handle((value, failure) -> true).join());
        return results.stream().map(Futures::await).toList();
    }
}
