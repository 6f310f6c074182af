package io.fedcat.harness.simulation.steps;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.harness.simulation.world.World;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.workers.bad.Sweep;
import java.util.List;

/**
 * A producer appends a bad record to a log that sets them aside. The model expects no row of them, and no query
 * may fail on one. If the log does not set them aside yet, an operator makes it do so.
 */
final class ProduceBadRecords implements Step {
    @Override
    public int weight(World world) {
        if (world.damage().isPresent()) {
            return 0;
        }
        if (!world.sourceOf(SourceKind.LOG).setsAside()) {
            return 3;
        }
        return world.damage().mayUndoSettingAside() ? 0 : 8;
    }

    @Override
    public void take(World world) {
        Source log = world.sourceOf(SourceKind.LOG);
        if (!log.setsAside()) {
            world.trace().count("sweeps");
            world.start("sweeper", job -> job.attempt(() -> Sweep.run(job.context())));
            return;
        }

        world.damage().editsBegin();
        world.trace().count("bad records");
        Table table = world.observer().table();
        int lane = world.dice().between(0, log.lanes().count() - 1);
        byte[] record =
                world.dice().oneOf("not JSON", "{}", "{\"id\": \"seven\"}").getBytes(UTF_8);
        world.start(
                "bad-producer",
                job -> job.attempt(() -> job.stores().log(table, log).append(lane, List.of(record))));
    }
}
