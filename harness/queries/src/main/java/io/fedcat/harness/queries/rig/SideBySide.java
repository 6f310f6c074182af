package io.fedcat.harness.queries.rig;

import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Does something that waits for each of many things, on some threads. */
public final class SideBySide {
    private SideBySide() {}

    /** Returns when all is done, or throws what one of them threw. */
    public static <T> void each(List<T> things, int threads, Consumer<T> work) throws InterruptedException {
        ExecutorService pool = Executors.newFixedThreadPool(threads);
        try {
            List<Future<?>> started = things.stream()
                    .<Future<?>>map(thing -> pool.submit(() -> work.accept(thing)))
                    .toList();
            for (Future<?> one : started) {
                one.get();
            }
        } catch (ExecutionException e) {
            throw new IllegalStateException(e.getCause());
        } finally {
            pool.shutdownNow();
        }
    }
}
