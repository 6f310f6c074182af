package io.fedcat.harness.simulation;

import io.fedcat.harness.simulation.machine.Dice;
import io.fedcat.harness.simulation.machine.Trace;
import io.fedcat.harness.simulation.steps.Ending;
import io.fedcat.harness.simulation.steps.Rebuilding;
import io.fedcat.harness.simulation.steps.RebuildingWithoutAKey;
import io.fedcat.harness.simulation.steps.Step;
import io.fedcat.harness.simulation.steps.Unsalvageable;
import io.fedcat.harness.simulation.world.World;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Plays one seed in a directory. It runs inside the simulated class loader, so it takes and gives only the JDK's types. */
public final class History implements BiFunction<Long, Path, List<Object>> {
    private static final int STEPS = 80;

    /** Gives what {@link Result#of} takes. */
    @Override
    public List<Object> apply(Long seed, Path dir) {
        Trace trace = new Trace();
        StringWriter failure = new StringWriter();
        try (World world = new World(seed, dir, trace)) {
            if (seed >= RebuildingWithoutAKey.FIRST_SEED) {
                RebuildingWithoutAKey.play(world);
            } else if (Math.abs(seed) >= Rebuilding.FIRST_SEED) {
                Rebuilding.play(world);
            } else {
                play(world);
            }
        } catch (Unsalvageable end) {
            trace.count("lost dead files");
        } catch (RuntimeException | AssertionError e) {
            e.printStackTrace(new PrintWriter(failure));
        }
        Map<String, Long> counts = trace.counts();
        return List.of(trace.hash(), failure.toString(), trace.lines(), counts);
    }

    private static void play(World world) {
        Dice dice = world.dice();
        List<Step> steps = new ArrayList<>(world.isKeyed() ? Step.alwaysIfKeyed(world) : Step.always());
        (world.isKeyed() ? Step.sometimesIfKeyed() : Step.sometimes())
                .stream().filter(step -> !dice.oneIn(3)).forEach(steps::add);
        // Each history has a few favourites, which come three or more times as often.
        for (Step favourite : dice.some(steps, 3)) {
            steps.addAll(Collections.nCopies(dice.between(2, 4), favourite));
        }
        // Some histories let most work end before the next step, and others pile it up.
        int haste = dice.oneOf(1, 2, 4);
        world.found();
        Step.takeSome(world, steps, STEPS, haste);
        Ending.run(world, steps);
    }
}
