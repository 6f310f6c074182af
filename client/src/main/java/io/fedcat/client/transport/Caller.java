package io.fedcat.client.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.model.codec.Json;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Makes a client's calls. Any thread may start one; all else happens on the loop. */
public final class Caller {
    private final Loop loop;
    private final NodeSelector nodes;
    private final HedgeDelay patience = new HedgeDelay();
    private final RetryBudget readRetries = RetryBudget.forReads(System.nanoTime());
    private final RetryBudget writeRetries = RetryBudget.forWrites(System.nanoTime());
    private final long timeoutNanos;
    private final Set<HedgedCall> underWay = new HashSet<>(4);
    private boolean closed;

    public Caller(Loop loop, NodeSelector nodes, Duration timeout) {
        this.loop = loop;
        this.nodes = nodes;
        this.timeoutNanos = timeout.toNanos();
    }

    public <T> CompletableFuture<T> get(Query query, Class<T> type) {
        return json(Call.read(query), type);
    }

    public <T> CompletableFuture<T> json(Call call, Class<T> type) {
        return call(call).thenApply(reply -> Json.readReply(reply.bodyIfOk(), type));
    }

    public CompletableFuture<Reply> call(Call call) {
        return call(call, System.nanoTime());
    }

    /** The first reply that does not ask for a retry. It fails as {@code unavailable} if none comes in time. */
    public CompletableFuture<Reply> call(Call call, long startedAtNanos) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        loop.execute(reply, () -> {
            if (closed) {
                reply.completeExceptionally(Loop.closed());
                return;
            }
            long deadline = startedAtNanos + timeoutNanos + MILLISECONDS.toNanos(call.extraMs());
            HedgedCall exchange = new HedgedCall(
                    loop,
                    nodes,
                    patience,
                    call.isWrite() ? writeRetries : readRetries,
                    call,
                    deadline,
                    reply,
                    underWay::remove);
            underWay.add(exchange);
            exchange.advance();
        });
        return reply;
    }

    /**
     * For a call that may have waited for its turn. If its time ran out meanwhile, it is not sent. Otherwise it gets long
     * enough to hear its answer. In a long line each call would else be sent with no time left, be carried out, and be
     * given up all the same. A claim would then lapse before its holder knew of it.
     */
    public CompletableFuture<Reply> callAfterWaiting(Call call, long startedAtNanos) {
        long waitedNanos = System.nanoTime() - startedAtNanos;
        long uncountedNanos = waitedNanos < timeoutNanos
                ? Math.max(0, waitedNanos + Math.min(timeoutNanos, MILLISECONDS.toNanos(Call.ANSWER_MS)) - timeoutNanos)
                : 0;
        return call(call, startedAtNanos + uncountedNanos);
    }

    /** The nodes that the client was given or has discovered. */
    public CompletableFuture<List<URI>> knownNodes() {
        CompletableFuture<List<URI>> known = new CompletableFuture<>();
        loop.execute(known, () -> known.complete(nodes.known()));
        return known;
    }

    public boolean hasTimeLeft(long startedAtNanos) {
        return !closed && System.nanoTime() - startedAtNanos < timeoutNanos;
    }

    /** Must be called on the loop. */
    public void close() {
        closed = true;
        List.copyOf(underWay).forEach(exchange -> exchange.fail(Loop.closed()));
        nodes.close();
    }
}
