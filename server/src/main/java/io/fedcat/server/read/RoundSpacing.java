package io.fedcat.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.server.admission.RecentRate;
import java.util.function.DoubleSupplier;

/**
 * Decides the time between the starts of two quorum rounds, and how many rounds may be in flight. A read waits for half that
 * time, on average, before its round begins.
 *
 * <p>A round costs the same whether it releases one read or a hundred. While cores are idle, frequent rounds shorten the
 * wait; once they are busy, rounds take time from the cuts. Where a round takes long, as between zones, rounds overlap, so
 * that no read waits out the round before its own.
 */
final class RoundSpacing {
    private static final long IDLE_NANOS = 125_000;

    /**
     * For fault tests, which cannot offer that many requests on every machine. It gains nothing elsewhere, and makes a quiet node's
     * cuts wait a millisecond longer. See journal/decisions/what-a-cold-cut-costs.md.
     */
    private static final boolean ALWAYS_CROWDED = Boolean.getBoolean("fedcat.crowded");
    private static final double IDLE_SHARE = 0.4;

    /** The gap doubles with each further tenth of the cores, up to a millisecond. */
    private static final double DOUBLING_SHARE = 0.1;

    private static final int MAX_DOUBLINGS = 3;

    /** The gap on a crowded node: one whose cores are busy, and which gets so many requests that each round serves dozens. */
    static final long CROWDED_NANOS = MILLISECONDS.toNanos(2);

    private static final double CROWDED_SHARE = 0.7;
    private static final int CROWDED_READS_PER_SECOND = 25_000;

    /** Overlapping rounds start this far apart, if that puts between these many rounds in the time of one. */
    private static final long OVERLAP_GAP_NANOS = MILLISECONDS.toNanos(1);

    private static final int MIN_OVERLAP = 4;
    private static final int MAX_OVERLAP = 32;

    /** A round counts for at most this, or twice the usual time, so that an election does not look like a long distance. */
    private static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(10);

    private final DoubleSupplier cpuUtilization;
    private final RecentRate reads = new RecentRate(System.nanoTime());
    private long usualNanos;
    private volatile boolean crowded;

    /** @param cpuUtilization how busy this node's cores are, from 0 to 1 */
    RoundSpacing(DoubleSupplier cpuUtilization) {
        this.cpuUtilization = cpuUtilization;
    }

    void roundBegan(long forReads, long nowNanos) {
        reads.add(forReads, nowNanos);
        crowded = ALWAYS_CROWDED || (cpuUtilization.getAsDouble() > CROWDED_SHARE && reads.perSecond(nowNanos) > CROWDED_READS_PER_SECOND);
    }

    /** Any thread may ask. */
    boolean isCrowded() {
        return crowded;
    }

    void roundTook(long nanos) {
        usualNanos += (Math.min(nanos, Math.max(MAX_SAMPLE_NANOS, 2 * usualNanos)) - usualNanos) / 16;
    }

    /** The gap after a round that has been answered. */
    long afterAnsweredNanos() {
        if (crowded) {
            return CROWDED_NANOS;
        }
        double doublings = (cpuUtilization.getAsDouble() - IDLE_SHARE) / DOUBLING_SHARE;
        return Math.round(IDLE_NANOS * Math.pow(2, Math.min(MAX_DOUBLINGS, Math.max(0, doublings))));
    }

    /** The gap after a round that is still in flight. */
    long overlappingNanos() {
        long overlap = Math.min(MAX_OVERLAP, Math.max(MIN_OVERLAP, usualNanos / OVERLAP_GAP_NANOS));
        return Math.max(2 * afterAnsweredNanos(), usualNanos / overlap);
    }

    /** With more rounds unanswered than this, a voter has probably stopped, and further rounds are mere retries. */
    long maxInFlight() {
        return Math.max(MIN_OVERLAP, 2 * usualNanos / overlappingNanos());
    }
}
