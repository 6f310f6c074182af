package io.fedcat.workers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.row.Origin;
import io.fedcat.data.row.RowImages;
import io.fedcat.data.row.Values;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the records in which the text of Debezium's placeholder may be the source's own value. */
final class LiteralPlaceholders {
    /** @param isCertain as in an insert, which has all its values */
    record Literal(
            Origin record,
            int column,
            @Nullable Object value,
            boolean isCertain,
            @Nullable Object before) {
        /** Debezium completes a change by itself if its {@code before} has the column's earlier value. */
        @Nullable
        Object after(@Nullable Object earlier) {
            return isCertain || Objects.equals(textOf(earlier), textOf(before)) ? value : earlier;
        }

        private static @Nullable String textOf(@Nullable Object value) {
            return value == null ? null : Values.text(value);
        }
    }

    /**
     * An insert or an update with placeholders.
     *
     * @param withBefore the record that has the row before it, if any has: itself, or the delete of its former key
     */
    record Suspect(BitSet columns, Origin withBefore) {}

    private LiteralPlaceholders() {}

    static List<Literal> among(ChangeRound round, Map<Origin, Suspect> suspects) {
        List<Literal> found = new ArrayList<>();
        if (suspects.isEmpty()) {
            return found;
        }
        RowImages images = new RowImages(round.table(), round.log());
        Map<Origin, BitSet> wanted = new HashMap<>();
        suspects.values().forEach(suspect -> wanted.put(suspect.withBefore, suspect.columns));
        Map<Origin, Map<Integer, @Nullable Object>> befores = new HashMap<>();
        round.readThose(wanted.keySet(), images.decoded(), (batch, row) -> {
            if (images.hasBefore(batch, row)) {
                Map<Integer, @Nullable Object> before =
                        befores.computeIfAbsent(batch.origin(row), unseen -> new HashMap<>());
                images.places().stream()
                        .filter(requireNonNull(wanted.get(batch.origin(row)))::get)
                        .forEach(column -> before.put(column, images.before(batch, row, column)));
            }
        });
        round.readThose(suspects.keySet(), images.decoded(), (batch, row) -> {
            Suspect suspect = requireNonNull(suspects.get(batch.origin(row)));
            Map<Integer, @Nullable Object> before = befores.get(suspect.withBefore);
            if (before != null || (suspect.withBefore.equals(batch.origin(row)) && images.changesNoKey(batch, row))) {
                images.places().stream()
                        .filter(suspect.columns::get)
                        // A delete that has only the key has a null for a long value too, and the table's row may lack
                        // that value.
                        .filter(column -> before == null
                                || before.get(column) != null
                                || suspect.withBefore.equals(batch.origin(row)))
                        .forEach(column -> found.add(new Literal(
                                batch.origin(row),
                                column,
                                images.after(batch, row, column),
                                before == null,
                                before == null ? null : before.get(column))));
            }
        });
        return found;
    }
}
