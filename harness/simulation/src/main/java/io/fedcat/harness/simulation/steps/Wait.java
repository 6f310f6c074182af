package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.world.World;
import java.time.Duration;

/** Time passes, so that the claims of the dead and the frozen expire, and the horizon moves. */
final class Wait implements Step {

    @Override
    public int weight(World world) {
        return 10;
    }

    @Override
    public void take(World world) {

        world.machine().runFor(someTime(world));
    }

    static Duration someTime(World world) {
        return world.dice()
                .oneOf(
                        Duration.ofMillis(50),
                        World.CLAIM_TTL.multipliedBy(2),
                        world.retention().dividedBy(4),
                        world.retention().dividedBy(4),
                        world.retention().multipliedBy(3).dividedBy(2));
    }
}
