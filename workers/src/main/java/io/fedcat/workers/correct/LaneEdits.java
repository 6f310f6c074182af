package io.fedcat.workers.correct;

import io.fedcat.model.change.Correct;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Revision;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.workers.turn.RowWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The next revision of one lane, as edits build it up. Each edit sees those before it. */
final class LaneEdits {
    private final RowWriter writer;
    private final RowStore store;
    private final Projection columns;
    private final Projection keyColumns;
    private final LaneRange visible;

    /** The new values by position. An empty one is deleted. The rows themselves are not held, since they may be large. */
    private final Map<Long, Optional<Map<Integer, @Nullable Object>>> edited = new TreeMap<>();

    LaneEdits(RowWriter writer, int lane) {
        this.writer = writer;
        this.store = writer.store();
        this.columns = Projection.all(writer.table(), writer.source());
        this.keyColumns = KeySearch.keyColumnsOf(writer.table(), writer.source());
        this.visible = LaneRange.shownBy(writer.source(), lane);
    }

    /** Returns whether the lane has a row with the edit's key. */
    boolean apply(Edit edit) {
        boolean found = false;
        for (Row committed : store.find(visible, keyColumns, edit.key())) {
            Optional<Map<Integer, @Nullable Object>> current =
                    edited.getOrDefault(committed.position(), Optional.of(Map.of()));
            found |= current.isPresent();
            edited.put(committed.position(), current.flatMap(edit::after));
        }
        // On a distant database, the lookups of a large batch hardly compute.
        writer.turn().noteProgress();
        return found;
    }

    /** Stages the revision, if any row was edited, and gives the change that makes it visible. */
    Optional<Correct> stage() {
        if (edited.isEmpty()) {
            return Optional.empty();
        }
        List<Revision.Update> updated = new ArrayList<>();
        List<Long> deleted = new ArrayList<>();
        edited.forEach((position, values) -> values.ifPresentOrElse(
                set -> updated.add(new Revision.Update(position, set)), () -> deleted.add(position)));
        writer.stage(visible.lane(), List.of(), deleted, updated, columns);
        Table table = writer.table();
        return Optional.of(new Correct(
                table.name(),
                columns.source(),
                writer.turn().token(),
                columns.schemaId(),
                visible.lane(),
                visible.to(),
                visible.revision(),
                List.copyOf(edited.keySet()),
                deleted.size()));
    }
}
