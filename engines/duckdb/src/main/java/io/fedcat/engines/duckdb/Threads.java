package io.fedcat.engines.duckdb;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The engine's threads for work that mostly waits for a store. */
final class Threads {
    /** Each may hold some megabytes of a file. */
    private static final int MAX_AT_ONCE =
            (int) Math.min(32, Runtime.getRuntime().maxMemory() >> 24);

    private static final ExecutorService READERS = Executors.newCachedThreadPool(named("read-ahead"));

    private Threads() {}

    static ThreadFactory named(String name) {
        return task -> {
            Thread thread = new Thread(task, name);
            thread.setDaemon(true);
            return thread;
        };
    }

    static <T> CompletableFuture<T> start(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, READERS);
    }

    static <T> T await(CompletableFuture<T> work) {
        try {
            return work.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Works on many items at once. After a failure it begins no more, and throws once the others have ended. */
    static <T> void forEach(List<T> items, Consumer<T> work) {
        AtomicInteger next = new AtomicInteger();
        Runnable takeItems = () -> {
            try {
                for (int at = next.getAndIncrement(); at < items.size(); at = next.getAndIncrement()) {
                    work.accept(items.get(at));
                }
            } finally {
                next.set(items.size());
            }
        };
        await(CompletableFuture.allOf(Stream.generate(() -> CompletableFuture.runAsync(takeItems, READERS))
                .limit(Math.min(Math.max(1, MAX_AT_ONCE), items.size()))
                .toArray(CompletableFuture<?>[]::new)));
    }
}
