package io.fedcat.server.write;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Spaces requests so that their rate can rise only gradually. It allows a least rate, and twice the recent rate besides. So
 * it spreads a burst, and after some seconds holds back no steady rate, however high.
 *
 * <p>It is not thread-safe.
 */
final class Ramp {
    private static final double SECOND = SECONDS.toNanos(1);

    /** The recent rate is an average over about this long. */
    private static final double MEMORY_SECONDS = 4;

    /** As many as the rate allows in this time may go at once, so that chance alone delays none. */
    private static final long SLACK_NANOS = 50_000_000;

    private final int leastPerSecond;
    private double recentPerSecond;
    private long lastTurnNanos;
    private long nextTurnNanos;

    Ramp(int leastPerSecond, long nowNanos) {
        this.leastPerSecond = leastPerSecond;
        this.lastTurnNanos = nowNanos;
        this.nextTurnNanos = nowNanos;
    }

    /** Gives a request that arrives now its turn, and says how long it must wait for that. */
    long takeTurn(long nowNanos) {
        long turnNanos = nowNanos + Math.max(0, nextTurnNanos - nowNanos);
        recentPerSecond *= Math.exp((lastTurnNanos - turnNanos) / SECOND / MEMORY_SECONDS);
        recentPerSecond += 1 / MEMORY_SECONDS;
        lastTurnNanos = turnNanos;
        nextTurnNanos = turnNanos + (long) (SECOND / (leastPerSecond + 2 * recentPerSecond));
        return Math.max(0, turnNanos - nowNanos - SLACK_NANOS);
    }
}
