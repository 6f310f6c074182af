package io.fedcat.server.admission;

import static java.util.concurrent.TimeUnit.SECONDS;

/** How often something has happened in the last few seconds, as an exponentially weighted average. It is thread-safe. */
public final class RecentRate {
    private static final double MEMORY_SECONDS = 4;
    private static final double MEMORY_NANOS = MEMORY_SECONDS * SECONDS.toNanos(1);

    private double perSecond;
    private long asOfNanos;

    public RecentRate(long nowNanos) {
        asOfNanos = nowNanos;
    }

    public synchronized void add(long events, long atNanos) {
        perSecond = perSecond(atNanos) + events / MEMORY_SECONDS;
        asOfNanos = atNanos;
    }

    public synchronized double perSecond(long atNanos) {
        return perSecond * Math.exp((asOfNanos - atNanos) / MEMORY_NANOS);
    }
}
