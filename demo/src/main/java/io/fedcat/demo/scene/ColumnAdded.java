package io.fedcat.demo.scene;

import io.fedcat.demo.screen.Screen;
import io.fedcat.demo.screen.Screen.Tone;
import io.fedcat.demo.stage.DemoFailure;
import io.fedcat.demo.stage.Message;
import io.fedcat.demo.stage.Role;
import io.fedcat.demo.stage.WorkerProcess;
import io.fedcat.demo.traffic.Ledger;
import io.fedcat.demo.traffic.Shipments;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.workers.event.Step;
import java.util.List;

/** A column is added amid hand-offs. Without one schema to a cut, queries would see some stores with the column and some without. */
public final class ColumnAdded implements Scene {
    @Override
    public String title() {
        return "A column is added while " + Role.CROWD + " hand-offs are in flight";
    }

    @Override
    public void play(World world) {
        Screen screen = world.screen();
        WorkerProcess movers = world.stage().startWorker("mover-5", Role.MANY_HAND_OFFS);
        world.awaitSteps(movers, Role.CROWD, "copy its partitions", message -> message.step() == Step.COPIED);
        screen.tell(
                Tone.PLAIN,
                Screen.format(
                        "%s has copied %d partitions into files under the old schema, each under its own claim, and has committed none.",
                        movers.name(), Role.CROWD));

        ColumnSpec column = Shipments.CARRIER;
        Alter alter = new Alter(
                Shipments.TABLE,
                world.cut().table().schema().id(),
                List.of(new SchemaEdit.Add(column.name(), column.type())));
        Ledger.Attempt attempt = world.ledger().addCarrier();
        long version = world.commit(alter);
        attempt.confirm();
        screen.tell(
                Tone.FAULT,
                Screen.format(
                        "The column '%s' is added to all three stores at once, at version %,d. New events carry it.",
                        column.name(), version));

        movers.letCommit();
        List<Message> refused = world.awaitSteps(movers, Role.CROWD, "commit", Message::hasOutcome).stream()
                .filter(outcome -> outcome.step() == Step.REFUSED)
                .toList();
        if (!refused.isEmpty()) {
            throw new DemoFailure("Expected a new column to abort no hand-off; found " + refused.get(0));
        }
        screen.tell(
                Tone.PLAIN,
                Screen.format(
                        "All %d hand-offs commit, and none has to be redone. Older rows read as null in the new column.",
                        Role.CROWD));
    }
}
