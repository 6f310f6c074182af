package io.fedcat.client.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.Clock;
import io.fedcat.model.table.CatalogTag;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a client's calls. Any thread may start one; all else happens on the loop. */
public final class Caller implements Transport {
    /** A call that waits for the client to choose its catalog. */
    private record Held(Call call, long deadlineNanos, CompletableFuture<Reply> reply) {}

    private final Loop loop;
    private final OwnCatalog catalog;
    private final NodeSelector nodes;
    private final HedgeDelay patience = new HedgeDelay();
    private final RetryBudget readRetries = RetryBudget.forReads(System.nanoTime());
    private final RetryBudget writeRetries = RetryBudget.forWrites(System.nanoTime());
    private final long timeoutNanos;
    private final Set<HedgedCall> underWay = new HashSet<>(4);
    private final List<Held> held = new ArrayList<>(0);
    private @Nullable CatalogPoll poll;
    private boolean closed;

    public Caller(Loop loop, OwnCatalog catalog, NodeSelector nodes, Duration timeout) {
        this.loop = loop;
        this.catalog = catalog;
        this.nodes = nodes;
        this.timeoutNanos = timeout.toNanos();
    }

    @Override
    public CompletableFuture<Reply> call(Call call, long startedAtNanos) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        loop.execute(reply, () -> {
            if (closed) {
                reply.completeExceptionally(Loop.closed());
                return;
            }
            long deadline = startedAtNanos + timeoutNanos + MILLISECONDS.toNanos(call.extraMs());
            if (catalog.needsChoosing() && !call.isAboutNode()) {
                awaitChoice(new Held(call, deadline, reply));
            } else {
                start(call, deadline, reply);
            }
        });
        return reply;
    }

    /**
     * For a call that may have waited for its turn. If its time ran out meanwhile, it is not sent. Otherwise it gets long
     * enough to hear its answer. In a long line each call would else be sent with no time left, be carried out, and be
     * given up all the same. A claim would then lapse before its holder knew of it.
     */
    @Override
    public CompletableFuture<Reply> callAfterWaiting(Call call, long startedAtNanos) {
        long waitedNanos = System.nanoTime() - startedAtNanos;
        long uncountedNanos = waitedNanos < timeoutNanos
                ? Math.max(0, waitedNanos + Math.min(timeoutNanos, MILLISECONDS.toNanos(Call.ANSWER_MS)) - timeoutNanos)
                : 0;
        return call(call, startedAtNanos + uncountedNanos);
    }

    private void start(Call call, long deadlineNanos, CompletableFuture<Reply> reply) {
        RetryBudget budget = call.isWrite() ? writeRetries : readRetries;
        HedgedCall exchange = new HedgedCall(
                loop,
                nodes,
                catalog,
                patience,
                budget,
                call,
                deadlineNanos,
                reply,
                underWay::remove,
                this::followRestore);
        underWay.add(exchange);
        exchange.advance();
    }

    private void awaitChoice(Held call) {
        held.add(call);
        var unused = loop.after(call.deadlineNanos - System.nanoTime(), NANOSECONDS, () -> {
            CatalogPoll undecided = poll;
            if (undecided != null && held.remove(call)) {
                if (held.isEmpty()) {
                    endPoll();
                }
                call.reply.completeExceptionally(undecided.whyUndecided(call.call));
            }
        });
        if (poll == null) {
            CatalogPoll begun = new CatalogPoll(
                    loop,
                    catalog.given().stream().map(nodes::openApart).toList(),
                    Math.min(Call.ANSWER_MS, NANOSECONDS.toMillis(timeoutNanos) / 2));
            poll = begun;
            var unusedChoice = begun.start(
                            call.call.message() instanceof Call.Streamed && call.call.node() == null
                                    ? nodes.firstFor(call.call)
                                    : null)
                    .whenComplete((tag, failure) -> {
                        if (failure == null) {
                            catalog.adopt(tag);
                            endPoll().forEach(each -> start(each.call, each.deadlineNanos, each.reply));
                        } else if (begun.equals(poll)) {
                            endPoll().forEach(each -> each.reply.completeExceptionally(failure));
                        }
                    });
        }
    }

    /** Gives the calls that waited for it. */
    private List<Held> endPoll() {
        List<Held> waited = List.copyOf(held);
        held.clear();
        CatalogPoll ended = poll;
        poll = null;
        if (ended != null) {
            ended.stop(catalog.tag());
        }
        return waited;
    }

    /**
     * Moves to a restored catalog once the client's own is gone from all the given addresses. The calls under way were meant
     * for the old one, so they all fail.
     *
     * @param sinceNanos when a call began that has now timed out
     */
    private void followRestore(long sinceNanos) {
        // A call that had little time left may have heard a copy, and not yet the client's own nodes.
        if (System.nanoTime() - sinceNanos < timeoutNanos / 2) {
            return;
        }
        catalog.successorSince(sinceNanos).ifPresent(successor -> {
            CatalogException restored = ErrorCode.RESTORED.exception(
                    "expected the catalog %s; found that it was restored from a backup, and goes on from version %d. What was saved after the backup is lost. Read a new cut",
                    catalog.header(), successor.restoredAt());
            List<HedgedCall> outdated = List.copyOf(underWay);
            // First, or closing their connections would send them on to the restored catalog.
            outdated.forEach(HedgedCall::abandon);
            catalog.adopt(successor);
            nodes.startAfresh();
            outdated.forEach(exchange -> exchange.fail(restored));
        });
    }

    @Override
    public CompletableFuture<CatalogTag> catalogTag() {
        CatalogTag known = catalog.tag();
        return known != null
                ? CompletableFuture.completedFuture(known)
                : get(new Query("/v1/clock"), Clock.class).thenApply(clock -> requireNonNull(catalog.tag()));
    }

    @Override
    public long restoredAt() {
        CatalogTag known = catalog.tag();
        return known == null ? 0 : known.restoredAt();
    }

    @Override
    public CompletableFuture<List<URI>> knownNodes() {
        CompletableFuture<List<URI>> known = new CompletableFuture<>();
        loop.execute(known, () -> known.complete(nodes.known()));
        return known;
    }

    @Override
    public boolean hasTimeLeft(long startedAtNanos) {
        return !closed && System.nanoTime() - startedAtNanos < timeoutNanos;
    }

    @Override
    public void onceOutOfTime(long startedAtNanos, Runnable task) {
        loop.execute(() -> {
            var unused = loop.after(startedAtNanos + timeoutNanos - System.nanoTime(), NANOSECONDS, task);
        });
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // A call is known by its future.
    public CatalogException whyUnanswered(CompletableFuture<Reply> reply) {
        return Stream.concat(
                        held.stream()
                                .filter(each -> each.reply == reply)
                                .map(each -> requireNonNull(poll).whyUndecided(each.call)),
                        underWay.stream().filter(each -> each.gives(reply)).map(HedgedCall::whyUnanswered))
                .findAny()
                .orElseGet(() -> Transport.super.whyUnanswered(reply));
    }

    @Override
    public void close() {
        closed = true;
        endPoll().forEach(each -> each.reply.completeExceptionally(Loop.closed()));
        List.copyOf(underWay).forEach(exchange -> exchange.fail(Loop.closed()));
        nodes.close();
    }
}
