package io.fedcat.harness.bench.run;

import io.fedcat.harness.bench.generator.Message;
import io.fedcat.harness.bench.measure.Window;
import io.fedcat.harness.bench.read.Offer;
import io.fedcat.harness.bench.report.Capacity;
import io.fedcat.harness.bench.report.Summary;
import io.fedcat.harness.bench.schedule.Timeline;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Offers one rate of cuts after another while the writers carry on. Short tries, which last the workload's duration,
 * bracket the capacity. The highest rate that they passed is then held for the whole time that the goal asks for, and
 * lower rates are held if it fails. No rate gets a second chance. The report lists every try.
 */
final class CapacitySearch {
    private static final double CLOSE_ENOUGH = 1.1;
    private static final double MIN_RATE = 100;

    /** A new rate runs untimed for this long, so that a try is not charged with the backlog of the one before. */
    private static final int SETTLING_S = 3;

    /** A rate to offer, and whether it is to be held or only tried briefly. */
    record Try(double cutsPerS, boolean hold) {}

    private final Capacity.Goal goal;
    private final Generators generators;
    private final Timeline timeline;
    private final Results results;
    private final Consumer<String> progress;

    CapacitySearch(
            Capacity.Goal goal, Generators generators, Timeline timeline, Results results, Consumer<String> progress) {
        this.goal = goal;
        this.generators = generators;
        this.timeline = timeline;
        this.results = results;
        this.progress = progress;
    }

    /** Adds each try to {@code steps} once it has ended. */
    void run(List<Capacity.Step> steps) throws IOException, InterruptedException {
        Optional<Try> next = Optional.of(
                new Try(Math.max(MIN_RATE, results.workload().readers().cutsPerS()), false));
        while (next.isPresent()) {
            steps.add(offer(next.get(), steps.isEmpty()));
            // By then the last second's usage has been read, and the lags of its slowest writers are in.
            timeline.sleepUntil(timeline.now() + Timeline.seconds(1.3));
            List<Capacity.Verdict> verdicts = Capacity.of(goal, steps, results).steps();
            progress.accept(Summary.step(verdicts.get(verdicts.size() - 1)));
            next = next(verdicts);
        }
    }

    /** Chooses the try that follows these, or none if the search is over. */
    static Optional<Try> next(List<Capacity.Verdict> verdicts) {
        double failed = Capacity.lowestFailed(verdicts);
        double held = Capacity.highestPassed(verdicts, Capacity.Verdict::hold);
        if (failed <= held * CLOSE_ENOUGH + 1) {
            return Optional.empty();
        }
        long failedHolds = verdicts.stream()
                .filter(verdict -> verdict.hold() && !verdict.passed())
                .count();
        boolean bracketedByHolds = verdicts.get(0).hold();
        Try next;
        if (bracketedByHolds || verdicts.stream().noneMatch(Capacity.Verdict::hold)) {
            double passed = Capacity.highestPassed(verdicts, verdict -> true);
            next = failed <= passed * CLOSE_ENOUGH + 1
                    ? new Try(passed, true)
                    : new Try(between(passed, failed), false);
        } else if (held > 0) {
            next = new Try(between(held, failed), true);
        } else {
            // Short tries overestimate by a little as a rule. Each step down is twice the last, in case it is by a lot.
            next = new Try(Math.round(failed / Math.pow(CLOSE_ENOUGH, Math.pow(2, failedHolds - 1.0))), true);
        }
        return Optional.of(next).filter(chosen -> chosen.cutsPerS >= MIN_RATE);
    }

    private static double between(double passed, double failed) {
        return Math.round(
                passed == 0 ? failed / 2 : Double.isInfinite(failed) ? passed * 2 : Math.sqrt(passed * failed));
    }

    private Capacity.Step offer(Try attempt, boolean afterWarmUp) throws IOException, InterruptedException {
        long start = afterWarmUp ? timeline.start() : timeline.now() + Timeline.millis(100);
        int firstTimed = afterWarmUp ? 0 : (int) Math.round((double) start / Timeline.SECOND) + SETTLING_S;
        double seconds = attempt.hold
                ? goal.holdS()
                : Math.max(1, Math.ceil(results.workload().durationS()));
        Window window = new Window(firstTimed, firstTimed + seconds);
        generators.order(new Message.Send(new Offer(attempt.cutsPerS, start, Timeline.seconds(window.end()))));
        return new Capacity.Step(attempt.cutsPerS, window);
    }
}
