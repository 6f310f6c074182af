package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.world.World;
import io.fedcat.workers.render.Renderer;
import java.time.Duration;

/** A renderer brings the cache up to date. */
final class Render implements Step {

    @Override
    public int weight(World world) {
        return 5;
    }

    @Override
    public void take(World world) {

        Rounds.start(world, "renderer", job -> new Renderer(job.context(), Duration.ZERO));
    }
}
