package io.fedcat.harness.simulation.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What the table is at one version. It is changed only until the {@link Model} has filed it under that version.
 *
 * @param columns all but the key
 * @param rows by id, and then by a column's serial
 * @param shown the ids that this or an earlier version has had
 * @param statuses likewise the statuses, each of which stands for one write of one row
 * @param doubtful the ids of which the model has lost track, since a damaged store hid them
 */
public record State(
        List<Column> columns,
        SortedMap<Long, Map<Integer, Object>> rows,
        NavigableSet<Long> shown,
        NavigableSet<String> statuses,
        NavigableSet<Long> doubtful) {

    static State empty() {
        return new State(new ArrayList<>(), new TreeMap<>(), new TreeSet<>(), new TreeSet<>(), new TreeSet<>());
    }

    State copy() {
        return new State(
                new ArrayList<>(columns),
                new TreeMap<>(rows),
                new TreeSet<>(shown),
                new TreeSet<>(statuses),
                new TreeSet<>(doubtful));
    }

    /** Those that a schema change may touch. */
    public List<Column> editableColumns() {
        return columns.stream().filter(column -> !column.equals(Column.STATUS)).toList();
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
