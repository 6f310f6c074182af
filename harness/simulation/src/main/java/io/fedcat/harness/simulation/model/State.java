package io.fedcat.harness.simulation.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What the table is at one version. It is changed only until the {@link Model} has filed it under that version.
 *
 * @param columns all but the key
 * @param rows by id, and then by a column's serial
 * @param shown the ids that this or an earlier version has had
 * @param statuses likewise the statuses, each of which stands for one write of one row
 * @param doubtful the ids of which the model has lost track, since a damaged store hid them
 * @param graves by the id of a row that was deleted from a keyed table, the order up to which no record brings it back
 * @param perhapsForgotten the graves that a salvage may have given up
 */
public record State(
        List<Column> columns,
        SortedMap<Long, Map<Integer, Object>> rows,
        NavigableSet<Long> shown,
        NavigableSet<String> statuses,
        NavigableSet<Long> doubtful,
        SortedMap<Long, Long> graves,
        SortedMap<Long, Long> perhapsForgotten) {

    static State empty() {
        return new State(
                new ArrayList<>(),
                new TreeMap<>(),
                new TreeSet<>(),
                new TreeSet<>(),
                new TreeSet<>(),
                new TreeMap<>(),
                new TreeMap<>());
    }

    State copy() {
        return new State(
                new ArrayList<>(columns),
                new TreeMap<>(rows),
                new TreeSet<>(shown),
                new TreeSet<>(statuses),
                new TreeSet<>(doubtful),
                new TreeMap<>(graves),
                new TreeMap<>(perhapsForgotten));
    }

    /** Those that a schema change may touch. */
    public List<Column> editableColumns() {
        return columns.stream()
                .filter(column ->
                        !column.equals(Column.STATUS) && !column.name().equals(Column.ORDER))
                .toList();
    }

    /** That of a row, if it is there and has one. */
    @Nullable
    Long orderOf(long id) {
        return (Long) byName(rows.getOrDefault(id, Map.of())).get(Column.ORDER);
    }

    /** A null ranks below every order. */
    static long rank(@Nullable Long order) {
        return order == null ? Long.MIN_VALUE : order;
    }

    void bury(long id, @Nullable Long order) {
        graves.merge(id, rank(order), Math::max);
    }

    void write(Cells cells, Map<String, Object> seen) {
        rows.put(cells.id(), cells.over(rows.getOrDefault(cells.id(), Map.of()), columns, seen));
        shown.add(cells.id());
        statuses.add(String.valueOf(cells.values().get(Column.STATUS)));
    }

    /** A row as a query should give it. */
    Map<String, Object> byName(Map<Integer, Object> row) {
        Map<String, Object> named = new TreeMap<>();
        for (Column column : columns) {
            Object value = row.get(column.serial());
            if (value != null) {
                named.put(column.name(), value);
            }
        }
        return named;
    }
}
