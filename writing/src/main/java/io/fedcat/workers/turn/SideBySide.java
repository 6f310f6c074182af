package io.fedcat.workers.turn;

import io.fedcat.data.util.Futures;
import io.fedcat.data.util.SharedThreads;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs the parts of one thread's work on others. Each part that ends counts as that thread's progress. */
public final class SideBySide {
    private final int count;
    private final Executor threads;

    /** All callers share so many threads. */
    public SideBySide(String name, int count) {
        this.count = count;
        this.threads = new SharedThreads(name, count);
    }

    public int count() {
        return count;
    }

    /** Returns once nothing runs any more, and throws the first part's failure. No part begins after one has failed. */
    public void run(int parts, IntConsumer work) {
        Activity activity = Activity.ofThisThread();
        AtomicInteger next = new AtomicInteger();
        NavigableMap<Integer, CompletableFuture<Void>> failed = new ConcurrentSkipListMap<>();
        Runnable taking = () -> IntStream.generate(() -> failed.isEmpty() ? next.getAndIncrement() : parts)
                .takeWhile(part -> part < parts)
                .forEach(part -> {
                    CompletableFuture<Void> done = CompletableFuture.runAsync(() -> work.accept(part), Runnable::run);
                    if (done.isCompletedExceptionally()) {
                        failed.put(part, done);
                    }
                    activity.step();
                });
        Stream.generate(() -> CompletableFuture.runAsync(taking, threads))
                .limit(Math.min(count, parts))
                .toList()
                .forEach(Futures::await);
        failed.values().forEach(Futures::await);
    }

    /** As {@link #run}, with the results in order. */
    public <T> List<T> map(int parts, IntFunction<T> work) {
        Map<Integer, T> results = new ConcurrentSkipListMap<>();
        run(parts, part -> results.put(part, work.apply(part)));
        return List.copyOf(results.values());
    }
}
