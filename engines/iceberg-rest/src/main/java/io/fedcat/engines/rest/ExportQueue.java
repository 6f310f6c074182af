package io.fedcat.engines.rest;

import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares the exports of one table among concurrent requests. One export is prepared at a time, and the requests that arrive meanwhile
 * share the next, which is made from the newest cut so far. It need not wait until the files of those before it are durable.
 *
 * <p>While the table is quiet, no request gets an export that began before it, since that export's files may have been deleted or
 * damaged since. A busy table's files are checked in the background instead, and a request gets any recent export that is new enough.
 *
 * <p>A request may get a later version of the table than its own cut had, but never an earlier one. That is linearizable, because
 * the later version was committed after the request began and before it is answered.
 *
 * @param <T> the result of an export
 */
final class ExportQueue<T> {
    /** A table is busy after so many requests with no long pause between them. */
    static final int BUSY_AFTER = 32;

    static final int MAX_UNFINISHED = 8;

    private static final Duration LONG_PAUSE = Duration.ofSeconds(2);

    /** The exporter is asked this often even for an unchanged table, so that it goes on checking the files. */
    private static final Duration SHARED_FOR = Duration.ofMillis(250);

    /** Files that a snapshot lists after a fold has replaced them are pinned for that much less. */
    private static final int PIN_PER_LAG = 4;

    /** See {@link io.fedcat.stores.iceberg.SnapshotExporter#export(Table, Duration)}. */
    interface Exporter<T> {
        CompletableFuture<T> export(Table table, Duration maxLag);
    }

    private record Begun<T>(long changedAt, long atNanos, CompletableFuture<T> result) {}

    private final Exporter<T> exporter;
    private final Executor threads;
    private final LongSupplier nanoClock;

    private @Nullable Table newest;
    private Duration maxLag = Duration.ZERO;
    private long askedAtNanos;
    private long requestsInARow;
    private boolean preparing;
    private int unfinished;
    private @Nullable Begun<T> last;

    /** The result that all waiting requests share; null if none waits. */
    private @Nullable CompletableFuture<T> next;

    ExportQueue(Exporter<T> exporter, Executor threads, LongSupplier nanoClock) {
        this.exporter = exporter;
        this.threads = threads;
        this.nanoClock = nanoClock;
    }

    /** The result is shared with other requests, so the caller must not complete or cancel it. */
    synchronized CompletableFuture<T> request(Table table, Duration pinnedFor) {
        long now = nanoClock.getAsLong();
        requestsInARow = now - askedAtNanos < LONG_PAUSE.toNanos() ? requestsInARow + 1 : 1;
        askedAtNanos = now;
        boolean busy = requestsInARow > BUSY_AFTER;
        if (busy
                && last != null
                && last.changedAt() >= table.changedAt()
                && now - last.atNanos() < SHARED_FOR.toNanos()
                && !last.result().isCompletedExceptionally()) {
            return last.result();
        }
        if (newest == null || newest.changedAt() < table.changedAt()) {
            newest = table;
        }
        maxLag = busy ? Duration.ofMillis(pinnedFor.toMillis() / PIN_PER_LAG) : Duration.ZERO;
        if (next == null) {
            next = new CompletableFuture<>();
        }
        CompletableFuture<T> result = next;
        startNext();
        return result;
    }

    private synchronized void startNext() {
        if (preparing || unfinished == MAX_UNFINISHED || next == null || newest == null) {
            return;
        }
        Table table = newest;
        Duration lag = maxLag;
        CompletableFuture<T> result = next;
        next = null;
        preparing = true;
        unfinished++;
        last = new Begun<>(table.changedAt(), nanoClock.getAsLong(), result);
        var unused = CompletableFuture.supplyAsync(() -> exporter.export(table, lag), threads)
                .whenComplete((uploading, failure) -> prepared())
                .thenCompose(Function.identity())
                .whenComplete((done, failure) -> {
                    if (failure == null) {
                        result.complete(done);
                    } else {
                        result.completeExceptionally(failure);
                    }
                    finished();
                });
    }

    private synchronized void prepared() {
        preparing = false;
        startNext();
    }

    private synchronized void finished() {
        unfinished--;
        startNext();
    }
}
