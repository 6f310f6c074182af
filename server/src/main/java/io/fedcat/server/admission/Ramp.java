package io.fedcat.server.admission;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Spaces requests so that their rate can rise only gradually. The allowed rate is a minimum plus twice the recent rate. So
 * a burst is spread out, but after some seconds no steady rate is held back, however high.
 *
 * <p>It is not thread-safe.
 */
final class Ramp {
    private static final double SECOND = SECONDS.toNanos(1);

    /** As many as the rate allows in this time may go at once, so that chance alone delays none. */
    private static final long SLACK_NANOS = 50_000_000;

    private final int minPerSecond;
    private final RecentRate recent;
    private long nextTurnNanos;

    Ramp(int minPerSecond, long nowNanos) {
        this.minPerSecond = minPerSecond;
        this.recent = new RecentRate(nowNanos);
        this.nextTurnNanos = nowNanos;
    }

    /** Counts a request that needs no turn. */
    void passAtOnce(long nowNanos) {
        recent.add(1, nowNanos);
    }

    /** Gives a request that arrives now its turn, and says how long it must wait for that. */
    long takeTurn(long nowNanos) {
        long turnNanos = nowNanos + Math.max(0, nextTurnNanos - nowNanos);
        recent.add(1, turnNanos);
        nextTurnNanos = turnNanos + (long) (SECOND / (minPerSecond + 2 * recent.perSecond(turnNanos)));
        return Math.max(0, turnNanos - nowNanos - SLACK_NANOS);
    }
}
