package io.fedcat.harness.engines.differential;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.model.table.SourceKind;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a table must hold, going only by what was done to it. The model never reads a store. It is immutable, so an old
 * model describes an old version.
 */
record TableModel(Map<String, ColumnType> columns, List<Row> rows) {
    static final String KEY = "id";

    /**
     * A row of the model.
     *
     * @param store where the row is now. That decides only whether it can be corrected, and whether a remap affects it.
     * @param values by column name, without the nulls
     */
    record Row(SourceKind store, Map<String, Object> values) {
        long id() {
            return (Long) requireNonNull(values.get(KEY));
        }

        @Nullable
        Object get(String column) {
            return values.get(column);
        }

        Row with(String column, @Nullable Object value) {
            Map<String, Object> changed = new HashMap<>(values);
            changed.compute(column, (name, before) -> value);
            return new Row(store, changed);
        }
    }

    /** Of the scalar columns. */
    List<String> names() {
        return columns.keySet().stream()
                .filter(name -> columns.get(name) instanceof ScalarType)
                .toList();
    }

    List<String> nestedNames() {
        return columns.keySet().stream()
                .filter(name -> columns.get(name) instanceof NestedType)
                .toList();
    }

    ScalarType type(String column) {
        return (ScalarType) anyType(column);
    }

    ColumnType anyType(String column) {
        return requireNonNull(columns.get(column), column);
    }

    List<Row> rowsIn(SourceKind store) {
        return rows.stream().filter(row -> row.store() == store).toList();
    }

    TableModel insert(List<Row> added) {
        return new TableModel(
                columns, Stream.concat(rows.stream(), added.stream()).toList());
    }

    TableModel update(long id, String column, @Nullable Object value) {
        return withRows(row -> row.id() == id ? row.with(column, value) : row);
    }

    TableModel delete(long id) {
        return new TableModel(
                columns, rows.stream().filter(row -> row.id() != id).toList());
    }

    TableModel handOff(SourceKind from, SourceKind to) {
        return withRows(row -> row.store() == from ? new Row(to, row.values()) : row);
    }

    TableModel add(String column, ColumnType type) {
        return withColumns(all -> all.put(column, type));
    }

    TableModel drop(String column) {
        return withColumns(all -> all.remove(column)).withRows(row -> row.with(column, null));
    }

    /** Applies any edit but a remap, since the model knows no fields. */
    TableModel alter(SchemaEdit edit) {
        String column = edit.column();
        if (edit instanceof SchemaEdit.Add add) {
            return add(column, add.type());
        } else if (edit instanceof SchemaEdit.Widen widen) {
            return add(column, widen.type()).withRows(row -> row.with(column, widened(row.get(column))));
        } else if (edit instanceof SchemaEdit.Rename rename) {
            return add(rename.to(), anyType(column))
                    .withRows(row -> row.with(rename.to(), row.get(column)))
                    .drop(column);
        }
        return drop(((SchemaEdit.Drop) edit).column());
    }

    /** Rows in the log read the column from the field of another column. Rows that have left the log keep their value. */
    TableModel remapInLog(String column, String other) {
        return withRows(row -> row.store() == SourceKind.LOG ? row.with(column, row.get(other)) : row);
    }

    private static @Nullable Object widened(@Nullable Object value) {
        if (value instanceof Integer number) {
            return number.longValue();
        }
        return value instanceof Float number ? (Object) number.doubleValue() : value;
    }

    private TableModel withRows(UnaryOperator<Row> change) {
        return new TableModel(columns, rows.stream().map(change).toList());
    }

    private TableModel withColumns(Consumer<Map<String, ColumnType>> change) {
        Map<String, ColumnType> changed = new LinkedHashMap<>(columns);
        change.accept(changed);
        return new TableModel(Collections.unmodifiableMap(changed), rows);
    }
}
