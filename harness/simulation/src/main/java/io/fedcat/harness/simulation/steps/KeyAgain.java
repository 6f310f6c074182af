package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.model.Column;
import io.fedcat.harness.simulation.model.Violation;
import io.fedcat.harness.simulation.world.Job;
import io.fedcat.harness.simulation.world.World;

/** An operator makes the keyed table plain, and keys it again. That changes no row, and needs consent if it had any deletes. */
final class KeyAgain implements Step {
    @Override
    public int weight(World world) {
        return world.damage().isPresent() ? 0 : 1;
    }

    @Override
    public void take(World world) {
        // The model knows no record of a plain table, so no publisher may come between.
        world.machine().runAll();
        world.machine().freezeTheStalled();
        world.machine().runFor(World.LONGEST_CLAIM);
        boolean hadDeletes = !world.model().now().graves().isEmpty();
        world.operate("table upsert @ --off --forget-deletes").require("ending the upserts");
        String keying = "table upsert @ --order-by " + Column.ORDER;
        Job.Exit unasked = world.operate(keying);
        if (unasked.succeeded() && hadDeletes) {
            throw new Violation("the table was keyed again without consent, though its deletes are forgotten");
        }
        if (!unasked.succeeded()) {
            if (!unasked.err().contains("--rows-as-they-are")) {
                unasked.require("keying the table");
            }
            world.trace().count("keyings as they are");
            world.operateAfterCrash(keying + " --rows-as-they-are").require("keying the table as it is");
        }
    }
}
