package io.fedcat.harness.queries;

import io.fedcat.model.codec.Omittable;
import org.jspecify.annotations.Nullable;

/** A rate, a cost or another single number. */
public record Amount(
        String name, double value, String unit, @Omittable Figure.@Nullable Target target) {
    public Amount atLeast(double limit) {
        return new Amount(name, value, unit, new Figure.Target("at least " + Figure.format(limit), value >= limit));
    }

    public Amount atMost(double limit) {
        return new Amount(name, value, unit, new Figure.Target("at most " + Figure.format(limit), value <= limit));
    }
}
