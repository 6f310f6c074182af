package io.fedcat.harness.simulation.steps;

import io.fedcat.client.PinnedCut;
import io.fedcat.engines.rest.export.Dialect;
import io.fedcat.engines.rest.export.KnownManifests;
import io.fedcat.engines.rest.export.Plannable;
import io.fedcat.engines.rest.export.ScanPlanner;
import io.fedcat.engines.rest.export.SnapshotExporter;
import io.fedcat.harness.simulation.world.Job;
import io.fedcat.harness.simulation.world.StockEngine;
import io.fedcat.harness.simulation.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.iceberg.TableMetadata;

/**
 * A front keeps loading the table while other steps go on, so that it extends its last snapshot instead of searching the stores. Each snapshot
 * must show every value of its version.
 */
final class BusyFront implements Step {
    @Override
    public int weight(World world) {
        return 5;
    }

    @Override
    public void take(World world) {
        int loads = world.dice().oneOf(3, 10, 30);
        Duration pause = Duration.ofMillis(world.dice().oneOf(20, 300, 1500));
        world.start("front", job -> job.attempt(() -> serve(world, job, loads, pause)));
    }

    private static void serve(World world, Job job, int loads, Duration pause) {
        PinnedCut first = job.client().cut(World.TABLE).join();
        PinnedCut held = job.client()
                .cutAt(
                        first.version(),
                        List.of(World.TABLE),
                        "front",
                        world.retention().multipliedBy(2))
                .join();
        SnapshotExporter exporter = new SnapshotExporter(job.stores());
        ScanPlanner planner = new ScanPlanner(job.stores(), Dialect.USUAL, KnownManifests.NONE);
        Optional<Plannable> earlier = Optional.empty();
        String lastRead = "";
        for (int load = 0; load < loads; load++) {
            PinnedCut cut = job.client().cut(World.TABLE).join();
            if (cut.table().restoredAt() != first.table().restoredAt()) {
                return;
            }
            long oldestHeld = held.pinRemaining().compareTo(world.retention()) > 0 ? held.version() : Long.MAX_VALUE;
            TableMetadata snapshot =
                    exporter.export(cut.table(), OptionalLong.of(oldestHeld)).join();
            if (!snapshot.metadataFileLocation().equals(lastRead) || load == loads - 1) {
                lastRead = snapshot.metadataFileLocation();
                if (load == loads - 1) {
                    Query.maybeWait(world, job, cut);
                }
                Query.judge(
                        world, job, cut, StockEngine.read(snapshot, cut.table(), job.stores()), "through a busy front");
                world.trace().count("snapshots of a busy front");
            }
            // Every third cut is one that the planner has passed over.
            Optional<Plannable> branch = load % 3 == 2
                    ? earlier.flatMap(some -> some.extendedTo(cut.table(), oldestHeld))
                    : Optional.empty();
            Plannable planned = branch.orElseGet(() -> planner.prepare(cut.table(), OptionalLong.of(oldestHeld)));
            if (earlier.filter(some -> some.table().equals(cut.table())).isEmpty()) {
                Query.judge(
                        world, job, cut, StockEngine.read(planned, cut.table(), job.stores()), "as a front plans it");
            }
            earlier = Optional.of(planned);
            job.sleep(pause);
        }
    }
}
