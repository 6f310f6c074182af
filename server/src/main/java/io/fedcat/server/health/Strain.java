package io.fedcat.server.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How short of processor time this voter is: the part of the last second by which its timer was late, or which it took to apply the log.
 * All voters apply the same entries, so they can compare that. Only the peer loop uses it.
 */
final class Strain {
    static final long TICK_MS = 10;

    private static final long WINDOW_NANOS = SECONDS.toNanos(1);

    private long lastTickNanos;
    private long windowBeganNanos;
    private long applyingBeforeNanos;
    private long lateNanos;
    private int percent = 100;

    Strain(long nowNanos) {
        lastTickNanos = nowNanos;
        windowBeganNanos = nowNanos;
    }

    /**
     * Notes a tick of the timer, and returns whether that gave a new {@link #percent}. One pause gives one, however long it was.
     *
     * @param applyingNanos how long this process has spent on applying entries
     */
    boolean tick(long nowNanos, long applyingNanos) {
        lateNanos += Math.max(0, nowNanos - lastTickNanos - MILLISECONDS.toNanos(TICK_MS));
        lastTickNanos = nowNanos;
        long windowNanos = nowNanos - windowBeganNanos;
        if (windowNanos < WINDOW_NANOS) {
            return false;
        }
        percent = (int) Math.min(100, 100 * Math.max(lateNanos, applyingNanos - applyingBeforeNanos) / windowNanos);
        windowBeganNanos = nowNanos;
        applyingBeforeNanos = applyingNanos;
        lateNanos = 0;
        return true;
    }

    int percent() {
        return percent;
    }
}
