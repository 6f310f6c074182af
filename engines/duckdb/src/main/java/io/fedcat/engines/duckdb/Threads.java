package io.fedcat.engines.duckdb;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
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

    private static final Executor CLOSER = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(256),
            named("free-copies"),
            new ThreadPoolExecutor.CallerRunsPolicy());

    private Threads() {}

    static void closeLater(Closeable readOnly) {
        CLOSER.execute(() -> {
            try {
                readOnly.close();
            } catch (IOException ignored) {
                // It is released all the same.
            }
        });
    }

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
