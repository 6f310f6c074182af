package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.world.World;
import io.fedcat.model.table.SourceKind;
import io.fedcat.workers.fold.Folder;
import java.time.Duration;

/** A folder takes manifests into the snapshot, and compacts. */
final class Fold implements Step {

    @Override
    public int weight(World world) {
        return 5;
    }

    @Override
    public void take(World world) {

        String files = world.source(SourceKind.FILES);
        Rounds.start(
                world, "folder", job -> new Folder(job.context(), files, Duration.ZERO, Folder.DEFAULT_TARGET_BYTES));
    }
}
