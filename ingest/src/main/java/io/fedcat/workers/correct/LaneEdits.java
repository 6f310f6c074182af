package io.fedcat.workers.correct;

import io.fedcat.data.row.Row;
import io.fedcat.model.change.Correct;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Revision;
import io.fedcat.workers.turn.RowWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The next revision of one lane, as the edits of a batch leave it. Each edit sees those before it. */
record LaneEdits(Revision revision, Correct change) {
    /** @param missed loses the places of the corrections that find a row */
    static LaneEdits of(RowWriter writer, KeySearch search, int lane, BitSet missed) {
        List<Revision.Update> updated = new ArrayList<>();
        List<Long> deleted = new ArrayList<>();
        for (Row row : search.rowsIn(lane)) {
            // Only the new values are held, since the rows may be large.
            Optional<Map<Integer, @Nullable Object>> values = Optional.of(Map.of());
            for (int place : search.placesOf(row)) {
                if (values.isPresent()) {
                    missed.clear(place);
                    values = search.edits().get(place).after(values.get());
                }
            }
            values.ifPresentOrElse(
                    set -> updated.add(new Revision.Update(row.position(), set)), () -> deleted.add(row.position()));
        }
        Revision next = writer.next(lane, List.of(), deleted, updated, List.of());
        Table table = writer.table();
        return new LaneEdits(
                next,
                new Correct(
                        table.name(),
                        writer.source().name(),
                        next.token(),
                        table.schema().id(),
                        lane,
                        next.end(),
                        next.base(),
                        search.rowsIn(lane).stream().map(Row::position).toList(),
                        deleted.size(),
                        table.edits().count()));
    }
}
