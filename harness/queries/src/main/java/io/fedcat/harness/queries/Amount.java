package io.fedcat.harness.queries;

import io.fedcat.model.codec.Omittable;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A rate, a cost or another single number. */
public record Amount(
        String name, double value, String unit, @Omittable Figure.@Nullable Target target) {
    public Amount(String name, double value, String unit) {
        this(name, value, unit, null);
    }

    /** A fraction of a cent or of a core keeps its digits. */
    static String format(double value) {
        return value != 0 && Math.abs(value) < 1 ? String.format(Locale.ROOT, "%.3g", value) : Figure.format(value);
    }

    public Amount atLeast(double limit) {
        return new Amount(name, value, unit, new Figure.Target("at least " + format(limit), value >= limit));
    }

    public Amount atMost(double limit) {
        return new Amount(name, value, unit, new Figure.Target("at most " + format(limit), value <= limit));
    }
}
