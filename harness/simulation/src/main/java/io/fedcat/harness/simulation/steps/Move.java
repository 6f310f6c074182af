package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.world.World;
import io.fedcat.model.table.SourceKind;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import java.time.Duration;

/** A mover hands rows off, along any of the three routes. */
final class Move implements Step {

    @Override
    public int weight(World world) {
        return 16;
    }

    @Override
    public void take(World world) {

        String log = world.source(SourceKind.LOG);

        String files = world.source(SourceKind.FILES);
        String rows = world.isKeyed() ? null : world.source(SourceKind.ROWS);
        Route route = (rows == null
                        ? Route.of(log, files)
                        : world.dice().oneOf(Route.of(log, rows), Route.of(log, files), Route.of(rows, files)))
                .every(Duration.ZERO)
                .lanesPerHandOff(world.dice().oneOf(1, 4, 4));
        Segmenting segmenting = world.dice().oneOf(Segmenting.NEVER, Segmenting.ALWAYS);
        Rounds.start(
                world,
                route.from() + "-to-" + route.to(),
                job -> new Mover(job.context().withSegmenting(segmenting), route));
    }
}
