package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.world.Job;
import io.fedcat.harness.simulation.world.World;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.render.Renderer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Records keep arriving while one publisher writes segments, so that its heads list several. A renderer may follow closely enough to
 * merge them, and a mover to hand them off. Into a row store that takes several hand-offs under one claim.
 */
final class BusyLog implements Step {

    @Override
    public int weight(World world) {
        return 6;
    }

    @Override
    public void take(World world) {
        Source log = world.sourceOf(SourceKind.LOG);
        List<Consumer<Job>> appends = Stream.generate(() -> Produce.append(world, log))
                .limit(world.dice().oneOf(2, 3, 10))
                .toList();
        boolean renders = world.dice().oneIn(2);
        boolean moves = world.dice().oneIn(2);
        String files = world.source(SourceKind.FILES);
        String to = world.isKeyed() ? files : world.dice().oneOf(files, world.source(SourceKind.ROWS));
        Route route = Route.of(log.name(), to).every(Duration.ZERO);
        world.start("busy-publisher", job -> {
            WorkerContext context = job.context().withSegmenting(Segmenting.ALWAYS);
            try (Publisher publisher = new Publisher(context, log.name(), Duration.ZERO)) {
                for (Consumer<Job> append : appends) {
                    job.attempt(() -> append.accept(job));
                    job.attempt(publisher::round);
                }
            }
            if (renders) {
                job.attempt(new Renderer(context, Duration.ZERO)::round);
            }
            if (moves) {
                job.attempt(new Mover(context, route)::round);
            }
        });
    }
}
