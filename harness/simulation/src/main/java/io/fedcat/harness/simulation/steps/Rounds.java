package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.world.Job;
import io.fedcat.harness.simulation.world.World;
import io.fedcat.workers.Worker;
import java.time.Duration;
import java.util.function.Function;

/** Runs a worker in a process of its own. Some live for several rounds, since what they remember may go stale. */
final class Rounds {
    private Rounds() {}

    static void start(World world, String kind, Function<Job, Worker> create) {
        int rounds = world.dice().oneOf(1, 1, 2, 4);
        world.start(kind, job -> {
            try (Worker worker = create.apply(job)) {
                for (int round = 0; round < rounds; round++) {
                    job.sleep(round == 0 ? Duration.ZERO : Wait.someTime(world));
                    job.attempt(worker::round);
                }
            }
        });
    }
}
