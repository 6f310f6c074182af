package io.fedcat.harness.bench.report;

import io.fedcat.harness.bench.measure.Measurements;
import io.fedcat.harness.bench.measure.Series;
import io.fedcat.harness.bench.measure.Times;
import io.fedcat.harness.bench.measure.Window;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Some commits, by when each was first sent.
 *
 * @param perS of those that were saved
 * @param refused attempts, of which one commit may have several
 * @param p99Ms from the first attempt, across refusals and resends, until the commit was saved or given up. Every
 *     correction of a batch has its own wait here, although the batch is one commit.
 * @param maxMs the longest of those waits; infinite if a commit never got an outcome
 */
public record Commits(long saved, long refused, double perS, double p99Ms, double maxMs, List<Kind> byKind) {
    /** @param outcome {@code saved}, or the code of a refusal */
    public record Kind(String kind, String outcome, long count, double perS, double p99Ms, double maxMs) {}

    static Commits of(Measurements measurements, Series.Measure measure, Window window) {
        List<Series> all = measurements.series(measure);
        List<Kind> kinds = new ArrayList<>();
        for (Series series : all) {
            Times times = measurements.sum(series, window);
            if (times.count() > 0) {
                kinds.add(new Kind(
                        series.kind(),
                        series.part(),
                        times.count(),
                        window.perSecond(times.count()),
                        times.percentile(99),
                        times.percentile(100)));
            }
        }
        kinds.sort(Comparator.comparing(Kind::kind).thenComparing(Kind::outcome));
        Stream<Series> otherWaits = measure == Series.Measure.COMMIT
                ? Stream.of(Series.unsaved(measure), Series.CORRECTED_IN_BATCH)
                : Stream.of(Series.unsaved(measure));
        Times waits = measurements.sum(
                Stream.concat(all.stream().filter(series -> series.part().equals(Series.SAVED)), otherWaits)
                        .toList(),
                window);
        long saved = kinds.stream()
                .filter(kind -> kind.outcome.equals(Series.SAVED))
                .mapToLong(Kind::count)
                .sum();
        return new Commits(
                saved,
                kinds.stream().mapToLong(Kind::count).sum() - saved,
                window.perSecond(saved),
                waits.percentile(99),
                waits.percentile(100),
                kinds);
    }

    /** The hand-offs that were saved, if any were. */
    Optional<Kind> handOffs() {
        return byKind.stream()
                .filter(kind -> kind.kind.equals("hand_off") && kind.outcome.equals(Series.SAVED))
                .findFirst();
    }
}
