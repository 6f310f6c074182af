package io.fedcat.harness.bench.measure;

import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;

/** A sum of cells. A failure is an infinite time, so it raises the percentiles instead of dropping out of them. */
public final class Times {
    /** Figures are at most 1% too high, and never too low. */
    static final int DIGITS = 2;

    private static final long INFINITE_MICROS = 1L << 40;

    private final Histogram micros = new Histogram(DIGITS);

    static long micros(long nanos) {
        return Math.max(0, Math.min(INFINITE_MICROS, (nanos + 999) / 1000));
    }

    void add(AbstractHistogram more) {
        micros.add(more);
    }

    /** Counts as failed whatever is missing from {@code expected}. */
    public Times fillTo(long expected) {
        if (expected > count()) {
            micros.recordValueWithCount(INFINITE_MICROS, expected - count());
        }
        return this;
    }

    public Times without(Times part) {
        micros.subtract(part.micros);
        return this;
    }

    public long count() {
        return micros.getTotalCount();
    }

    public long failed() {
        return micros.getMaxValue() < INFINITE_MICROS ? 0 : micros.getCountAtValue(INFINITE_MICROS);
    }

    /** In milliseconds; 0 if there are no times. */
    public double percentile(double percent) {
        long value = micros.getValueAtPercentile(percent);
        return value >= INFINITE_MICROS ? Double.POSITIVE_INFINITY : value / 1000.0;
    }

    /** Likewise, of those that did not fail. */
    public double percentileOfFinite(double percent) {
        long finite = count() - failed();
        // Half a count less, so that rounding cannot reach the first that failed.
        return finite == 0 ? 0 : percentile(percent * (finite - 0.5) / count());
    }
}
