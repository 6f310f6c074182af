package io.fedcat.server.write;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.Submission;
import io.fedcat.server.admission.WriteQueue;
import io.fedcat.server.raft.RaftNode;
import io.fedcat.server.state.AttributedRequest;
import io.fedcat.server.state.Entries;
import io.fedcat.server.state.Leadership;
import io.fedcat.server.state.Result;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Puts many requests in one log entry, so that they share its syncs, messages and changes of thread. It has no timer: a
 * request goes at once if the log is idle, and otherwise with all those that arrive until an entry has been applied.
 */
final class Batcher {
    private static final int MAX_UNDER_WAY = 2;

    /** A full entry gains nothing by waiting. This many allow 60,000 commits a second when an entry takes 100 ms. */
    private static final int MAX_FULL_UNDER_WAY = 24;

    private record Awaited(AttributedRequest sent, CompletableFuture<Result> result) {
        boolean isRetriedBy(AttributedRequest later) {
            return sent.sender().equals(later.sender())
                    && Arrays.equals(
                            sent.submission().bytes(), later.submission().bytes());
        }
    }

    private final RaftNode raft;
    private final WriteQueue<Awaited> queue = new WriteQueue<>();

    /**
     * The requests in the queue. A retry shares the place of its earlier attempt, so that retries cannot fill the queue
     * while the log is slow. Their entry is proposed after both arrived, so the answer is as fresh as if each had its own.
     */
    private final Map<RequestId, Awaited> waitingById = new HashMap<>();

    private final Executor outcomes =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("fedcat-outcomes", true));
    private int underWay;

    Batcher(RaftNode raft) {
        this.raft = raft;
    }

    /** @param bytes what the request weighs, with what it may add to the state */
    synchronized CompletableFuture<Result> submit(AttributedRequest sent, long bytes) {
        Awaited earlier = waitingById.get(sent.submission().id());
        if (earlier != null && earlier.isRetriedBy(sent)) {
            return earlier.result.copy();
        }
        Awaited awaited = new Awaited(sent, new CompletableFuture<>());
        if (!queue.offer(WriteQueue.lineOf(sent.submission().request()), awaited, bytes)) {
            return CompletableFuture.failedFuture(
                    ErrorCode.OVERLOADED.exception("the leader has too many requests waiting"));
        }
        waitingById.put(sent.submission().id(), awaited);
        proposeWhatMayGo();
        return awaited.result;
    }

    private void proposeWhatMayGo() {
        while (queue.count() > 0
                && underWay < (queue.count() >= WriteQueue.MAX_IN_ENTRY ? MAX_FULL_UNDER_WAY : MAX_UNDER_WAY)) {
            List<Awaited> batch = queue.take();
            batch.forEach(taken -> waitingById.remove(taken.sent.submission().id()));
            Leadership leadership = raft.machine().leadership();
            if (leadership == null) {
                fail(batch, Leadership.lost());
            } else {
                propose(leadership, batch);
            }
        }
    }

    private void propose(Leadership leadership, List<Awaited> batch) {
        long stampMs = leadership.stampMs();
        List<AttributedRequest> requests = batch.stream().map(Awaited::sent).toList();
        List<Submission> parsed =
                requests.stream().map(AttributedRequest::submission).toList();
        underWay++;
        var unused = raft.propose(leadership, Entries.submit(stampMs, requests), parsed)
                .whenComplete((results, failure) -> {
                    entryEnded();
                    if (failure != null) {
                        fail(batch, failure);
                    } else {
                        outcomes.execute(() -> complete(batch, results));
                    }
                });
    }

    private static void complete(List<Awaited> batch, List<Result> results) {
        for (int i = 0; i < batch.size(); i++) {
            batch.get(i).result.complete(results.get(i));
        }
    }

    private synchronized void entryEnded() {
        underWay--;
        proposeWhatMayGo();
    }

    private static void fail(List<Awaited> batch, Throwable why) {
        batch.forEach(awaited -> awaited.result.completeExceptionally(why));
    }
}
