package io.fedcat.workers.edit;

import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Row;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Carries a statement's changes over to a later schema under which its rows read the same. No claim keeps changes of schema waiting, so a
 * statement that ran again after each would starve.
 */
final class LaterSchema {
    private LaterSchema() {}

    /** Whether columns have at most been renamed, or added with nulls in all older rows. Layouts and attached history may differ. */
    static boolean keepsRows(Table read, Table now) {
        if (read.schema().id() == now.schema().id()) {
            return true;
        }
        List<Source> before = ownSources(read);
        List<Source> after = ownSources(now);
        return read.id() == now.id()
                && Objects.equals(read.schema().upsert(), now.schema().upsert())
                && begins(read.schema().columns(), now.schema().columns(), LaterSchema::isSame)
                && before.size() == after.size()
                && begins(before, after, LaterSchema::keepsFields);
    }

    /** The added rows, with a null for each later column. */
    static Optional<BatchReader> addedRows(RowChanges changes, Table now) {
        List<ColumnType> types =
                now.schema().columns().stream().map(Column::type).toList();
        int known = changes.read().schema().columns().size();
        if (types.size() == known || changes.added().isEmpty()) {
            return StagedEdit.readerOf(changes.added());
        }
        Iterator<Row> rows = changes.added().stream()
                .flatMap(batch ->
                        IntStream.range(0, batch.size()).mapToObj(row -> padded(batch, row, known, types.size())))
                .iterator();
        return Optional.of(BatchReader.of(types, () -> rows.hasNext() ? rows.next() : null));
    }

    private static Row padded(Batch batch, int row, int known, int width) {
        List<@Nullable Object> values = new ArrayList<>(width);
        for (int column = 0; column < width; column++) {
            values.add(column < known ? batch.column(column).get(row) : null);
        }
        return new Row(Origin.UNKNOWN, 0, values);
    }

    private static List<Source> ownSources(Table table) {
        return table.sources().stream()
                .filter(source -> !source.showsAttachedTable())
                .toList();
    }

    private static boolean isSame(Column before, Column after) {
        return before.id() == after.id() && before.type().equals(after.type()) && before.key() == after.key();
    }

    private static boolean keepsFields(Source before, Source after) {
        return before.name().equals(after.name())
                && begins(before.mapping(), after.mapping(), Field::equals)
                && after.mapping().stream().skip(before.mapping().size()).noneMatch(Field::exposed);
    }

    private static <T> boolean begins(List<T> start, List<T> whole, BiPredicate<T, T> matches) {
        return start.size() <= whole.size()
                && IntStream.range(0, start.size()).allMatch(at -> matches.test(start.get(at), whole.get(at)));
    }
}
