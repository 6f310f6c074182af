package io.fedcat.harness.bench.report;

import io.fedcat.harness.bench.measure.Times;

/**
 * How long callers waited when some were refused.
 *
 * @param refused cuts that failed as {@code overloaded}, with a retry hint
 */
public record Shedding(
        long refused, double refusedP50Ms, double refusedP99Ms, double obtainedP50Ms, double obtainedP99Ms) {
    static Shedding of(Times cuts, Times refused) {
        return new Shedding(
                refused.count(),
                refused.percentile(50),
                refused.percentile(99),
                cuts.percentileOfFinite(50),
                cuts.percentileOfFinite(99));
    }
}
