package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.world.World;
import io.fedcat.workers.collect.Collector;
import java.time.Duration;

/** A collector frees what it may. */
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
            return new Collector(job.context(), Duration.ZERO);
        });
    }
}
