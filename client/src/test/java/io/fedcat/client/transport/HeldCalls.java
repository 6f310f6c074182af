package io.fedcat.client.transport;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.Clock;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.OutcomeJson;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.Submission;
import io.fedcat.model.stream.StreamReply.Hints;
import io.fedcat.model.table.CatalogTag;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** A catalog that answers each call only when the test says so. */
public final class HeldCalls implements Transport {
    public record Write(RequestId id, CompletableFuture<Reply> reply) {
        public void save(Receipt receipt, long clockMs) {
            reply.complete(new Reply(200, new Hints(clockMs, "", ""), OutcomeJson.write(new Outcome.Saved<>(receipt))));
        }

        public void timeOut() {
            reply.completeExceptionally(ErrorCode.UNAVAILABLE.exception("no answer"));
        }
    }

    private final Queue<Write> writes = new ArrayDeque<>();
    private final Queue<CompletableFuture<Reply>> reads = new ArrayDeque<>();
    private long outOfTimeBeforeNanos = System.nanoTime();

    public Write next() {
        return writes.remove();
    }

    public void tellTheTime(long clockMs) {
        byte[] clock = Json.write(new Clock(clockMs, clockMs, clockMs, clockMs, FormatLevel.NEWEST));
        reads.remove().complete(new Reply(200, new Hints(clockMs, "", ""), clock));
    }

    public List<RequestId> underWay() {
        return writes.stream().map(Write::id).toList();
    }

    public void useUpTheTimeOfCallsSoFar() {
        outOfTimeBeforeNanos = System.nanoTime() + 1;
    }

    @Override
    public CompletableFuture<Reply> call(Call call, long startedAtNanos) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        if (call.message() instanceof Call.Streamed sent) {
            Write write = new Write(Submission.decode(sent.body()).id(), reply);
            if (hasTimeLeft(startedAtNanos)) {
                writes.add(write);
            } else {
                write.timeOut();
            }
        } else {
            reads.add(reply);
        }
        return reply;
    }

    @Override
    public boolean hasTimeLeft(long startedAtNanos) {
        return startedAtNanos - outOfTimeBeforeNanos >= 0;
    }

    @Override
    public CompletableFuture<CatalogTag> catalogTag() {
        return new CompletableFuture<>();
    }

    @Override
    public long restoredAt() {
        return 0;
    }

    @Override
    public CompletableFuture<List<URI>> knownNodes() {
        return new CompletableFuture<>();
    }

    @Override
    public void close() {}
}
