package io.fedcat.server.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.model.error.Problem;

/**
 * The limit on the length of a queue of client work, and the retry hint for whoever finds the queue full.
 *
 * <p>It tells a burst from a lasting overload, as CoDel does. A burst, such as the clients of a failed node, may fill a
 * long queue, and those who are refused are asked to come back in a moment. If the queue is still refusing work a second
 * later, the overload is lasting. A long queue would then serve no more and only delay everyone, so the limit drops, and the
 * hint tells clients to stop waiting.
 *
 * <p>Only one thread may use it.
 */
public final class QueueLimit {
    private static final long BURST_NANOS = SECONDS.toNanos(1);
    private static final long BURST_HINT_MS = 200;
    private static final long BURST_ENDS_AFTER_NANOS = MILLISECONDS.toNanos(500);

    /** This is longer than clients rest. Otherwise the quiet while they all rest would end the overload, and it would begin again. */
    private static final long LASTING_ENDS_AFTER_NANOS = MILLISECONDS.toNanos(3 * Problem.LASTING_MS);

    private final long maxInBurst;
    private final long maxWhenLasting;
    private long firstRefusalNanos;
    private long lastRefusalNanos;

    /** The lengths are in whatever unit the queue is measured in. */
    public QueueLimit(long maxInBurst, long maxWhenLasting, long nowNanos) {
        this.maxInBurst = maxInBurst;
        this.maxWhenLasting = maxWhenLasting;
        this.lastRefusalNanos = nowNanos - BURST_ENDS_AFTER_NANOS;
        this.firstRefusalNanos = lastRefusalNanos;
    }

    /** Whether one more request may join a queue of this length. If not, the caller must refuse the request. */
    public boolean admits(long length, long nowNanos) {
        boolean ended =
                nowNanos - lastRefusalNanos >= (isLasting() ? LASTING_ENDS_AFTER_NANOS : BURST_ENDS_AFTER_NANOS);
        if (length < (isLasting() && !ended ? maxWhenLasting : maxInBurst)) {
            return true;
        }
        firstRefusalNanos = ended ? nowNanos : firstRefusalNanos;
        lastRefusalNanos = nowNanos;
        return false;
    }

    /** The hint for the latest refusal. */
    public long retryAfterMs() {
        return isLasting() ? Problem.LASTING_MS : BURST_HINT_MS;
    }

    private boolean isLasting() {
        return lastRefusalNanos - firstRefusalNanos >= BURST_NANOS;
    }
}
