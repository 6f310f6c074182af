package io.fedcat.harness.bench.read;

import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.workload.Readers;
import io.fedcat.harness.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;

/**
 * Leads generators up to a large load before the warm-up, in steps that double. A generator has thousands of clients to one
 * compiler, and cannot meet such a load with code that is not compiled yet.
 */
public final class Ramp {
    private static final double MAX_CUTS_PER_S_AT_ONCE = 60_000;

    /** More clients take several generators, each of which compiles everything again. */
    private static final int MAX_CLIENTS_AT_ONCE = 10_000;

    private static final int STEPS = 3;
    private static final long STEP = Timeline.seconds(5);

    /** Lets a step's last cuts end before the next step is due. */
    private static final long PAUSE = Timeline.millis(200);

    private Ramp() {}

    public static boolean isNeededFor(Readers readers) {
        return readers.cutsPerS() > MAX_CUTS_PER_S_AT_ONCE || readers.clients() > MAX_CLIENTS_AT_ONCE;
    }

    /** None, if the load is small. */
    public static List<Offer> stepsOf(Workload workload) {
        List<Offer> steps = new ArrayList<>();
        for (int left = isNeededFor(workload.readers()) ? STEPS : 0; left > 0; left--) {
            long start = -Timeline.seconds(workload.warmupS()) - left * STEP;
            steps.add(new Offer(workload.readers().cutsPerS() / (1 << left), start, start + STEP - PAUSE));
        }
        return steps;
    }
}
