package io.fedcat.harness.simulation.model;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one write gives to one row, by the columns as its writer knew them. */
public record Cells(long id, Map<Column, @Nullable Object> values) {
    /** As a correction sets them. */
    public Map<String, @Nullable Object> byName() {
        Map<String, @Nullable Object> named = new LinkedHashMap<>();
        values.forEach((column, value) -> named.put(column.name(), value));
        return named;
    }

    /** As an ingest takes them. */
    public Map<String, @Nullable Object> withKey() {
        Map<String, @Nullable Object> named = byName();
        named.put(Column.KEY, id);
        return named;
    }

    boolean areShownBy(@Nullable Map<String, Object> seen) {
        return seen != null && String.valueOf(values.get(Column.STATUS)).equals(seen.get(Column.STATUS.name()));
    }

    /**
     * The row after this write. If a column was dropped while the write was under way, and a later one took its name, the value
     * may or may not reach that one.
     */
    Map<Integer, Object> over(Map<Integer, Object> old, List<Column> columns, Map<String, Object> seen) {
        Map<Integer, Object> row = new HashMap<>(old);
        values.forEach((given, value) -> {
            row.compute(given.serial(), (serial, before) -> value);
            if (columns.stream().noneMatch(column -> column.serial() == given.serial())) {
                columns.stream()
                        .filter(later -> later.serial() > given.serial()
                                && later.firstName().equals(given.firstName())
                                && Objects.equals(value, seen.get(later.name())))
                        .forEach(later -> row.compute(later.serial(), (serial, before) -> value));
            }
        });
        return row;
    }
}
