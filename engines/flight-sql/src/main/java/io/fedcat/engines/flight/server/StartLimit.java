package io.fedcat.engines.flight.server;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Paces the runners that each principal has started. A start takes seconds of several cores, the spare, and perhaps another's idle runner. A
 * principal can ask for any number, with new credentials or with queries that crash. {@link Runners} guards its state.
 */
final class StartLimit {
    private static final Duration PACE = Duration.ofSeconds(10);
    private static final int LEAST_AT_ONCE = 4;

    private final long paceNanos;
    private final long slackNanos;
    /** By when each would have had its starts at that pace. Those of the past are left out. */
    private final Map<String, Long> paidUntil = new HashMap<>();

    private StartLimit(Duration pace, int atOnce) {
        this.paceNanos = pace.toNanos();
        this.slackNanos = paceNanos * (atOnce - 1);
    }

    static StartLimit forPrincipals(int slots) {
        return new StartLimit(PACE, Math.max(LEAST_AT_ONCE, slots));
    }

    /** Without security all callers are one principal, who may have everything. */
    static StartLimit none() {
        return new StartLimit(Duration.ZERO, 1);
    }

    boolean allows(String principal) {
        long now = System.nanoTime();
        return paidUntil.getOrDefault(principal, now) - now <= slackNanos;
    }

    void count(String principal) {
        long now = System.nanoTime();
        paidUntil.values().removeIf(until -> until - now < 0);
        paidUntil.put(principal, paidUntil.getOrDefault(principal, now) + paceNanos);
    }
}
