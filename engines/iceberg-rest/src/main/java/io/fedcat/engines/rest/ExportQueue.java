package io.fedcat.engines.rest;

import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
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
final class ExportQueue<T> implements KeptTable {
    /** A table is busy after so many requests with no long pause between them. */
    static final int BUSY_AFTER = 32;

    static final int MAX_UNFINISHED = 8;

    private static final Duration LONG_PAUSE = Duration.ofSeconds(2);

    /** The exporter is asked this often even for an unchanged table, so that it goes on checking the files. */
    private static final Duration SHARED_FOR = Duration.ofMillis(250);

    /**
     * An export does not begin from an older cut, as it would if all callers were waiting for a slow one. The cache soon forgets where the
     * rows of such a cut are, and they would be decoded again.
     */
    private static final Duration CUT_AGAIN_AFTER = Duration.ofSeconds(1);

    /** See {@link io.fedcat.engines.rest.export.SnapshotExporter#export(Table, OptionalLong)}. */
    interface Exporter<T> {
        CompletableFuture<T> export(Table table, OptionalLong oldestHeld);

        /** Is told of a busy table's cut whose export must wait for that of an earlier one. */
        default void expect(Table table) {}

        /** It rises while a long export makes progress. */
        default long steps() {
            return 0;
        }
    }

    private record Begun<T>(long changedAt, long atNanos, CompletableFuture<T> result) {}

    private final Exporter<T> exporter;
    private final Executor threads;
    private final LongSupplier nanoClock;

    private @Nullable Table newest;
    private OptionalLong oldestHeld = OptionalLong.empty();
    private @Nullable Supplier<CompletableFuture<Table>> laterCut;
    private long cutAtNanos;

    /** When a request last came or an export ended. Callers who wait are not pausing. */
    private long activeAtNanos;

    private long requestsInARow;
    private boolean preparing;
    private CompletableFuture<Void> expecting = CompletableFuture.completedFuture(null);
    private int unfinished;

    /** When an export last ended or was seen to advance, or began while none was under way. */
    private long progressAtNanos;

    private long steps;

    private @Nullable Begun<T> last;

    /** The result that all waiting requests share; null if none waits. */
    private @Nullable CompletableFuture<T> next;

    ExportQueue(Exporter<T> exporter, Executor threads, LongSupplier nanoClock) {
        this.exporter = exporter;
        this.threads = threads;
        this.nanoClock = nanoClock;
    }

    /**
     * The result is shared with other requests, so the caller must not complete or cancel it.
     *
     * @param held is asked only about a busy table. See {@link LagPins#oldestHeld}.
     * @param cutAgain takes a later cut that would serve this request too
     */
    synchronized CompletableFuture<T> request(
            Table table, LongSupplier held, Supplier<CompletableFuture<Table>> cutAgain) {
        long now = nanoClock.getAsLong();
        requestsInARow = unfinished > 0 || now - activeAtNanos < LONG_PAUSE.toNanos() ? requestsInARow + 1 : 1;
        activeAtNanos = now;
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
            if (busy && preparing && expecting.isDone()) {
                expecting = CompletableFuture.runAsync(() -> exporter.expect(table), threads);
            }
        }
        laterCut = cutAgain;
        cutAtNanos = now;
        oldestHeld = busy ? OptionalLong.of(held.getAsLong()) : OptionalLong.empty();
        if (next == null) {
            next = new CompletableFuture<>();
        }
        CompletableFuture<T> result = next;
        startNext();
        return result;
    }

    @Override
    public synchronized boolean isStuckFor(Duration patience) {
        long done = exporter.steps();
        if (done != steps) {
            steps = done;
            progressAtNanos = nanoClock.getAsLong();
        }
        return unfinished > 0
                && (preparing || unfinished == MAX_UNFINISHED)
                && nanoClock.getAsLong() - progressAtNanos > patience.toNanos();
    }

    private synchronized void startNext() {
        if (preparing || unfinished == MAX_UNFINISHED || next == null || newest == null) {
            return;
        }
        Supplier<CompletableFuture<Table>> cutAgain = laterCut;
        laterCut = null;
        if (cutAgain != null && nanoClock.getAsLong() - cutAtNanos > CUT_AGAIN_AFTER.toNanos()) {
            preparing = true;
            var unused = CompletableFuture.supplyAsync(cutAgain, threads)
                    .thenCompose(Function.identity())
                    .whenComplete((later, failure) -> wasCutAgain(later));
            return;
        }
        Table table = newest;
        OptionalLong held = oldestHeld;
        CompletableFuture<T> result = next;
        next = null;
        preparing = true;
        progressAtNanos = unfinished == 0 ? nanoClock.getAsLong() : progressAtNanos;
        unfinished++;
        last = new Begun<>(table.changedAt(), nanoClock.getAsLong(), result);
        var unused = CompletableFuture.supplyAsync(() -> exporter.export(table, held), threads)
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

    private synchronized void wasCutAgain(@Nullable Table later) {
        if (later != null && newest != null && newest.changedAt() < later.changedAt()) {
            newest = later;
        }
        prepared();
    }

    private synchronized void prepared() {
        preparing = false;
        startNext();
    }

    private synchronized void finished() {
        activeAtNanos = nanoClock.getAsLong();
        progressAtNanos = activeAtNanos;
        unfinished--;
        startNext();
    }
}
