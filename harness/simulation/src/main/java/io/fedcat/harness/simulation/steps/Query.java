package io.fedcat.harness.simulation.steps;

import io.fedcat.client.PinnedCut;
import io.fedcat.harness.simulation.model.Sighting;
import io.fedcat.harness.simulation.model.Violation;
import io.fedcat.harness.simulation.world.Job;
import io.fedcat.harness.simulation.world.Reading;
import io.fedcat.harness.simulation.world.World;
import java.time.Duration;
import java.util.List;

/** A query takes a cut, perhaps under a named pin. It may wait before it plans and before it reads, and must get every value of its version. */
final class Query implements Step {

    @Override
    public int weight(World world) {
        return 10;
    }

    @Override
    public void take(World world) {

        Reading.Way way = world.dice().oneOf(Reading.Way.values());
        boolean named = world.dice().oneIn(4);
        world.start("query", job -> job.attempt(() -> query(world, job, way, named)));
    }

    private static void query(World world, Job job, Reading.Way way, boolean named) {
        PinnedCut fresh = job.client().cut(World.TABLE).join();
        PinnedCut cut = named
                ? job.client()
                        .cutAt(
                                fresh.version(),
                                List.of(World.TABLE),
                                "query",
                                world.retention().multipliedBy(4))
                        .join()
                : fresh;
        world.log("reads version %s %s%s".formatted(cut.version(), way, named ? ", under a named pin" : ""));
        maybeWait(world, job, cut);
        Reading reading = new Reading(cut.table(), way, job.stores());
        maybeWait(world, job, cut);
        judge(world, job, cut, reading.read(job.stores()), way.toString());
    }

    static void judge(World world, Job job, PinnedCut cut, Sighting seen, String way) {
        world.machine().requireAlive();
        world.trace().count("queries");
        world.model().check(cut.version(), seen);
        boolean mayFail = job.process().hasMetFailure() || cut.pinRemaining().isNegative() || !job.hasHadSoundStores();
        seen.failure().filter(failure -> !mayFail).ifPresent(failure -> {
            throw new Violation("version %s is pinned, and cannot be read %s".formatted(cut.version(), way), failure);
        });
    }

    static void maybeWait(World world, Job job, PinnedCut cut) {
        Duration left = cut.pinRemaining();
        if (world.dice().oneIn(2) && !left.isNegative()) {
            job.sleep(left.multipliedBy(world.dice().oneOf(1, 9, 9)).dividedBy(10));
        }
    }
}
