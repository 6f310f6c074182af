package io.fedcat.harness.simulation.model;

import io.fedcat.data.row.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one query has read. */
public final class Sighting {
    private final List<String> columns;
    private final SortedMap<Long, Map<String, Object>> rows = new TreeMap<>();
    private final Map<Long, String> sources = new TreeMap<>();
    private final List<RuntimeException> failures = new ArrayList<>();

    /** @param columns their names, the key's first */
    public Sighting(List<String> columns) {
        this.columns = List.copyOf(columns);
    }

    /** Numbers are kept in their widest type. */
    public void add(String source, List<@Nullable Object> values) {
        Map<String, Object> row = new TreeMap<>();
        for (int i = 1; i < columns.size(); i++) {
            Object value = values.get(i);
            if (value != null) {
                row.put(columns.get(i), widest(value));
            }
        }
        if (!(values.get(0) instanceof Long id)) {
            throw new Violation("'%s' has a row without a key: %s".formatted(source, row));
        }
        if (rows.put(id, row) != null) {
            throw new Violation("row %s is doubled, in '%s' and '%s'".formatted(id, sources.get(id), source));
        }
        sources.put(id, source);
    }

    public static Object widest(Object value) {
        if (value instanceof List || (value instanceof String text && text.startsWith("["))) {
            return Values.text(value).replaceAll(",\"x\\d+\":null", "");
        }
        if (value instanceof Integer number) {
            return number.longValue();
        }
        return value instanceof Float number ? Double.valueOf(number.doubleValue()) : value;
    }

    /** Notes a part that could not be read. */
    public void failed(RuntimeException why) {
        failures.add(why);
    }

    public Optional<RuntimeException> failure() {
        return failures.stream().findFirst();
    }

    public boolean isWhole() {
        return failures.isEmpty();
    }

    public SortedMap<Long, Map<String, Object>> rows() {
        return rows;
    }

    public List<Long> idsIn(String source) {
        return rows.keySet().stream()
                .filter(id -> source.equals(sources.get(id)))
                .toList();
    }

    List<String> columns() {
        return columns;
    }
}
