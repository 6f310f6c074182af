package io.fedcat.client.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sees one call through. A node that fails is followed by the next at once. A node that stays silent is left to answer
 * while the next is asked too, because a frozen node cannot be told from a slow one, and giving up on slow ones would
 * turn a busy moment into a storm of new connections.
 */
final class Exchange {
    private static final long FIRST_PAUSE_MS = 10;
    private static final long LONGEST_PAUSE_MS = 100;

    /** What an overloaded node asks for, in {@code Retry-After}. */
    private static final long RETRY_AFTER_MS = 1000;

    /** Turning a connection away costs a node too. With three tries in 5 s, that alone kept a flood going. */
    private static final int TIMES_AFTER_FIRST_PAUSE = 4;

    private final Loop loop;
    private final Nodes nodes;
    private final Patience patience;
    private final Call call;
    private final long startedAtNanos = System.nanoTime();
    private final long deadlineNanos;
    private final CompletableFuture<Reply> result;
    private final Consumer<Exchange> onEnd;

    private final List<NodeConnections> asked = new ArrayList<>(2);
    private @Nullable NodeConnections first;
    private @Nullable NodeConnections last;
    private @Nullable ScheduledFuture<?> timer;
    private int failures;
    private int rebuffs;
    private boolean hasPaused;
    private String lastFailure = "no node answered";

    Exchange(
            Loop loop,
            Nodes nodes,
            Patience patience,
            Call call,
            long deadlineNanos,
            CompletableFuture<Reply> result,
            Consumer<Exchange> onEnd) {
        this.loop = loop;
        this.nodes = nodes;
        this.patience = patience;
        this.call = call;
        this.deadlineNanos = deadlineNanos;
        this.result = result;
        this.onEnd = onEnd;
    }

    /** Asks one more node, if any has not been asked yet, or gives up if the time is over. */
    void advance() {
        if (System.nanoTime() - deadlineNanos >= 0) {
            giveUp();
            return;
        }
        long patienceMs = patience.forCall(call, nodes.hasStandby(), asked.size());
        // A node that is deciding other writes has this one in its queue, which a copy would only lengthen.
        if (call.isWrite() && last != null && asked.contains(last) && last.msSinceDecided() < patienceMs) {
            advanceAfter(patienceMs - last.msSinceDecided());
            return;
        }
        advanceAfter(patienceMs);
        NodeConnections node = nodes.next(call, last, asked);
        if (node != null) {
            first = first == null ? node : first;
            last = node;
            asked.add(node);
            node.send(call, nodes.wantsNews()).onComplete((reply, failure) -> answered(node, reply, failure));
        }
    }

    void fail(CatalogException why) {
        end();
        result.completeExceptionally(why);
    }

    private void answered(NodeConnections node, Reply reply, @Nullable Throwable failure) {
        asked.remove(node);
        boolean decided = failure == null && call.isWrite() && !reply.asksForRetry();
        if (decided) {
            node.decided();
        }
        if (result.isDone()) {
            if (decided) {
                nodes.answeredLate(node);
            }
            return;
        }
        if (failure == null && !reply.asksForRetry()) {
            long tookNanos = System.nanoTime() - startedAtNanos;
            nodes.answered(node, node.equals(first), call, reply, tookNanos);
            if (failures == 0) {
                patience.answered(call, tookNanos);
            }
            end();
            result.complete(reply);
            return;
        }
        // An earlier copy of a write may have applied, so a write keeps trying, and ends unknown.
        if (failure instanceof CatalogException denial && Reply.isDenial(denial) && !call.isWrite()) {
            fail(denial);
            return;
        }
        Problem problem = failure == null ? reply.problem() : Problem.of(failure);
        lastFailure = node.url() + ": " + (failure == null ? problem.message() : failure.getMessage());
        failures++;
        if (call.node() != null) {
            giveUp();
        } else if (problem.code() == ErrorCode.OVERLOADED && !call.isWrite()) {
            // Writers are few, and their claims would lapse meanwhile.
            backOff(problem, failure == null && call.isCut());
        } else if (failures < nodes.count()) {
            advance();
        } else {
            long pauseMs = Math.min(LONGEST_PAUSE_MS, FIRST_PAUSE_MS * (failures / nodes.count()));
            advanceAfter(ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs + 1));
        }
    }

    /**
     * Each try adds to the load. But if one node is silent and the next is overloaded, a third may well be neither.
     *
     * @param askAnew whether to leave the next try to the caller, which by then may want other cuts
     */
    private void backOff(Problem problem, boolean askAnew) {
        if (++rebuffs == 1 && !asked.isEmpty() && nodes.count() > 2) {
            advance();
        } else {
            long pauseMs = ThreadLocalRandom.current().nextLong(RETRY_AFTER_MS, 2 * RETRY_AFTER_MS);
            if (askAnew) {
                after(pauseMs, () -> fail(new CatalogException(problem)));
            } else {
                advanceAfter(hasPaused ? TIMES_AFTER_FIRST_PAUSE * pauseMs : pauseMs);
                hasPaused = true;
            }
        }
    }

    private void advanceAfter(long delayMs) {
        after(delayMs, this::advance);
    }

    /** At the deadline, if that comes first. */
    private void after(long delayMs, Runnable step) {
        cancelTimer();
        timer = loop.after(Math.min(delayMs, NANOSECONDS.toMillis(deadlineNanos - System.nanoTime()) + 1), step);
    }

    private void giveUp() {
        fail(ErrorCode.UNAVAILABLE.exception("the catalog did not answer in time (%s)", lastFailure));
    }

    private void end() {
        cancelTimer();
        onEnd.accept(this);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
        }
    }
}
