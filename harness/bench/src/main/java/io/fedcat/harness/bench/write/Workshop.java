package io.fedcat.harness.bench.write;

import io.fedcat.harness.bench.check.Checker;
import io.fedcat.harness.bench.measure.Meter;
import io.fedcat.harness.bench.measure.Watch;
import io.fedcat.harness.bench.schedule.Draws;
import io.fedcat.harness.bench.subject.Session;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/**
 * What all of one generator's writers share.
 *
 * @param troubles told of what fails the run but lets it reach its report
 * @param alarm told of a bug in the generator, which ends the run
 */
public record Workshop(
        Draws draws,
        Meter meter,
        Checker checker,
        Watch watch,
        ScheduledExecutorService timer,
        Consumer<String> troubles,
        Consumer<Throwable> alarm) {
    /** Runs a step on a client's thread. */
    void execute(Session session, Runnable step) {
        session.thread().execute(() -> {
            try {
                step.run();
            } catch (RuntimeException e) {
                alarm.accept(e);
            }
        });
    }
}
