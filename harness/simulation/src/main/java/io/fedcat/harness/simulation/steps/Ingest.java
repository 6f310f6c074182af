package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.model.Cells;
import io.fedcat.harness.simulation.model.NewRows;
import io.fedcat.harness.simulation.world.World;
import io.fedcat.model.table.SourceKind;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.ingest.Ingester;
import java.util.List;
import java.util.stream.Stream;

/** A program writes new rows to the log or the row store, once. */
final class Ingest implements Step {

    @Override
    public int weight(World world) {
        return 12;
    }

    @Override
    public void take(World world) {
        Segmenting segmenting = world.dice().oneOf(Segmenting.NEVER, Segmenting.ALWAYS, Segmenting.ALWAYS);

        SourceKind kind = world.dice().oneOf(SourceKind.LOG, SourceKind.ROWS);
        String source = world.source(kind);
        NewRows rows = expect(world, kind);
        rows.isWrittenBy(world.start("ingest", job -> {
            if (job.attempt(() -> new Ingester(job.context().withSegmenting(segmenting), source).write(rows.values()))
                    && job.hasHadSoundStores()) {
                rows.requireShown(world.model().now());
            }
        }));
    }

    static NewRows expect(World world, SourceKind kind) {
        List<Cells> rows = Stream.generate(() -> world.model().newRow(world.dice()))
                .limit(world.dice().between(1, 5))
                .toList();
        NewRows write = world.model().expect(new NewRows(rows, kind == SourceKind.LOG));
        world.log("new rows %s for the %s".formatted(write.ids(), kind));
        return write;
    }
}
