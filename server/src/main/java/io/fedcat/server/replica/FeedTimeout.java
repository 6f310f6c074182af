package io.fedcat.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long a voter may owe a replica an answer before another is asked. A frozen voter and a thin link are both silent.
 * But on a thin link every pull is slow, and a second copy of its entries only makes it slower. So this follows the last
 * pull, and one prompt answer brings it back to the least.
 */
final class FeedTimeout {
    private static final long MIN_NANOS = MILLISECONDS.toNanos(80);

    private long lastTookNanos;
    private long lastAnswerNanos;

    FeedTimeout(long nowNanos) {
        this.lastAnswerNanos = nowNanos;
    }

    long nanos() {
        return Math.max(MIN_NANOS, 2 * lastTookNanos);
    }

    boolean arePullsPrompt() {
        return lastTookNanos <= MIN_NANOS;
    }

    void answered(long sentNanos, long nowNanos) {
        lastTookNanos = nowNanos - sentNanos;
        lastAnswerNanos = nowNanos;
    }

    /** If another voter answered meanwhile, the fault was not the link's. */
    void failed(long sentNanos, long nowNanos) {
        if (lastAnswerNanos - sentNanos <= 0) {
            lastTookNanos = Math.max(lastTookNanos, nowNanos - sentNanos);
        }
    }
}
