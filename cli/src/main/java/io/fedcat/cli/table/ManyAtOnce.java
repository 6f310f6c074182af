package io.fedcat.cli.table;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Work on many tables, of which each mostly waits for its stores. */
final class ManyAtOnce {
    private static final int THREADS = 48;

    private ManyAtOnce() {}

    /** The results are in the inputs' order. */
    static <T, R> List<R> map(List<T> inputs, Function<T, R> work) {
        ExecutorService threads = Executors.newFixedThreadPool(THREADS);
        try {
            return inputs.stream()
                    .map(input -> CompletableFuture.supplyAsync(() -> work.apply(input), threads))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();
        } finally {
            threads.shutdownNow();
        }
    }
}
