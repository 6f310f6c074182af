package io.fedcat.workers.inspect;

import java.time.Duration;

/** Gives counting a fiftieth of the time. It saves that up, so that one slow count, such as a process's first, puts off no other. */
final class CountBudget {
    private static final int TIME_PER_COUNTING = 50;
    private static final Duration MOST_SAVED = Duration.ofSeconds(20);

    /** When the counts so far will have been paid for. */
    private long paidAtNanos;

    CountBudget(long nowNanos) {
        paidAtNanos = nowNanos;
    }

    boolean allowsCount(long nowNanos) {
        return paidAtNanos - nowNanos <= TIME_PER_COUNTING * MOST_SAVED.toNanos();
    }

    void spend(long beganNanos, long endedNanos) {
        paidAtNanos =
                beganNanos + Math.max(0, paidAtNanos - beganNanos) + TIME_PER_COUNTING * (endedNanos - beganNanos);
    }
}
