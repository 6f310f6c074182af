package io.fedcat.harness.simulation.steps;

import io.fedcat.client.Blocking;
import io.fedcat.client.PinnedCut;
import io.fedcat.harness.simulation.model.Cells;
import io.fedcat.harness.simulation.model.Corrections;
import io.fedcat.harness.simulation.model.NewRows;
import io.fedcat.harness.simulation.model.Violation;
import io.fedcat.harness.simulation.world.Job;
import io.fedcat.harness.simulation.world.World;
import io.fedcat.model.table.SourceKind;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.TableCorrector;
import io.fedcat.workers.edit.ColumnValues;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.edit.RowChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An editor updates and deletes a few rows wherever they are, or inserts some. It commits as a statement does, but finds its rows by their
 * keys, since DuckDB's threads cannot take turns. It prefers the rows that were changed last, so that editors and correctors meet.
 */
final class EditRows implements Step {
    private List<Long> lastIds = List.of();

    @Override
    public int weight(World world) {
        return world.model().now().rows().isEmpty() || world.damage().isPresent() ? 0 : 14;
    }

    @Override
    public void take(World world) {
        world.damage().editsBegin();
        world.trace().count("edits");
        if (world.dice().oneIn(5)) {
            insert(world);
            return;
        }
        if (lastIds.isEmpty() || world.dice().oneIn(2)) {
            lastIds = world.dice().some(world.model().now().rows().keySet(), 3);
        }
        change(world, lastIds, world.dice().oneIn(3) && !world.isKeyed() ? world.source(SourceKind.ROWS) : null);
    }

    static void change(World world, List<Long> ids, @Nullable String rowStore) {
        List<Cells> edits = ids.stream()
                .map(id -> world.dice().oneIn(4)
                        ? new Cells(id, Map.of())
                        : world.model().newValues(id, world.dice()))
                .toList();
        List<Correction> corrections = edits.stream().map(Correct::correctionOf).toList();
        Set<Long> there = Set.copyOf(world.model().now().rows().keySet());
        world.log("edits " + corrections);
        Corrections write = world.model().expect(new Corrections(edits));
        write.isWrittenBy(world.start("editor", job -> {
            List<Long> missed = new ArrayList<>();
            boolean answered = job.attempt(() -> new TableCorrector(job.context(), rowStore)
                    .apply(corrections)
                    .forEach(correction -> missed.add(ids.get(corrections.indexOf(correction)))));
            if (answered && job.hasHadSoundStores()) {
                write.requireSavedBut(missed, world.model().now());
                missed.retainAll(there);
                missed.retainAll(world.model().now().rows().keySet());
                if (!missed.isEmpty()) {
                    throw new Violation(
                            "the rows %s were in the table all along, and their edits were missed".formatted(missed));
                }
            }
        }));
    }

    private static void insert(World world) {
        NewRows rows = Ingest.expect(world, SourceKind.FILES);
        rows.isWrittenBy(world.start("inserter", job -> {
            if (job.attempt(() -> new Editor(job.context()).apply(() -> inserting(job, rows)))
                    && job.hasHadSoundStores()) {
                rows.requireShown(world.model().now());
            }
        }));
    }

    private static RowChanges inserting(Job job, NewRows rows) {
        PinnedCut cut = Blocking.await(job.client().cut(World.TABLE));
        RowChanges.Builder changes = new RowChanges.Builder(cut.table(), cut.version());
        ColumnValues values = new ColumnValues(cut.table().schema());
        rows.values().forEach(row -> changes.add(values.row(row)));
        return changes.build();
    }
}
