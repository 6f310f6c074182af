package io.fedcat.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Sheds a client's excess cuts during a lasting overload, without sending them.
 *
 * <p>A request carries the cuts that were asked for while the client waited for the previous reply. The throttle admits only
 * those of the first 200 ms of that wait. So the longer the nodes' queues are, the smaller the share of cuts that the clients
 * send, and the queues settle where the nodes can serve all that they get. That spares the nodes the refusals, each of which
 * costs nearly as much as an answer.
 *
 * <p>Only the nodes' word starts the throttle, so a slow network or an election sheds nothing. Only the client's loop may use it.
 */
final class CutThrottle {
    static final long WINDOW_MS = 200;

    private static final long LASTS_NANOS = SECONDS.toNanos(5);

    /** A link can be late for ever. If the overload does go on, the nodes say so again. */
    private static final long LONGEST_NANOS = SECONDS.toNanos(20);

    private long endsAtNanos;
    private long latestEndNanos;

    CutThrottle(long nowNanos) {
        endsAtNanos = nowNanos;
    }

    /** Throttles from the end of the rest that the nodes have asked for. */
    void start(long restEndsAtNanos) {
        endsAtNanos = restEndsAtNanos + LASTS_NANOS;
        latestEndNanos = restEndsAtNanos + LONGEST_NANOS;
    }

    /** @param queuedNanos how long the oldest unanswered request has waited, beyond the network's round trip */
    boolean sheds(long queuedNanos, long nowNanos) {
        return nowNanos - endsAtNanos < 0 && queuedNanos > MILLISECONDS.toNanos(WINDOW_MS);
    }

    /** A late answer shows that the overload goes on. Silence does not, so an outage is soon reported as one. */
    void served(long queuedNanos, long nowNanos) {
        if (sheds(queuedNanos, nowNanos)) {
            endsAtNanos = nowNanos + Math.min(LASTS_NANOS, latestEndNanos - nowNanos);
        }
    }
}
