package io.fedcat.harness.bench.workload;

import io.fedcat.model.error.ErrorCode;

/** The ranges that a workload's numbers must lie in. */
final class Range {
    private Range() {}

    static void between(String key, double value, double least, double most) {
        require(value >= least && value <= most, "%s from %s to %s; found %s".formatted(key, least, most, value));
    }

    static void fraction(String key, double value) {
        between(key, value, 0, 1);
    }

    static void notNegative(String key, double value) {
        require(value >= 0 && Double.isFinite(value), "%s to be 0 or more; found %s".formatted(key, value));
    }

    static void require(boolean holds, String expectation) {
        if (!holds) {
            throw ErrorCode.MALFORMED.exception("expected %s", expectation);
        }
    }
}
