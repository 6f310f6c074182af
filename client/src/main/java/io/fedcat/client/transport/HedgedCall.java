package io.fedcat.client.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sees one call through. A node that fails is followed by the next at once. A node that stays silent is left to answer
 * while the next is asked too, because a frozen node cannot be told from a slow one, and giving up on slow ones would
 * turn a busy moment into a storm of new connections.
 */
final class HedgedCall {
    private static final long FIRST_PAUSE_MS = 10;
    private static final long LONGEST_PAUSE_MS = 100;

    /** For a refusal without a hint, as for a quota. */
    private static final long UNHINTED_PAUSE_MS = 1500;

    /** One overloaded node says nothing of the others, so a read is refused this often before it pauses. */
    private static final int REFUSALS_ON_STREAMS = 3;

    /** Fewer, since each refusal of a connection costs a node a quarter of serving it. */
    private static final int REFUSALS_OF_CONNECTIONS = 2;

    /** Without a token of the {@link RetryBudget}, a call waits this long, or up to twice this, between attempts. */
    private static final long UNBUDGETED_PAUSE_MS = 200;

    /** A cut outwaits a lasting overload only while it has more time left than this, which is a whole default timeout. */
    private static final long GIVE_UP_WITHIN_MS = 5000;

    /** A full queue is mostly the leader's, which every other node would lead to as well. */
    private static final int TRIES_AT_A_FULL_NODE = 8;

    private static final Call SIGN_OF_LIFE = Call.read(new Query("/v1/clock"));

    private final Loop loop;
    private final NodeSelector nodes;
    private final OwnCatalog catalog;
    private final HedgeDelay patience;
    private final RetryBudget budget;
    private final Call call;
    private final long startedAtNanos = System.nanoTime();
    private final CompletableFuture<Reply> result;
    private final Consumer<HedgedCall> onEnd;

    /** Is told when the call began, if its time runs out. It may fail the call with a better reason. */
    private final LongConsumer onTimeout;

    private final List<NodeConnections> asked = new ArrayList<>(2);
    private long deadlineNanos;
    private int attempts;

    /** Whether the last attempt found nobody listening, and so has cost no node anything. */
    private boolean foundNobody;

    /** The writes then stay with it. Through another node they would meet the same queue, and cost its leader three times as much. */
    private int timesFirstWasFull;

    private @Nullable NodeConnections first;
    private @Nullable NodeConnections last;
    private @Nullable ScheduledFuture<?> timer;
    private int copiesNotForbidden;
    private long lastSentAtNanos;
    private int failures;
    private boolean abandoned;

    /** The failures that were a read's being told {@code overloaded}. */
    private int refusals;

    private int refusalsSincePause;

    /** Of those refusals, the one with the shortest hint, unless a failure of another kind has come since. */
    private @Nullable Problem mildestRefusal;

    private String lastFailure = "no node answered";

    HedgedCall(
            Loop loop,
            NodeSelector nodes,
            OwnCatalog catalog,
            HedgeDelay patience,
            RetryBudget budget,
            Call call,
            long deadlineNanos,
            CompletableFuture<Reply> result,
            Consumer<HedgedCall> onEnd,
            LongConsumer onTimeout) {
        this.loop = loop;
        this.nodes = nodes;
        this.catalog = catalog;
        this.patience = patience;
        this.budget = budget;
        this.call = call;
        this.deadlineNanos = deadlineNanos;
        this.result = result;
        this.onEnd = onEnd;
        this.onTimeout = onTimeout;
    }

    /** Asks one more node, if any has not been asked yet, or gives up if the time is over. */
    void advance() {
        if (result.isCancelled()) {
            end();
            return;
        }
        if (System.nanoTime() - deadlineNanos >= 0) {
            if (last != null && leftNodesUntried()) {
                nodes.goOnAfter(last, call);
            }
            onTimeout.accept(startedAtNanos);
            giveUp();
            return;
        }
        if (call.walksHistory() && !asked.isEmpty()) {
            waitLongerIfAtWork(asked.get(0));
        }
        long patienceMs = extraMsLeftAt(System.nanoTime()) + patience.forCall(call, nodes.hasStandby(), asked.size());
        WriteCopyGate gate = call.isWrite() && last != null && asked.contains(last) ? last.copies() : null;
        long heldMs = gate == null ? 0 : gate.msUntilCopy(patienceMs, System.nanoTime());
        if (gate != null && heldMs > 0) {
            advanceAfter(heldMs);
            gate.holdBack(this);
            return;
        }
        NodeConnections node = triesFirstAgain() ? first : nodes.next(call, last, asked);
        long earlyMs = node == null || first == null ? 0 : msUntilNextAttempt();
        advanceAfter(earlyMs > 0 ? earlyMs : patienceMs);
        if (node != null && earlyMs <= 0) {
            first = first == null ? node : first;
            last = node;
            lastSentAtNanos = System.nanoTime();
            if (gate != null) {
                gate.copied(lastSentAtNanos);
            }
            asked.add(node);
            attempts++;
            foundNobody = false;
            copiesNotForbidden++;
            node.send(call, nodes.wantsNews()).onComplete((reply, failure) -> answered(node, reply, failure));
        }
    }

    private boolean triesFirstAgain() {
        return call.isWrite() && attempts > 0 && attempts == timesFirstWasFull && attempts < TRIES_AT_A_FULL_NODE;
    }

    /** If each node were given all of it, a few that are silent or refuse slowly would use up the timeout too. */
    private long extraMsLeftAt(long nanos) {
        return Math.max(0, call.extraMs() - NANOSECONDS.toMillis(nanos - startedAtNanos));
    }

    /** Unless the nodes were only busy: they refused it as overloaded, or it is a write that waited behind others. */
    private boolean leftNodesUntried() {
        boolean busy = mildestRefusal != null || (call.isWrite() && attempts == 1);
        return call.node() == null && attempts < nodes.count() && !busy;
    }

    /** A walk that is given up must begin anew, so one that takes longer than the timeout would never succeed. */
    private void waitLongerIfAtWork(NodeConnections silent) {
        silent.send(SIGN_OF_LIFE, false).onSuccess(reply -> {
            long now = System.nanoTime();
            long untilNanos = now + MILLISECONDS.toNanos(call.extraMs() + Call.SILENCE_MS);
            boolean mayBeAtWork =
                    reply.status() == 200 && NANOSECONDS.toMillis(now - startedAtNanos) < call.silenceMs();
            if (mayBeAtWork && untilNanos - deadlineNanos > 0) {
                deadlineNanos = untilNanos;
            }
        });
    }

    /** An attempt without a token waits for a silent node as long as a running node may take to answer. */
    private long msUntilNextAttempt() {
        long now = System.nanoTime();
        // A node that refuses a read does so at once and keeps no copy, and backOff paces the attempts that follow.
        if ((asked.isEmpty() && mildestRefusal != null)
                || (foundNobody && attempts < nodes.count())
                || budget.tryTake(now)) {
            return 0;
        }
        long pauseMs = ThreadLocalRandom.current().nextLong(UNBUDGETED_PAUSE_MS, 2 * UNBUDGETED_PAUSE_MS);
        long gapMs = asked.contains(last) ? extraMsLeftAt(lastSentAtNanos) + Call.ANSWER_MS : pauseMs;
        // It looks again after a pause at the latest, since the bucket may have a token by then.
        return Math.min(pauseMs, gapMs - NANOSECONDS.toMillis(now - lastSentAtNanos));
    }

    /** Makes it ignore whatever its nodes still answer. The caller must then {@link #fail} it. */
    void abandon() {
        abandoned = true;
    }

    void fail(CatalogException why) {
        end();
        result.completeExceptionally(why);
    }

    private void answered(NodeConnections node, Reply reply, @Nullable Throwable failure) {
        if (abandoned) {
            return;
        }
        asked.remove(node);
        if (failure == null && call.message() instanceof Call.Streamed) {
            catalog.namedOwn(node.url());
        }
        boolean decided = failure == null && call.isWrite() && !reply.asksForRetry();
        if (decided) {
            node.copies().decided(System.nanoTime());
            asked.forEach(silent -> bypass(silent, reply.hints().leader()));
        }
        if (result.isDone()) {
            if (decided) {
                nodes.answeredLate(node);
            }
            return;
        }
        // A 403 speaks only of its own copy of a write. It is the call's reply only if every copy has got one.
        if (decided && reply.status() == ErrorCode.FORBIDDEN.httpStatus() && --copiesNotForbidden > 0) {
            if (asked.isEmpty()) {
                fail(new CatalogException(reply.problem()));
            }
            return;
        }
        if (failure == null && !reply.asksForRetry()) {
            long tookNanos = System.nanoTime() - startedAtNanos;
            budget.answered();
            nodes.answered(
                    node, node.equals(first) || (call.isWrite() && timesFirstWasFull > 0), call, reply, tookNanos);
            // Refused or not: where nodes are overloaded, a client that stayed impatient would add copies to their
            // queues.
            if (failures == refusals) {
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
        if (problem.code() == ErrorCode.OVERLOADED) {
            node.overloaded(call);
            timesFirstWasFull += node.equals(first) && failure == null ? 1 : 0;
        } else {
            nodes.nodeFailed();
        }
        // Until a client knows its catalog, it cannot tell whether a node that it hears of belongs to it.
        if (failure == null && catalog.tag() != null) {
            nodes.hearOfNodes(reply);
        }
        foundNobody = failure instanceof ConnectException;
        // Writers are few, and their claims would lapse during a pause.
        boolean refused = problem.code() == ErrorCode.OVERLOADED && !call.isWrite();
        mildestRefusal = refused ? mildestRefusal : null;
        if (call.node() != null) {
            giveUp();
        } else if (refused) {
            backOff(problem, failure == null && call.isCut() ? REFUSALS_ON_STREAMS : REFUSALS_OF_CONNECTIONS);
        } else if (triesFirstAgain()) {
            advanceAfter(ThreadLocalRandom.current().nextLong(FIRST_PAUSE_MS, LONGEST_PAUSE_MS));
        } else if (failures < nodes.count()) {
            advance();
        } else {
            long pauseMs = Math.min(LONGEST_PAUSE_MS, FIRST_PAUSE_MS * (failures / nodes.count()));
            advanceAfter(ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs + 1));
        }
    }

    /** Lets the other writes that wait at a silent node follow this one, which has got its outcome elsewhere. */
    private static void bypass(NodeConnections silent, String leader) {
        if (silent.url().toString().equals(leader)) {
            silent.copies().overtaken(System.nanoTime());
        } else {
            silent.copies().replaced(System.nanoTime()).forEach(held -> held.advanceAfter(0));
        }
    }

    /** Asks the next node, or pauses as the nodes ask. A cut fails instead if they say that the overload is lasting. */
    private void backOff(Problem refusal, int enoughRefusals) {
        Problem mildest = refusalsSincePause == 0
                        || mildestRefusal == null
                        || refusal.retryAfterMs() < mildestRefusal.retryAfterMs()
                ? refusal
                : mildestRefusal;
        mildestRefusal = mildest;
        refusals++;
        if (++refusalsSincePause < Math.min(enoughRefusals, nodes.count())) {
            advance();
            return;
        }
        refusalsSincePause = 0;
        long leastMs = mildest.retryAfterMs() > 0 ? mildest.retryAfterMs() : UNHINTED_PAUSE_MS;
        // By chance, so that clients do not come back together, but in time for one more try.
        long pauseMs =
                leastMs + ThreadLocalRandom.current().nextLong(Math.max(1, Math.min(leastMs, msLeft() / 2 - leastMs)));
        boolean lasting = call.isCut() && asked.isEmpty() && mildest.retryAfterMs() >= Problem.LASTING_MS;
        if (lasting && msLeft() <= GIVE_UP_WITHIN_MS) {
            fail(new CatalogException(mildest));
        } else {
            advanceAfter(pauseMs);
        }
    }

    /** At the deadline, if that comes first. */
    private void advanceAfter(long delayMs) {
        cancelTimer();
        timer = loop.after(Math.min(delayMs, msLeft() + 1), this::advance);
    }

    private long msLeft() {
        return NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
    }

    @SuppressWarnings("ReferenceEquality") // A call is known by its future.
    boolean gives(CompletableFuture<Reply> reply) {
        return result == reply;
    }

    private void giveUp() {
        fail(whyUnanswered());
    }

    CatalogException whyUnanswered() {
        return call.isCut() && asked.isEmpty() && mildestRefusal != null
                ? new CatalogException(mildestRefusal)
                : ErrorCode.UNAVAILABLE.exception(
                        "the catalog did not answer in time (%s)%s", lastFailure, catalog.adviceSince(startedAtNanos));
    }

    private void end() {
        cancelTimer();
        onEnd.accept(this);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
        }
        if (last != null) {
            last.copies().forget(this);
        }
    }
}
