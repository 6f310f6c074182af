package io.fedcat.server.query;

import io.fedcat.model.error.ErrorCode;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * The threads that answer reads which are too slow for an event loop, such as walks through history. Principals take
 * turns, and each may use all the threads but one, so one principal's flood of slow queries delays only that principal.
 * The queue needs no limit, because a connection has only one request under way, and withdraws it when it closes.
 */
public final class QueryPool {
    private final int threads;
    private final Executor executor;

    /** The principals that have queries waiting, in the order of their turns. Each query is listed under its result. */
    private final Map<String, Map<CompletableFuture<?>, Runnable>> waiting = new LinkedHashMap<>();

    private final Map<String, Integer> runningByPrincipal = new HashMap<>();
    private int running;

    /** @param threadsPerPrincipal how many queries of one principal may run at once */
    public QueryPool(int threadsPerPrincipal) {
        this.threads = threadsPerPrincipal + 1;
        this.executor = Executors.newFixedThreadPool(threads, new DefaultThreadFactory("fedcat-queries", true));
    }

    public synchronized <T> CompletableFuture<T> submit(String principal, Supplier<T> query) {
        Map<CompletableFuture<?>, Runnable> queue = waiting.computeIfAbsent(principal, first -> new LinkedHashMap<>());
        CompletableFuture<T> result = new CompletableFuture<>();
        var unused = result.completeAsync(query, task -> queue.put(result, task));
        startNext();
        return result;
    }

    /** Drops a query whose client has left, and fails its result. A query that has started runs to its end. */
    public void withdraw(String principal, CompletableFuture<?> result) {
        if (removeWaiting(principal, result)) {
            result.completeExceptionally(ErrorCode.UNAVAILABLE.exception("the client has left"));
        }
    }

    @SuppressWarnings("CollectionUndefinedEquality") // A result is equal only to itself, which is what is wanted.
    private synchronized boolean removeWaiting(String principal, CompletableFuture<?> result) {
        Map<CompletableFuture<?>, Runnable> queue = waiting.get(principal);
        if (queue == null || queue.remove(result) == null) {
            return false;
        }
        if (queue.isEmpty()) {
            waiting.remove(principal);
        }
        return true;
    }

    private void startNext() {
        if (running < threads) {
            waiting.entrySet().stream()
                    .filter(turn -> runningByPrincipal.getOrDefault(turn.getKey(), 0) < threads - 1)
                    .findFirst()
                    .ifPresent(turn -> start(turn.getKey(), turn.getValue()));
        }
    }

    private void start(String principal, Map<CompletableFuture<?>, Runnable> queue) {
        Iterator<Runnable> oldest = queue.values().iterator();
        Runnable query = oldest.next();
        oldest.remove();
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
