package io.fedcat.harness.bench.run;

import io.fedcat.harness.bench.generator.Message;
import io.fedcat.harness.bench.measure.Window;
import io.fedcat.harness.bench.read.Offer;
import io.fedcat.harness.bench.report.Capacity;
import io.fedcat.harness.bench.report.Summary;
import io.fedcat.harness.bench.schedule.Timeline;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Offers one rate of cuts after another while the writers carry on: doubling or halving until one passes and another
 * fails, then closing in. Each try lasts the workload's duration. A rate fails only if it fails twice, or one
 * hiccup would end the search far too low. The report lists every try.
 */
final class CapacitySearch {
    private static final double CLOSE_ENOUGH = 1.1;
    private static final int TRIES = 2;
    private static final double LEAST_RATE = 100;

    /** A new rate runs untimed for this long. */
    private static final int SETTLING_S = 1;

    private final double mostP99Ms;
    private final Generators generators;
    private final Timeline timeline;
    private final Results results;
    private final Consumer<String> progress;
    private final List<Capacity.Step> steps = new ArrayList<>();

    CapacitySearch(
            double mostP99Ms, Generators generators, Timeline timeline, Results results, Consumer<String> progress) {
        this.mostP99Ms = mostP99Ms;
        this.generators = generators;
        this.timeline = timeline;
        this.results = results;
        this.progress = progress;
    }

    List<Capacity.Step> run() throws IOException, InterruptedException {
        double rate = Math.max(LEAST_RATE, results.workload().readers().cutsPerS());
        double passed = 0;
        double failed = Double.POSITIVE_INFINITY;
        while (failed > passed * CLOSE_ENOUGH && rate >= LEAST_RATE) {
            if (passes(rate)) {
                passed = rate;
            } else {
                failed = rate;
            }
            rate = Math.round(
                    passed == 0 ? rate / 2 : Double.isInfinite(failed) ? rate * 2 : Math.sqrt(passed * failed));
        }
        // The last second's usage is read at its end.
        timeline.sleepUntil(timeline.now() + Timeline.seconds(0.3));
        return steps;
    }

    private boolean passes(double rate) throws IOException, InterruptedException {
        for (int i = 0; i < TRIES; i++) {
            Capacity.Step step = steps.isEmpty() ? offer(rate, timeline.start(), 0) : offerSoon(rate);
            steps.add(step);
            Capacity.Verdict verdict = Capacity.Verdict.of(step, results);
            progress.accept(Summary.step(verdict));
            if (verdict.passed()) {
                return true;
            }
        }
        return false;
    }

    private Capacity.Step offerSoon(double rate) throws IOException, InterruptedException {
        long start = timeline.now() + Timeline.millis(100);
        return offer(rate, start, (int) Math.round((double) start / Timeline.SECOND) + SETTLING_S);
    }

    private Capacity.Step offer(double rate, long start, int firstTimed) throws IOException, InterruptedException {
        Window window = new Window(
                firstTimed,
                firstTimed + Math.max(1, Math.ceil(results.workload().durationS())));
        generators.order(new Message.Send(new Offer(rate, start, Timeline.seconds(window.end()))));
        return new Capacity.Step(rate, mostP99Ms, window);
    }
}
