package io.fedcat.data.row;

import io.fedcat.model.table.LogField;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A place in a JSON record that leads to some columns. A key may hold dots itself, so a place is known by its whole path, however the
 * record divides that. It is safe for any number of threads.
 */
final class JsonPath {
    private static final int[] NONE = {};

    private final String prefix;
    private final Map<String, JsonPath> all;

    /** Those of its keys that a record has had. */
    private final Map<String, JsonPath> children = new ConcurrentHashMap<>();

    private int named = -1;
    private int[] derived = NONE;
    private boolean isParent;

    private JsonPath(String prefix, Map<String, JsonPath> all) {
        this.prefix = prefix;
        this.all = all;
    }

    /** The record itself. */
    static JsonPath rootOf(Projection columns) {
        JsonPath root = new JsonPath("", new HashMap<>());
        root.isParent = true;
        root.add(Stamp.KEY);
        if (columns.looksIntoPayload()) {
            JsonPath payload = new JsonPath("", root.all);
            payload.isParent = true;
            root.all.put(ConnectSchemas.PAYLOAD, payload);
        }
        for (int column = 0; column < columns.size(); column++) {
            JsonPath own = root.add(columns.fields().get(column).name());
            // A keyed table's own columns come before those that are decoded only to resolve it.
            own.named = own.named < 0 ? column : own.named;
            LogField field = columns.logFields().get(column);
            if (field.part() == LogField.Part.VALUE) {
                String path = columns.looksIntoPayload() ? ConnectSchemas.withinPayload(field.path()) : field.path();
                JsonPath place = path.isEmpty() ? root : root.add(path);
                place.derived = Arrays.copyOf(place.derived, place.derived.length + 1);
                place.derived[place.derived.length - 1] = column;
                for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
                    root.add(path.substring(0, dot)).isParent = true;
                }
            }
        }

        return root;
    }

    /** Its own path and a dot, or nothing for the record itself. */
    String prefix() {
        return prefix;
    }

    /** The column whose field has exactly this name, or -1. Only a key of the record itself counts so. */
    int named() {
        return named;
    }

    /** The columns whose fields have this path. The array must not be changed. */
    int[] derived() {
        return derived;
    }

    /** Whether a column's path goes on inside. */
    boolean isParent() {
        return isParent;
    }

    /** It is null if no column lies there. */
    @Nullable
    JsonPath child(String key) {
        if (prefix.isEmpty()) {
            return all.get(key);
        }
        JsonPath child = children.get(key);
        return child != null ? child : children.computeIfAbsent(key, unseen -> all.get(prefix + key));
    }

    private JsonPath add(String path) {
        // The parser interns its keys, which makes comparing them quick.
        return all.computeIfAbsent(path.intern(), unseen -> new JsonPath(path + ".", all));
    }
}
