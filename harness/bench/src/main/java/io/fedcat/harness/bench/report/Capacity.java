package io.fedcat.harness.bench.report;

import io.fedcat.harness.bench.measure.Window;
import io.fedcat.harness.bench.run.Results;
import io.fedcat.harness.bench.workload.Group;
import io.fedcat.harness.bench.workload.Workload;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * The result of a search for the highest rate of cuts.
 *
 * @param mostP99Ms the wait that a rate had to stay within
 * @param cutsPerS the highest rate that passed, or 0
 * @param limitedByGenerator whether the next rate up was sent late or filled the readers' threads, so that the system may be able to do more
 */
public record Capacity(double mostP99Ms, double cutsPerS, boolean limitedByGenerator, List<Verdict> steps) {
    public static final double MOST_P99_MS = 10;

    /** A step is void if it was sent late by more than this part of the wait that is allowed. */
    private static final double MOST_LATE = 0.1;

    /** Writers with a shorter period than this merge their work, and still count as keeping up. */
    private static final double LEAST_LAG_LIMIT_MS = 100;

    /** A rate that was offered, and the seconds in which it was timed. */
    public record Step(double cutsPerS, double mostP99Ms, Window window) {}

    public record Verdict(
            double cutsPerS,
            Window window,
            double p99Ms,
            boolean writersKeptUp,
            double generatorLateP99Ms,
            boolean sentLate,
            boolean readersWereFull,
            boolean passed) {
        public static Verdict of(Step step, Results results) {
            Figures figures = Figures.of(results, step.window);
            double p99Ms = figures.cuts().p99Ms();
            boolean keptUp = keptUp(figures, results.workload());
            boolean sentLate = figures.generatorLateP99Ms() > MOST_LATE * step.mostP99Ms;
            return new Verdict(
                    step.cutsPerS,
                    step.window,
                    p99Ms,
                    keptUp,
                    figures.generatorLateP99Ms(),
                    sentLate,
                    figures.readersWereFull(),
                    p99Ms <= step.mostP99Ms && keptUp && !sentLate);
        }
    }

    /** Judges every step again, now that the lags of the writers that were slowest to finish are in. */
    static Capacity of(List<Step> steps, Results results) {
        List<Verdict> verdicts =
                steps.stream().map(step -> Verdict.of(step, results)).toList();
        double highest = verdicts.stream()
                .filter(Verdict::passed)
                .mapToDouble(Verdict::cutsPerS)
                .max()
                .orElse(0);
        boolean limited = verdicts.stream()
                .filter(verdict -> verdict.cutsPerS > highest)
                .min(Comparator.comparingDouble(Verdict::cutsPerS))
                .map(verdict -> verdict.sentLate || verdict.readersWereFull)
                .orElse(false);
        return new Capacity(steps.get(0).mostP99Ms, highest, limited, verdicts);
    }

    /** The seconds of the highest rate that passed, or of the last that was tried. */
    Window window() {
        return steps.stream()
                .filter(step -> step.passed() && step.cutsPerS == cutsPerS)
                .findFirst()
                .orElse(steps.get(steps.size() - 1))
                .window;
    }

    /** Writers keep up if, at p99, their work is done before the next falls due. */
    private static boolean keptUp(Figures figures, Workload workload) {
        return figures.publishLagP99Ms()
                        <= shortestPeriod(workload, group -> group.publishers().everyMs())
                && figures.handoffLagP99Ms()
                        <= shortestPeriod(
                                workload,
                                group -> group.movers().perTable() == 0
                                        ? 0
                                        : 1000 * group.movers().everyS());
    }

    private static double shortestPeriod(Workload workload, ToDoubleFunction<Group> periodMs) {
        return Math.max(
                LEAST_LAG_LIMIT_MS,
                workload.tables().stream()
                        .mapToDouble(periodMs)
                        .filter(ms -> ms > 0)
                        .min()
                        .orElse(0));
    }
}
