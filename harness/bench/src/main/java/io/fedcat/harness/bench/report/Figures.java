package io.fedcat.harness.bench.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fedcat.harness.bench.measure.Measurements;
import io.fedcat.harness.bench.measure.Series;
import io.fedcat.harness.bench.measure.Times;
import io.fedcat.harness.bench.measure.Usage;
import io.fedcat.harness.bench.measure.UsageLog;
import io.fedcat.harness.bench.measure.Window;
import io.fedcat.harness.bench.run.Results;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All that is measured, for one stretch of a run.
 *
 * @param background the folder's commits, seals, top-ups of row stores, and requests for claims
 * @param readersBusy how much of its time a thread of readers was busy, from 0 to 1: the median over threads and seconds
 * @param elections by how much the highest term of any node rose; absent if no node reported a term
 * @param events counts of such things as movers' crashes and corrections that came too late
 */
public record Figures(
        int fromS,
        double toS,
        Waits cuts,
        Shedding shedding,
        Map<String, Waits> cutsByKind,
        List<Waits> cutsByGroup,
        Commits commits,
        Commits background,
        double publishLagP99Ms,
        List<Double> publishLagP99MsByGroup,
        double handoffLagP99Ms,
        double generatorLateP99Ms,
        double readersBusy,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Traffic traffic,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long elections,
        Map<String, Long> events,
        List<Load> nodes,
        List<Load> generators) {
    private static final double MAX_LATE_MS = 1;
    private static final double FULL = 0.9;
    private static final List<String> KINDS = List.of("warm", "cold", "one_shot");
    static final String THIN = "thin";

    /** A process's mean use of cores, its greatest memory and disk, and what it sent and turned away if it says. */
    public record Load(double cores, long residentBytes, long diskBytes, long sentBytes, long turnedAway) {
        static Load of(UsageLog log, Window window) {
            Usage usage = log.within(window);
            double cores = usage.cpuSeconds() / Math.max(1, window.secondAfter() - window.first());
            return new Load(
                    Math.round(100 * cores) / 100.0,
                    usage.residentBytes(),
                    usage.diskBytes(),
                    usage.sentBytes(),
                    usage.turnedAway());
        }
    }

    public static Figures of(Results results, Window window) {
        Measurements all = results.measurements();
        List<Series> cuts = all.series(Series.Measure.CUT);
        Function<Predicate<Series>, Waits> waits =
                which -> Waits.of(all.sum(cuts.stream().filter(which).toList(), window), window);
        Map<String, Waits> byKind = new LinkedHashMap<>();
        KINDS.forEach(
                kind -> byKind.put(kind, waits.apply(series -> series.kind().equals(kind))));
        if (cuts.stream().anyMatch(series -> series.kind().equals(THIN))) {
            byKind.put(THIN, waits.apply(series -> series.kind().equals(THIN)));
        }
        Map<String, Long> events = new TreeMap<>();
        all.series(Series.Measure.EVENT)
                .forEach(series ->
                        events.put(series.kind(), all.sum(series, window).count()));
        Times offered = all.cuts(window);
        return new Figures(
                window.first(),
                window.end(),
                Waits.of(offered, window),
                Shedding.of(offered, all.sum(Series.REFUSED, window)),
                byKind,
                IntStream.range(0, results.workload().tables().size())
                        .mapToObj(Integer::toString)
                        .map(group -> waits.apply(series -> series.part().equals(group)))
                        .toList(),
                Commits.of(all, Series.Measure.COMMIT, window),
                Commits.of(all, Series.Measure.BACKGROUND, window),
                all.sum(all.series(Series.Measure.PUBLISH_LAG), window).percentile(99),
                IntStream.range(0, results.workload().tables().size())
                        .mapToObj(group ->
                                all.sum(Series.publishLag(group), window).percentile(99))
                        .toList(),
                all.sum(Series.HANDOFF_LAG, window).percentile(99),
                all.sum(Series.LATE, window).percentile(99),
                Math.min(100, Math.round(all.sum(Series.READERS_CPU, window).percentile(50) / 10)) / 100.0,
                Traffic.of(all, window),
                electionsIn(results.nodes(), window),
                events,
                results.nodes().stream().map(log -> Load.of(log, window)).toList(),
                results.generators().stream().map(log -> Load.of(log, window)).toList());
    }

    private static @Nullable Long electionsIn(List<UsageLog> nodes, Window window) {
        IntToLongFunction termAt = second ->
                nodes.stream().mapToLong(node -> node.termAt(second)).max().orElse(0);
        long last = termAt.applyAsLong(window.secondAfter());
        if (last == 0) {
            return null;
        }
        long first = IntStream.rangeClosed(window.first(), window.secondAfter())
                .mapToLong(termAt)
                .filter(term -> term > 0)
                .findFirst()
                .orElse(last);
        return Math.max(0, last - first);
    }

    /** Whether the generator was too late for the figures to be those of the intended load. */
    boolean sentLate() {
        return generatorLateP99Ms > MAX_LATE_MS;
    }

    /** Whether replies queued in the generator, so that the waits are limits from above. */
    boolean readersWereFull() {
        return readersBusy >= FULL;
    }

    static double cores(List<Load> processes) {
        return processes.stream().mapToDouble(Load::cores).sum();
    }
}
