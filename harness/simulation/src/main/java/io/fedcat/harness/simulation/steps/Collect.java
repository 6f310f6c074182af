package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.world.World;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.collect.SurveyScope;
import java.time.Duration;

/** A collector frees what it may. After its first round, it treats every table as a large one. */
final class Collect implements Step {

    @Override
    public int weight(World world) {
        return 10;
    }

    @Override
    public void take(World world) {

        Rounds.start(world, "collector", job -> {
            // It reads the oldest version of its retention, which a rival with a later one may free meanwhile.
            job.expectDataToGo();
            return new Collector(job.context(), Duration.ZERO, new SurveyScope(Duration.ofHours(1), 0));
        });
    }
}
