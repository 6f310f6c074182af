package io.fedcat.workers.correct;

import io.fedcat.model.Limits;
import io.fedcat.model.change.Correct;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.row.Projection;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.Catalog;
import io.fedcat.workers.turn.Lanes;
import io.fedcat.workers.turn.RowWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Updates and deletes rows of a row store. It takes turns with the store's other writers, and is safe for any threads. */
public final class Corrector {
    /** Keeps a batch's commit within the catalog's limits. */
    public static final int MOST_CORRECTIONS = 100_000;

    /** What to tell someone whose correction was missed. */
    public static final String WHY_MISSED = "the row store has no row with this key. It has left for the files, where"
            + " rows cannot be corrected, or it is still in the log, or it does not exist";

    private final WorkerContext context;
    private final Catalog catalog;
    private final String source;

    public Corrector(WorkerContext context, String source) {
        this.context = context;
        this.catalog = new Catalog(context);
        this.source = source;
    }

    /**
     * Applies corrections in order, as one commit. If a mover has sealed one of their rows, this waits until the row
     * has left or the seal has ended.
     *
     * @return those that were missed, and changed nothing; see {@link #WHY_MISSED}. All others are saved.
     * @throws io.fedcat.model.error.CatalogException if any does not fit the schema, and then none is applied
     * @throws io.fedcat.workers.turn.UnknownOutcomeException if the catalog fell silent. All or none are applied.
     */
    public List<Correction> apply(List<Correction> corrections) {
        return apply(corrections, () -> {});
    }

    /** @param onceClaimed may throw to call the batch off. No other writer's commit can come between it and the batch. */
    List<Correction> apply(List<Correction> corrections, Runnable onceClaimed) {
        Limits.atMost("corrections in a batch", corrections.size(), MOST_CORRECTIONS);
        List<Correction> missed = new ArrayList<>();
        RowWriter.untilSaved(context, () -> {
            missed.clear();
            return attempt(corrections, onceClaimed, missed);
        });
        return List.copyOf(missed);
    }

    private Optional<Problem> attempt(List<Correction> corrections, Runnable onceClaimed, List<Correction> missed) {
        // The search of all lanes takes no claim, so that only the lanes with something to correct are held up.
        Table table = catalog.table();
        List<List<Integer>> lanesOfEach = corrections.stream()
                .map(correction -> lanesOf(correction, table))
                .toList();
        Set<Integer> lanes = new TreeSet<>();
        lanesOfEach.forEach(lanes::addAll);
        if (lanes.isEmpty()) {
            missed.addAll(corrections);
            return Optional.empty();
        }
        try (RowWriter writer = RowWriter.await(context, source, lanes)) {
            onceClaimed.run();
            RowStore store = context.stores().rows(writer.table(), writer.source());
            Map<Integer, LaneEdits> edits = new TreeMap<>();
            for (int i = 0; i < corrections.size(); i++) {
                Edit edit = Edit.of(corrections.get(i), writer.table().schema());
                boolean found = false;
                for (int lane : lanesOfEach.get(i)) {
                    found |= edits.computeIfAbsent(lane, key -> new LaneEdits(writer, store, key))
                            .apply(edit);
                }
                if (!found) {
                    missed.add(corrections.get(i));
                }
            }
            return commit(writer, edits);
        }
    }

    private List<Integer> lanesOf(Correction correction, Table table) {
        Source rows = table.source(source);
        RowStore store = context.stores().rows(table, rows);
        Projection columns = Projection.all(table, rows);
        List<Object> key = Edit.of(correction, table.schema()).key();
        return IntStream.range(0, rows.lanes().count())
                .filter(lane ->
                        !store.find(Lanes.visible(rows, lane), columns, key).isEmpty())
                .boxed()
                .toList();
    }

    private static Optional<Problem> commit(RowWriter writer, Map<Integer, LaneEdits> edits) {
        List<Correct> changes =
                edits.values().stream().flatMap(lane -> lane.stage().stream()).toList();
        if (changes.isEmpty()) {
            return Optional.empty();
        }
        long rows =
                changes.stream().mapToLong(change -> change.positions().size()).sum();
        String what = "corrections to " + rows + " rows";
        writer.turn().report(Step.STAGED, rows, what);
        return writer.turn().commit(changes, rows, what);
    }
}
