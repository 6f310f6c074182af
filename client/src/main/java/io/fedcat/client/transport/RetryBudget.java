package io.fedcat.client.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * A token bucket that limits how many extra attempts a client makes, whether they are retries or hedged copies.
 *
 * <p>A healthy client has a full budget, so it gets past a failed node at once. During a long outage the budget runs dry,
 * and each call then makes one slow attempt at a time. Otherwise every client would have a copy of its request waiting at
 * every node, and the catalog would come back to several times its usual load. Only the client's loop may use it.
 */
final class RetryBudget {
    /** A client that makes few calls earns few tokens, so time also refills the bucket. */
    private static final double TOKENS_PER_NANO = 1.0 / SECONDS.toNanos(1);

    private final double capacity;
    private final double tokensPerAnswer;
    private double tokens;
    private long refilledAtNanos;

    private RetryBudget(double capacity, double tokensPerAnswer, long nowNanos) {
        this.capacity = capacity;
        this.tokensPerAnswer = tokensPerAnswer;
        this.tokens = capacity;
        this.refilledAtNanos = nowNanos;
    }

    /** A client has few reads in flight, and one failover costs each of them two or three tokens. */
    static RetryBudget forReads(long nowNanos) {
        return new RetryBudget(12, 0.2, nowNanos);
    }

    /** A client may have over a thousand writes under way when a leader fails, and each must be sent again. */
    static RetryBudget forWrites(long nowNanos) {
        return new RetryBudget(4096, 0.5, nowNanos);
    }

    void answered() {
        tokens = Math.min(capacity, tokens + tokensPerAnswer);
    }

    boolean tryTake(long nowNanos) {
        tokens = Math.min(capacity, tokens + TOKENS_PER_NANO * (nowNanos - refilledAtNanos));
        refilledAtNanos = nowNanos;
        if (tokens < 1) {
            return false;
        }
        tokens--;
        return true;
    }
}
