package io.fedcat.engines.rest;

import io.fedcat.model.table.Table;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Shares the exports of one table among concurrent requests. One export runs at a time, and the requests that arrive meanwhile
 * share the next, which is made from the newest cut so far. No request gets an export that began before it, since that export's files
 * may have been deleted or damaged since. So a request waits for at most two exports, at any rate of requests.
 *
 * <p>A request may get a later version of the table than its own cut had, but never an earlier one. That is linearizable, because
 * the later version was committed after the request began and before it is answered. It is also pinned, because the request's
 * own cut holds the horizon below it.
 *
 * @param <T> the result of an export
 */
final class ExportQueue<T> {
    private final Function<Table, T> exporter;
    private final Executor threads;

    private @Nullable Table newest;
    private boolean running;

    /** The result that all waiting requests share; null if none waits. */
    private @Nullable CompletableFuture<T> next;

    ExportQueue(Function<Table, T> exporter, Executor threads) {
        this.exporter = exporter;
        this.threads = threads;
    }

    /** The result is shared with other requests, so the caller must not complete or cancel it. */
    synchronized CompletableFuture<T> request(Table table) {
        if (newest == null || newest.changedAt() < table.changedAt()) {
            newest = table;
        }
        if (next == null) {
            next = new CompletableFuture<>();
        }
        CompletableFuture<T> result = next;
        startNext();
        return result;
    }

    private synchronized void startNext() {
        if (running || next == null || newest == null) {
            return;
        }
        Table table = newest;
        CompletableFuture<T> result = next;
        next = null;
        running = true;
        result.completeAsync(() -> exporter.apply(table), threads).whenComplete((done, failure) -> finish());
    }

    private synchronized void finish() {
        running = false;
        startNext();
    }
}
