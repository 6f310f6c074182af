package io.fedcat.harness.queries;

import io.fedcat.model.codec.Omittable;
import java.time.Duration;
import java.util.Collection;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How long one kind of work took. */
public record Figure(
        String name,
        int samples,
        double medianMs,
        double p95Ms,
        double p99Ms,
        double maxMs,
        @Omittable @Nullable Target target) {
    public record Target(String description, boolean met) {}

    /** @param times at least one */
    public static Figure of(String name, Collection<Duration> times) {
        double[] ms = times.stream()
                .mapToDouble(time -> time.toNanos() / 1e6)
                .sorted()
                .toArray();
        return new Figure(
                name, ms.length, quantile(ms, 0.5), quantile(ms, 0.95), quantile(ms, 0.99), quantile(ms, 1), null);
    }

    public Figure withTarget(String description, boolean met) {
        return new Figure(name, samples, medianMs, p95Ms, p99Ms, maxMs, new Target(description, met));
    }

    public Figure withP99Target(Duration limit) {
        return withTarget("p99 of " + limit.toMillis(), p99Ms <= limit.toMillis());
    }

    public static String format(double ms) {
        return String.format(Locale.ROOT, "%.1f", ms);
    }

    private static double quantile(double[] sorted, double share) {
        return sorted[(int) Math.ceil(share * sorted.length) - 1];
    }
}
