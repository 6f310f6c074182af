package io.fedcat.server.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.model.cluster.Member;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Slows the leader while a voter has stored far more than it has applied. Nothing else waits for such a voter, so it could fall behind
 * without limit, and all commits would wait for it once another voter was lost.
 */
public final class Backlogs {
    private static final long FEW_ENTRIES = 64;
    private static final long HARMLESS_NANOS = MILLISECONDS.toNanos(500);

    /** The leader adds two entries for every three that the voter applies. */
    private static final double GAP_IN_APPLIES = 1.5;

    /** However slow a voter is, it delays a write by no more than this, and leaves room for 25,000 a second. */
    private static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(10);

    /** Nobody waits for a voter that has been silent for longer. */
    private static final long BELIEVED_NANOS = MILLISECONDS.toNanos(500);

    /** How much the earlier reports weigh beside a new one, so that one pause of the collector slows nobody. */
    private static final double FADING = 0.8;

    /** @param entries how many it has lately applied in so many nanos */
    private record Report(long atNanos, long appliedIndex, long backlog, double entries, double nanos) {
        long gapNanos() {
            double each = nanos / Math.max(1, entries);
            return backlog <= FEW_ENTRIES || backlog * each <= HARMLESS_NANOS
                    ? 0
                    : Math.min(LONGEST_GAP_NANOS, (long) (GAP_IN_APPLIES * each));
        }
    }

    private final LongSupplier own;
    private final Map<Member, Report> reports = new ConcurrentHashMap<>();

    /** @param own how many entries this node has stored and not applied */
    public Backlogs(LongSupplier own) {
        this.own = own;
    }

    long own() {
        return Math.max(0, own.getAsLong());
    }

    void heard(Member voter, long appliedIndex, long backlog, long nowNanos) {
        reports.values().removeIf(report -> nowNanos - report.atNanos > BELIEVED_NANOS);
        Report last = reports.getOrDefault(voter, new Report(nowNanos, appliedIndex, 0, 0, 0));
        reports.put(
                voter,
                new Report(
                        nowNanos,
                        appliedIndex,
                        backlog,
                        FADING * last.entries + Math.max(0, appliedIndex - last.appliedIndex),
                        FADING * last.nanos + (nowNanos - last.atNanos)));
    }

    /** The time that the leader should leave between two entries. Any thread may ask. */
    public long gapNanos(long nowNanos) {
        long longest = 0;
        for (Report report : reports.values()) {
            longest = nowNanos - report.atNanos > BELIEVED_NANOS ? longest : Math.max(longest, report.gapNanos());
        }
        return longest;
    }
}
