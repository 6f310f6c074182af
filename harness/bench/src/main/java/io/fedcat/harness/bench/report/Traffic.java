package io.fedcat.harness.bench.report;

import io.fedcat.harness.bench.measure.Measurements;
import io.fedcat.harness.bench.measure.Series;
import io.fedcat.harness.bench.measure.Window;
import org.jspecify.annotations.Nullable;

/**
 * The requests that clients put on the wire, including retries and hedged copies, and how many were answered with
 * {@code overloaded}. There are fewer requests than cuts where a client merges overlapping cuts of one table.
 */
public record Traffic(double cutRequestsPerS, double writeRequestsPerS, long overloadedCuts, long overloadedWrites) {
    /** Null for a system whose clients do not count their requests. */
    static @Nullable Traffic of(Measurements all, Window window) {
        if (all.series(Series.Measure.TRAFFIC).isEmpty()) {
            return null;
        }
        return new Traffic(
                window.perSecond(all.sum(Series.CUT_REQUESTS, window).count()),
                window.perSecond(all.sum(Series.WRITE_REQUESTS, window).count()),
                all.sum(Series.OVERLOADED_CUTS, window).count(),
                all.sum(Series.OVERLOADED_WRITES, window).count());
    }
}
