package io.fedcat.server.http;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * The threads that answer reads which are too slow for an event loop, such as walks through history. Principals take
 * turns, and each may use all the threads but one, so one principal's flood of slow queries delays only that principal.
 * The queue needs no limit, because a connection has only one request under way.
 */
final class QueryPool {
    private final int threads;
    private final Executor executor;

    /** The principals that have queries waiting, in the order of their turns. */
    private final Map<String, Queue<Runnable>> waiting = new LinkedHashMap<>();

    private final Map<String, Integer> runningByPrincipal = new HashMap<>();
    private int running;

    /** @param threadsPerPrincipal how many queries of one principal may run at once */
    QueryPool(int threadsPerPrincipal) {
        this.threads = threadsPerPrincipal + 1;
        this.executor = Executors.newFixedThreadPool(threads, new DefaultThreadFactory("fedcat-queries", true));
    }

    synchronized <T> CompletableFuture<T> submit(String principal, Supplier<T> query) {
        Queue<Runnable> queue = waiting.computeIfAbsent(principal, unused -> new ArrayDeque<>());
        CompletableFuture<T> result = CompletableFuture.supplyAsync(query, queue::add);
        startNext();
        return result;
    }

    private void startNext() {
        if (running < threads) {
            waiting.entrySet().stream()
                    .filter(turn -> runningByPrincipal.getOrDefault(turn.getKey(), 0) < threads - 1)
                    .findFirst()
                    .ifPresent(turn -> start(turn.getKey(), turn.getValue()));
        }
    }

    private void start(String principal, Queue<Runnable> queue) {
        Runnable query = queue.remove();
        waiting.remove(principal);
        if (!queue.isEmpty()) {
            waiting.put(principal, queue);
        }
        running++;
        runningByPrincipal.merge(principal, 1, Integer::sum);
        executor.execute(() -> {
            query.run();
            finished(principal);
        });
    }

    private synchronized void finished(String principal) {
        running--;
        runningByPrincipal.computeIfPresent(principal, (unused, count) -> count == 1 ? null : count - 1);
        startNext();
    }
}
