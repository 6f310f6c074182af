package io.fedcat.catalog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Source;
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
    final Set<String> publishedLogs = new HashSet<>();

    /** By name, each log that has published and been detached, as it last was. */
    final Map<String, Source> formerLogs = new TreeMap<>();

    private final List<Column> columns = new ArrayList<>();
    private final Map<String, Row> rows = new TreeMap<>();
    private int lastColumnId;

    /** By the name of a source and then by lane, the position after the last one that was ever handed off. */
    private final Map<String, Map<Integer, Long>> handedOffBelow = new TreeMap<>();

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

    void noteHandOff(String source, LaneRange range) {
        if (range.from() < range.to()) {
            handedOffBelow
                    .computeIfAbsent(source, unused -> new TreeMap<>())
                    .merge(range.lane(), range.to(), Math::max);
        }
    }

    /** Whether a new lane that starts here would repeat the origin of a row that a former source of that name gave. */
    boolean repeatsAnOrigin(String source, int lane, long start) {
        return start < handedOffBelow.getOrDefault(source, Map.of()).getOrDefault(lane, 0L);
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
