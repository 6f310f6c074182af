package io.fedcat.catalog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one table should read as. Moving rows never touches it, which is the point. */
final class Truth {
    final Set<String> detachedRowStores = new HashSet<>();
    final Set<String> detachedLogs = new HashSet<>();

    private final List<Column> columns = new ArrayList<>();
    private final Map<String, Row> rows = new TreeMap<>();
    private int lastColumnId;

    /** A table's contents, in the order of their origins. */
    record Contents(List<Column> columns, List<Row> rows) {
        static Contents scanned(Table table, Stores stores) {
            return new Contents(
                    table.schema().columns(),
                    stores.scan(table).stream()
                            .sorted(Comparator.comparing(Row::origin))
                            .toList());
        }
    }

    Contents contents() {
        return new Contents(List.copyOf(columns), List.copyOf(rows.values()));
    }

    /** The row may have been made under an older schema, with columns that are gone. */
    void insert(Row row) {
        Map<Integer, Double> values = new TreeMap<>(row.values());
        values.keySet().removeIf(id -> !hasColumn(id));
        assertThat(rows.put(row.origin(), new Row(row.origin(), values)))
                .as("an earlier row of that origin")
                .isNull();
    }

    void update(String origin, int column, @Nullable Double value) {
        if (hasColumn(column)) {
            rows.put(origin, row(origin).with(column, value));
        }
    }

    void delete(String origin) {
        rows.remove(row(origin).origin());
    }

    Row row(String origin) {
        return requireNonNull(rows.get(origin), origin);
    }

    void addColumn(String name, ColumnType type, boolean key) {
        assertThat(columns).extracting(Column::name).doesNotContain(name);
        columns.add(new Column(++lastColumnId, name, type, key));
    }

    void redefine(Column column, String name, ColumnType type) {
        columns.set(columns.indexOf(column), new Column(column.id(), name, type, column.key()));
        assertThat(columns).extracting(Column::name).doesNotHaveDuplicates();
    }

    void dropColumn(Column column) {
        assertThat(column.key()).isFalse();
        columns.remove(column);
        rows.replaceAll((origin, row) -> row.with(column.id(), null));
    }

    Column column(String name) {
        return columns.stream()
                .filter(column -> column.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private boolean hasColumn(int id) {
        return columns.stream().anyMatch(column -> column.id() == id);
    }
}
