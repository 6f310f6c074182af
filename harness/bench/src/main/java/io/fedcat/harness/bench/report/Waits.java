package io.fedcat.harness.bench.report;

import io.fedcat.harness.bench.measure.Times;
import io.fedcat.harness.bench.measure.Window;

/** Some cuts. One that failed is an infinite wait. */
public record Waits(
        long offered,
        long obtained,
        long failed,
        double perS,
        double p50Ms,
        double p99Ms,
        double p999Ms,
        double maxMs) {
    static Waits of(Times times, Window window) {
        long obtained = times.count() - times.failed();
        return new Waits(
                times.count(),
                obtained,
                times.failed(),
                window.perSecond(obtained),
                times.percentile(50),
                times.percentile(99),
                times.percentile(99.9),
                times.percentile(100));
    }
}
