package io.fedcat.workers.edit;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.KeyReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries a statement's changes over to a later schema under which its rows read the same. No claim keeps changes of schema waiting, so a
 * statement that ran again after each would starve.
 */
final class LaterSchema {
    private LaterSchema() {}

    /**
     * A column that the changes depend on may only have been renamed. The others matter only to an update, which copies them: they may have
     * been dropped or widened, or added with nulls in all older rows. Layouts and attached history may differ.
     *
     * @param named see {@link Editor}
     */
    static boolean keepsRows(RowChanges changes, Function<Schema, List<Column>> named, Table now) {
        Table read = changes.read();
        Schema schema = read.schema();
        if (schema.id() == now.schema().id()) {
            return true;
        }
        if (read.id() != now.id()
                || !Objects.equals(schema.upsert(), now.schema().upsert())
                || !ownSources(read)
                        .map(Source::name)
                        .toList()
                        .equals(ownSources(now).map(Source::name).toList())) {
            return false;
        }
        Map<Integer, Stored> before = columnsOf(read);
        Map<Integer, Stored> after = columnsOf(now);
        Predicate<Column> isSame = column -> Objects.equals(before.get(column.id()), after.get(column.id()));
        boolean copiesRows = !changes.killed().isEmpty() && !changes.added().isEmpty();
        // A source that was attached again has all its fields anew, and may have other rows at the same origins.
        return schema.columns().stream().anyMatch(isSame)
                && named.apply(schema).stream().allMatch(isSame)
                && (!read.keyed() || KeyReader.columnsOf(schema).stream().allMatch(isSame))
                && (!copiesRows
                        || after.entrySet().stream()
                                .allMatch(column -> column.getValue().keepsValuesOf(before.get(column.getKey()))));
    }

    /** The added rows, with the present columns. */
    static Optional<BatchReader> addedRows(RowChanges changes, Table now) {
        if (changes.read().schema().id() == now.schema().id() || changes.added().isEmpty()) {
            return StagedEdit.readerOf(changes.added());
        }
        List<ColumnType> types =
                now.schema().columns().stream().map(Column::type).toList();
        List<Integer> known =
                changes.read().schema().columns().stream().map(Column::id).toList();
        int[] places = now.schema().columns().stream()
                .map(Column::id)
                .mapToInt(known::indexOf)
                .toArray();
        Iterator<Row> rows = changes.added().stream()
                .flatMap(batch -> IntStream.range(0, batch.size()).mapToObj(row -> fitted(batch, row, places, types)))
                .iterator();
        return Optional.of(BatchReader.of(types, () -> rows.hasNext() ? rows.next() : null));
    }

    private static Row fitted(Batch batch, int row, int[] places, List<ColumnType> types) {
        List<@Nullable Object> values = new ArrayList<>(places.length);
        for (int column = 0; column < places.length; column++) {
            Object value =
                    places[column] < 0 ? null : batch.column(places[column]).get(row);
            ColumnType.Kind kind = types.get(column).kind();
            if (value instanceof Integer narrow && kind == ColumnType.Kind.LONG) {
                value = narrow.longValue();
            } else if (value instanceof Float narrow && kind == ColumnType.Kind.DOUBLE) {
                value = narrow.doubleValue();
            }
            values.add(value);
        }
        return new Row(Origin.UNKNOWN, 0, values);
    }

    /** A column, but for its name, with its field in each of the table's own sources. */
    private record Stored(ColumnType type, boolean key, List<Field> fields) {
        /** @param earlier null if it has been added since */
        boolean keepsValuesOf(@Nullable Stored earlier) {
            if (earlier == null) {
                return fields.stream().noneMatch(Field::exposed);
            }
            // A nested type is widened by a field, which a log's older records may have.
            return equals(earlier)
                    || (!(type instanceof NestedType) && choices().equals(earlier.choices()));
        }

        private List<Field.Choice> choices() {
            return fields.stream().map(Field::choice).toList();
        }
    }

    private static Map<Integer, Stored> columnsOf(Table table) {
        Map<Integer, List<Field>> fields = ownSources(table)
                .flatMap(source -> source.mapping().stream())
                .collect(Collectors.groupingBy(Field::column));
        return table.schema().columns().stream()
                .collect(Collectors.toMap(
                        Column::id,
                        column ->
                                new Stored(column.type(), column.key(), fields.getOrDefault(column.id(), List.of()))));
    }

    private static Stream<Source> ownSources(Table table) {
        return table.sources().stream().filter(source -> !source.showsAttachedTable());
    }
}
