package io.fedcat.harness.bench.report;

import io.fedcat.harness.bench.measure.Window;
import io.fedcat.harness.bench.run.Results;
import io.fedcat.harness.bench.workload.Group;
import io.fedcat.harness.bench.workload.Workload;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * The result of a search for the highest rate of cuts.
 *
 * @param mostP99Ms the wait that a rate had to stay within
 * @param holdS how long it had to do so
 * @param cutsPerS the highest rate that held for that long and is below every rate that failed a try, or 0
 * @param limitedByGenerator whether the next rate up was sent late or filled the readers' threads, so that the system may be able to do more
 */
public record Capacity(double mostP99Ms, int holdS, double cutsPerS, boolean limitedByGenerator, List<Verdict> steps) {
    public static final double MAX_P99_MS = 10;
    public static final int HOLD_S = 60;

    /** A step is void if it was sent late by more than this part of the wait that is allowed. */
    private static final double MAX_LATE = 0.1;

    /** Writers with a shorter period than this merge their work, and still count as keeping up. */
    private static final double MIN_LAG_LIMIT_MS = 100;

    /** What a rate must do to count as the capacity: keep its p99 within a limit, for so many seconds. */
    public record Goal(double maxP99Ms, int holdS) {}

    /** A rate that was offered, and the seconds in which it was timed. */
    public record Step(double cutsPerS, Window window) {}

    /** @param hold whether the try was long enough for its rate to be reported */
    public record Verdict(
            double cutsPerS,
            Window window,
            boolean hold,
            double p99Ms,
            boolean writersKeptUp,
            double generatorLateP99Ms,
            boolean sentLate,
            boolean readersWereFull,
            boolean passed) {
        static Verdict of(Goal goal, Step step, Results results) {
            Figures figures = Figures.of(results, step.window);
            double p99Ms = figures.cuts().p99Ms();
            boolean keptUp = keptUp(figures, results.workload());
            boolean sentLate = figures.generatorLateP99Ms() > MAX_LATE * goal.maxP99Ms;
            return new Verdict(
                    step.cutsPerS,
                    step.window,
                    step.window.end() - step.window.first() >= goal.holdS,
                    p99Ms,
                    keptUp,
                    figures.generatorLateP99Ms(),
                    sentLate,
                    figures.readersWereFull(),
                    p99Ms <= goal.maxP99Ms && keptUp && !sentLate);
        }
    }

    /** Judges the steps by all that is known now. A verdict can change once the slowest writers have finished. */
    public static Capacity of(Goal goal, List<Step> steps, Results results) {
        List<Verdict> verdicts =
                steps.stream().map(step -> Verdict.of(goal, step, results)).toList();
        double failed = lowestFailed(verdicts);
        boolean limited = verdicts.stream()
                .anyMatch(verdict ->
                        verdict.cutsPerS == failed && !verdict.passed && (verdict.sentLate || verdict.readersWereFull));
        return new Capacity(goal.maxP99Ms, goal.holdS, highestPassed(verdicts, Verdict::hold), limited, verdicts);
    }

    /** The lowest rate that failed any try, or infinity. */
    public static double lowestFailed(List<Verdict> verdicts) {
        return verdicts.stream()
                .filter(verdict -> !verdict.passed)
                .mapToDouble(Verdict::cutsPerS)
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** The highest rate of the chosen tries that is below every failure, or 0. */
    public static double highestPassed(List<Verdict> verdicts, Predicate<Verdict> chosen) {
        double failed = lowestFailed(verdicts);
        return verdicts.stream()
                .filter(chosen)
                .mapToDouble(Verdict::cutsPerS)
                .filter(rate -> rate < failed)
                .max()
                .orElse(0);
    }

    /** The seconds in which the capacity was held, or else those of the last try. */
    Window window() {
        return steps.stream()
                .filter(step -> step.hold && step.cutsPerS == cutsPerS)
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
                MIN_LAG_LIMIT_MS,
                workload.tables().stream()
                        .mapToDouble(periodMs)
                        .filter(ms -> ms > 0)
                        .min()
                        .orElse(0));
    }
}
