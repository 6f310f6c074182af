package io.fedcat.server.write;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.Submission;
import io.fedcat.server.admission.RefusedWrites;
import io.fedcat.server.admission.WriteQueue;
import io.fedcat.server.state.AttributedRequest;
import io.fedcat.server.state.Entries;
import io.fedcat.server.state.Leadership;
import io.fedcat.server.state.Result;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts many requests in one log entry, so that they share its syncs, messages and changes of thread. A request
 * goes at once if the log is idle, and otherwise with all those that arrive until an entry has been applied.
 */
final class Batcher {
    private static final int MAX_UNDER_WAY = 2;

    /** A full entry gains nothing by waiting. This many allow 60,000 commits a second when an entry takes 100 ms. */
    private static final int MAX_FULL_UNDER_WAY = 24;

    /**
     * A change of schema fills an entry by itself. With only two entries to a sync, slow disks would save a few of those a
     * second, and every other write would queue behind them. So each such time that a sync takes allows one more entry.
     */
    private static final long SYNC_MS_PER_ENTRY = 25;

    /** Slow disks allow no more entries once this much is under way, since entries wait in every voter's memory. */
    private static final long MAX_BYTES_FOR_SLOW_DISKS = 4 << 20;

    /**
     * An entry costs each voter as much as some twenty commits do. So after one of this many requests, the next waits for
     * {@link #BUSY_GAP_NANOS} or until it is full. A writer that sends one request at a time never meets that.
     */
    private static final int BUSY_ENTRY = 8;

    private static final long BUSY_GAP_NANOS = 3_000_000;

    interface Log {
        CompletableFuture<List<Result>> propose(
                Leadership leadership, byte[] entry, List<Submission> parsed, Runnable onApplied);
    }

    private record Awaited(AttributedRequest sent, CompletableFuture<Result> result) {
        boolean isRetriedBy(AttributedRequest later) {
            return sent.sender().equals(later.sender())
                    && Arrays.equals(
                            sent.submission().bytes(), later.submission().bytes());
        }
    }

    private final Supplier<@Nullable Leadership> leading;
    private final Log log;
    private final ObjLongConsumer<Request<?>> onQueued;
    private final LongSupplier syncMs;
    private final LongUnaryOperator gapNanos;
    private final WriteQueue<Awaited> queue =
            new WriteQueue<>(Runtime.getRuntime().maxMemory());

    /**
     * The requests in the queue or under way. A retry shares the place of its earlier attempt, so that retries cannot fill the
     * queue and the log while the disks are slow. Their entry is revealed after both arrived, so the answer is as fresh as if
     * each had its own.
     */
    private final Map<RequestId, Awaited> waitingById = new HashMap<>();

    private final RefusedWrites refused = new RefusedWrites(Runtime.getRuntime().maxMemory() / 64);

    private long gatherUntilNanos = System.nanoTime();

    /** Until then even a full entry waits. */
    private long pacedUntilNanos = gatherUntilNanos;

    private boolean gathering;

    /** The entries that have not been applied. */
    private int underWay;

    /** Those, and the entries that wait to be revealed. */
    private int unanswered;

    private long bytesUnderWay;

    /** @param onQueued told of each request that takes a place of its own, with its weight */
    Batcher(
            Supplier<@Nullable Leadership> leading,
            Log log,
            ObjLongConsumer<Request<?>> onQueued,
            LongSupplier syncMs,
            LongUnaryOperator gapNanos) {
        this.gapNanos = gapNanos;
        this.leading = leading;
        this.log = log;
        this.onQueued = onQueued;
        this.syncMs = syncMs;
    }

    /** @param bytes what the request weighs, with what it may add to the state */
    synchronized CompletableFuture<Result> submit(AttributedRequest sent, long bytes) {
        if (leading.get() == null) {
            return CompletableFuture.failedFuture(Leadership.lost());
        }
        Awaited earlier = waitingById.get(sent.submission().id());
        if (earlier != null && earlier.isRetriedBy(sent)) {
            return earlier.result.copy();
        }
        Awaited awaited = new Awaited(sent, new CompletableFuture<>());
        RequestId id = sent.submission().id();
        long now = System.nanoTime();
        if (!queue.offer(WriteQueue.lineOf(sent.submission().request()), awaited, bytes, refused.seniority(id, now))) {
            refused.add(id, now);
            return CompletableFuture.failedFuture(
                    ErrorCode.OVERLOADED.exception("the leader has too many requests waiting"));
        }
        refused.remove(id);
        onQueued.accept(sent.submission().request(), bytes);
        waitingById.put(id, awaited);
        proposeWhatMayGo();
        return awaited.result;
    }

    private void proposeWhatMayGo() {
        while (queue.count() > 0 && hasRoom() && !keepsGathering()) {
            List<Awaited> batch = queue.take();
            Leadership leadership = leading.get();
            if (leadership == null) {
                forget(batch);
                fail(batch, Leadership.lost());
            } else {
                propose(leadership, batch);
            }
        }
    }

    /**
     * An applied entry makes room at once, or a write behind a slow link would wait for two round trips of another before its
     * own. But entries must not pile up while the followers store them and are slow to apply them.
     */
    private boolean hasRoom() {
        long most = mostUnderWay();
        return underWay < most && unanswered < 2 * most;
    }

    private boolean keepsGathering() {
        long leftNanos =
                (queue.count() >= WriteQueue.MAX_IN_ENTRY ? pacedUntilNanos : gatherUntilNanos) - System.nanoTime();
        if (leftNanos <= 0) {
            return false;
        }
        if (!gathering) {
            gathering = true;
            CompletableFuture.delayedExecutor(leftNanos, TimeUnit.NANOSECONDS, Runnable::run)
                    .execute(this::gathered);
        }
        return true;
    }

    private synchronized void gathered() {
        gathering = false;
        proposeWhatMayGo();
    }

    private long mostUnderWay() {
        if (queue.count() >= WriteQueue.MAX_IN_ENTRY) {
            return MAX_FULL_UNDER_WAY;
        }
        long forSlowDisks = bytesUnderWay < MAX_BYTES_FOR_SLOW_DISKS ? syncMs.getAsLong() / SYNC_MS_PER_ENTRY : 0;
        return Math.min(MAX_FULL_UNDER_WAY, Math.max(MAX_UNDER_WAY, forSlowDisks));
    }

    private void propose(Leadership leadership, List<Awaited> batch) {
        long stampMs = leadership.stampMs();
        List<AttributedRequest> requests = batch.stream().map(Awaited::sent).toList();
        List<Submission> parsed =
                requests.stream().map(AttributedRequest::submission).toList();
        byte[] entry = Entries.submit(stampMs, requests);
        int bytes = entry.length;
        long now = System.nanoTime();
        long gap = gapNanos.applyAsLong(now);
        pacedUntilNanos = now + gap;
        gatherUntilNanos = now + Math.max(gap, batch.size() >= BUSY_ENTRY ? BUSY_GAP_NANOS : 0);
        underWay++;
        unanswered++;
        bytesUnderWay += bytes;
        CompletableFuture<Void> appliedOrFailed = new CompletableFuture<>();
        var unusedRoom = appliedOrFailed.thenRun(this::makeRoom);
        var unused = log.propose(leadership, entry, parsed, () -> appliedOrFailed.complete(null))
                .whenComplete((results, failure) -> {
                    entryEnded(batch, bytes);
                    appliedOrFailed.complete(null);
                    if (failure != null) {
                        fail(batch, failure);
                    } else {
                        complete(batch, results);
                    }
                });
    }

    private static void complete(List<Awaited> batch, List<Result> results) {
        for (int i = 0; i < batch.size(); i++) {
            batch.get(i).result.complete(results.get(i));
        }
    }

    private synchronized void makeRoom() {
        underWay--;
        proposeWhatMayGo();
    }

    private synchronized void entryEnded(List<Awaited> batch, int bytes) {
        forget(batch);
        bytesUnderWay -= bytes;
        unanswered--;
        proposeWhatMayGo();
    }

    private void forget(List<Awaited> batch) {
        batch.forEach(ended -> waitingById.remove(ended.sent.submission().id(), ended));
    }

    private static void fail(List<Awaited> batch, Throwable why) {
        batch.forEach(awaited -> awaited.result.completeExceptionally(why));
    }
}
