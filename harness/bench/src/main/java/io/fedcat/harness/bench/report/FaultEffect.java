package io.fedcat.harness.bench.report;

import io.fedcat.harness.bench.measure.Measurements;
import io.fedcat.harness.bench.measure.Series;
import io.fedcat.harness.bench.measure.Times;
import io.fedcat.harness.bench.measure.Window;
import io.fedcat.harness.bench.run.Results;
import io.fedcat.harness.bench.schedule.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a fault did to the hottest table, from its beginning until the next fault or the end of the run.
 *
 * @param nodes those that it was dealt to, counted from 1
 * @param cutGapMs the longest time in which no client obtained a cut of the table
 * @param commitGapMs the longest time in which no commit to it was saved. It includes the usual time between commits.
 * @param recoveryMs until the end of the last second with a p99 above 10 ms; infinite if that is the last second of all
 */
public record FaultEffect(
        String fault,
        double atS,
        double untilS,
        List<Integer> nodes,
        int cutGapMs,
        int commitGapMs,
        double longestCutWaitMs,
        long failedCuts,
        double recoveryMs,
        double otherTablesP99Ms) {
    private static final long MILLI = Timeline.millis(1);

    static List<FaultEffect> allOf(Results results) {
        List<FaultEffect> effects = new ArrayList<>();
        long end = Timeline.seconds(results.workload().durationS());
        for (Results.Dealt dealt : results.faults()) {
            // A fault that begins while this one lasts is part of the same trouble.
            long next = results.faults().stream()
                    .mapToLong(Results.Dealt::start)
                    .filter(start -> start > dealt.end())
                    .min()
                    .orElse(end);
            effects.add(of(results, dealt, next, end));
        }
        return effects;
    }

    private static FaultEffect of(Results results, Results.Dealt dealt, long next, long end) {
        Measurements all = results.measurements();
        int first = (int) (dealt.start() / Timeline.SECOND);
        double last = next == end ? (double) end / Timeline.SECOND : Math.floorDiv(next, Timeline.SECOND);
        Window window = new Window(first, Math.max(first + 1, last));
        Times waits = all.sum(Series.WATCHED, window);
        int calmFrom = IntStream.range(first, window.secondAfter())
                .filter(second ->
                        all.sum(Series.WATCHED, Window.ofSecond(second)).percentile(99) > Capacity.MAX_P99_MS)
                .map(second -> second + 1)
                .max()
                .orElse(first);
        int fromMs = (int) (dealt.start() / MILLI);
        int toMs = (int) (next / MILLI);
        return new FaultEffect(
                dealt.fault().label(),
                fromMs / 1000.0,
                Math.floorDiv(Math.min(dealt.end(), end), MILLI) / 1000.0,
                dealt.nodes().stream().map(node -> node + 1).toList(),
                results.watchedCuts().longestGapMs(fromMs, toMs, (int) (end / MILLI)),
                results.watchedCommitsAt(dealt.fault().atS()).longestGapMs(fromMs, toMs, (int) (end / MILLI)),
                waits.percentile(100),
                waits.failed(),
                calmFrom == window.secondAfter() ? Double.POSITIVE_INFINITY : Math.max(0, 1000 * calmFrom - fromMs),
                all.cuts(window).without(waits).percentile(99));
    }
}
