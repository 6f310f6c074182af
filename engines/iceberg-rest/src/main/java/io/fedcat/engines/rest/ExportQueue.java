package io.fedcat.engines.rest;

import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Shares the exports of one table among concurrent requests. One export runs at a time, and the requests that it cannot answer
 * share the next, which is made from the newest of their cuts. So a request waits for at most two exports, at any rate of requests.
 *
 * <p>A request may get a later version of the table than its own cut had, but never an earlier one. That is linearizable, because
 * the later version was committed after the request began and before it is answered. It is also pinned, because the request's
 * own cut holds the horizon below it.
 *
 * @param <T> the result of an export
 */
final class ExportQueue<T> {
    private record Export<T>(long changedAt, long startedAtNanos, CompletableFuture<T> result) {}

    private final Function<Table, T> exporter;
    private final Executor threads;
    private final long reusableForNanos;

    private @Nullable Export<T> latest;
    private boolean running;

    /** The newest table that waits for an export, and the result that all waiting requests share. */
    private @Nullable Table waiting;

    private CompletableFuture<T> next = new CompletableFuture<>();

    /** @param reusableFor how long after an export began it may be given to new requests */
    ExportQueue(Function<Table, T> exporter, Executor threads, Duration reusableFor) {
        this.exporter = exporter;
        this.threads = threads;
        this.reusableForNanos = reusableFor.toNanos();
    }

    /** The result is shared with other requests, so the caller must not complete or cancel it. */
    synchronized CompletableFuture<T> request(Table table) {
        if (latest != null
                && latest.changedAt() >= table.changedAt()
                && System.nanoTime() - latest.startedAtNanos() < reusableForNanos
                && !latest.result().isCompletedExceptionally()) {
            return latest.result();
        }
        if (waiting == null || waiting.changedAt() < table.changedAt()) {
            waiting = table;
        }
        CompletableFuture<T> result = next;
        startNext();
        return result;
    }

    private synchronized void startNext() {
        if (running || waiting == null) {
            return;
        }
        Table table = waiting;
        CompletableFuture<T> result = next;
        waiting = null;
        next = new CompletableFuture<>();
        latest = new Export<>(table.changedAt(), System.nanoTime(), result);
        running = true;
        result.completeAsync(() -> exporter.apply(table), threads).whenComplete((done, failure) -> finish());
    }

    private synchronized void finish() {
        running = false;
        startNext();
    }
}
