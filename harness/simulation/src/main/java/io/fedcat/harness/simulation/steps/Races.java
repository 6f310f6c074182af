package io.fedcat.harness.simulation.steps;

import io.fedcat.client.PinnedCut;
import io.fedcat.harness.simulation.model.Cells;
import io.fedcat.harness.simulation.model.Corrections;
import io.fedcat.harness.simulation.world.Reading;
import io.fedcat.harness.simulation.world.World;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.core.cache.CacheCollector;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.correct.Corrector;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.render.Renderer;
import java.time.Duration;
import java.util.List;

/** Meetings of processes that the dice almost never arrange. They need sound stores. */
final class Races {
    private static final int GRACES_WAITED = 4;

    private Races() {}

    /** An editor reads a row while its correction is staged, and asks for its turn about when that is saved. */
    static void editBesideCorrection(World world) {
        String source = world.source(SourceKind.ROWS);
        for (long id : world.dice().some(world.observer().look().idsIn(source), 3)) {
            Cells cells = world.model().newValues(id, world.dice());
            Corrections write = world.model().expect(new Corrections(List.of(cells)));
            write.isWrittenBy(world.start("corrector", job -> {
                WorkerContext usual = job.context();
                WorkerContext overtaking = usual.withListener(event -> {
                    usual.listener().on(event);
                    if (event.step() == Step.STAGED) {
                        world.trace().count("edits beside a correction");
                        EditRows.change(world, List.of(id), null);
                        job.sleep(Duration.ofMillis(world.dice().between(1, 4)));
                    }
                });
                job.attempt(() -> new Corrector(overtaking, source).apply(List.of(Correct.correctionOf(cells))));
            }));
            Ending.letAllEnd(world);
        }
        Ending.letAllEnd(world);
    }

    /** An engine plans on cached files under a named pin. It reads them once their rows have moved, and a collector has had time to free them. */
    static void readLateAcross(World world, Runnable handOffs) {
        Duration wait = CacheCollector.DEFAULT_GRACE.multipliedBy(GRACES_WAITED + 1);
        world.start("query", job -> {
            long version = job.client().cut(World.TABLE).join().version();
            PinnedCut cut = job.client()
                    .cutAt(version, List.of(World.TABLE), "late", wait.multipliedBy(2))
                    .join();
            Reading reading = new Reading(cut.table(), Reading.Way.AS_WHOLE_FILES, job.stores());
            job.sleep(wait);
            world.trace().count("late reads");
            Query.judge(world, job, cut, reading.read(job.stores()), "long after its hand-offs");
        });
        world.machine().calm();
        world.machine().runFor(World.LONGEST_CLAIM);
        handOffs.run();
        world.complete("collector", job -> {
            try (Renderer renderer = new Renderer(job.context(), Duration.ZERO);
                    Collector collector = new Collector(job.context(), Duration.ZERO)) {
                for (int round = 0; round < GRACES_WAITED; round++) {
                    job.attempt(renderer::round);
                    job.attempt(collector::round);
                    // A commit, so that the horizon moves.
                    new ChangeLayout().take(world);
                    world.machine().calm();
                    job.sleep(CacheCollector.DEFAULT_GRACE);
                }
            }
            return true;
        });
        world.machine().runAll();
    }
}
