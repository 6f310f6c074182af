package io.fedcat.server.barrier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.model.error.Problem;

/**
 * Says when a queue is too long, and when to come back. An overload begins with a refusal, and ends after a while
 * without one.
 *
 * <p>A young overload may be a failover or a cold start, so the queue may be long, and clients are asked to wait only a
 * moment. As it ages, the queue is cut down, since a long one serves no more and only delays all. Once it has lasted as long as
 * a client tries by default, waiting is of no use, and the hint tells clients so.
 *
 * <p>Only one thread may use it.
 */
public final class Overload {
    private static final long LASTING_S = 5;
    private static final long YOUNG_ENDS_AFTER_NANOS = SECONDS.toNanos(1);

    /** Longer than clients rest. Otherwise the quiet while they all rest would end it, and it would begin again. */
    private static final long LASTING_ENDS_AFTER_NANOS = MILLISECONDS.toNanos(3 * Problem.LASTING_MS);

    private final long longestAtFirst;
    private final long longestOnceLasting;
    private long beganAtNanos;
    private long refusedAtNanos;

    /** The lengths are in whatever unit the queue is measured in. */
    public Overload(long longestAtFirst, long longestOnceLasting, long nowNanos) {
        this.longestAtFirst = longestAtFirst;
        this.longestOnceLasting = longestOnceLasting;
        this.refusedAtNanos = nowNanos - YOUNG_ENDS_AFTER_NANOS;
        this.beganAtNanos = refusedAtNanos;
    }

    /** Whether one more may join a queue of this length. If not, the caller must refuse it. */
    public boolean admits(long length, long nowNanos) {
        boolean hasLasted = ageS(refusedAtNanos) == LASTING_S;
        if (nowNanos - refusedAtNanos >= (hasLasted ? LASTING_ENDS_AFTER_NANOS : YOUNG_ENDS_AFTER_NANOS)) {
            beganAtNanos = nowNanos;
        }
        if (length < longestAtFirst - (longestAtFirst - longestOnceLasting) * ageS(nowNanos) / LASTING_S) {
            return true;
        }
        refusedAtNanos = nowNanos;
        return false;
    }

    /** The hint for the latest refusal. */
    public long retryAfterMs() {
        return Problem.LASTING_MS * Math.max(1, ageS(refusedAtNanos)) / LASTING_S;
    }

    private long ageS(long nowNanos) {
        return Math.min(LASTING_S, NANOSECONDS.toSeconds(nowNanos - beganAtNanos));
    }
}
