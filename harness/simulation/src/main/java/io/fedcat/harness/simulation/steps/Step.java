package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.machine.Dice;
import io.fedcat.harness.simulation.world.World;
import java.util.Collections;
import java.util.List;

/** One kind of thing that happens to the table. A new way for rows to move or die joins the simulation as one of these. */
public interface Step {
    /** How often it is drawn, beside the others, as things stand. It is 0 while the step cannot be taken. */
    int weight(World world);

    /** Mostly it starts a process, which then runs in turns with those of later steps. */
    void take(World world);

    /** Checks what is left to check, once the faults have stopped and the stores are sound. */
    default void end(World world) {}

    /** @param haste one step in so many lets most work end before the next */
    static void takeSome(World world, List<Step> steps, int count, int haste) {
        Dice dice = world.dice();
        for (int number = 1; number <= count; number++) {
            Step step = dice.pick(steps.stream()
                    .flatMap(each -> Collections.nCopies(each.weight(world), each).stream())
                    .toList());
            world.log("step %s: %s".formatted(number, step.getClass().getSimpleName()));
            step.take(world);
            world.machine().runTurns(dice.oneIn(haste) ? Integer.MAX_VALUE : dice.between(0, 6));
            world.machine().endStep();
            world.lookBack();
        }
    }

    /** Those that every history has. They are new for each, so a step may keep what it needs. */
    static List<Step> always() {
        return List.of(new Ingest(), new Move(), new Collect(), new Wait(), new Query());
    }

    static List<Step> alwaysIfKeyed(World world) {
        return List.of(new Upsert(world), new Move(), new Collect(), new Wait(), new Wait(), new Query());
    }

    static List<Step> sometimesIfKeyed() {
        return List.of(
                new EditRows(),
                new Fold(),
                new Render(),
                new ChangeSchema(),
                new ChangeLayout(),
                new KeyAgain(),
                new BackUpAndRestore());
    }

    /** Each history leaves some of these out, so that the others meet more often. */
    static List<Step> sometimes() {
        return List.of(
                new IngestFile(),
                new LoadFile(),
                new ChangeLayout(),
                new Produce(),
                new BusyLog(),
                new ProduceBadRecords(),
                new Correct(),
                new EditRows(),
                new Fold(),
                new Render(),
                new BusyFront(),
                new ChangeSchema(),
                new ReplaceLog(),
                new StoreGoesBack(),
                new BackUpAndRestore());
    }
}
