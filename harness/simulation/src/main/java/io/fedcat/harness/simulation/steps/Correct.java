package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.model.Cells;
import io.fedcat.harness.simulation.model.Column;
import io.fedcat.harness.simulation.model.Corrections;
import io.fedcat.harness.simulation.model.Violation;
import io.fedcat.harness.simulation.world.World;
import io.fedcat.model.table.SourceKind;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A corrector updates and deletes a few rows, mostly of those that are in the row store. */
final class Correct implements Step {

    @Override
    public int weight(World world) {
        return world.model().now().rows().isEmpty() ? 0 : 10;
    }

    @Override
    public void take(World world) {
        Segmenting segmenting = world.dice().oneOf(Segmenting.NEVER, Segmenting.ALWAYS, Segmenting.ALWAYS);

        String source = world.source(SourceKind.ROWS);
        List<Long> there = world.observer().last().idsIn(source);
        List<Cells> edits = world
                .dice()
                .some(
                        there.isEmpty() || world.dice().oneIn(5)
                                ? world.model().now().rows().keySet()
                                : there,
                        3)
                .stream()
                .map(id -> world.dice().oneIn(4)
                        ? new Cells(id, Map.of())
                        : world.model().newValues(id, world.dice()))
                .toList();
        List<Correction> corrections = edits.stream().map(Correct::correctionOf).toList();
        world.log("corrections " + corrections);
        Corrections write = world.model().expect(new Corrections(edits));
        write.isWrittenBy(world.start("corrector", job -> {
            List<Long> missed = new ArrayList<>();
            boolean answered = job.attempt(() -> new Corrector(job.context().withSegmenting(segmenting), source)
                    .apply(corrections)
                    .forEach(correction -> missed.add(
                            edits.get(corrections.indexOf(correction)).id())));
            if (answered && job.hasHadSoundStores()) {
                write.requireSavedBut(missed, world.model().now());
                missed.retainAll(there);
                missed.retainAll(world.observer().last().idsIn(source));
                if (!missed.isEmpty()) {
                    throw new Violation("the rows %s were in the row store all along, and their corrections were missed"
                            .formatted(missed));
                }
            }
        }));
    }

    static Correction correctionOf(Cells edit) {
        Map<String, Object> key = Map.of(Column.KEY, edit.id());
        return edit.values().isEmpty() ? Correction.deletion(key) : Correction.update(key, edit.byName());
    }
}
