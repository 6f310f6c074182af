package io.fedcat.data.row;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.ScalarType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fits a value to a nested type, whatever format it came in. It takes JSON text, a {@link Collection} for a list, and a {@link Map}
 * for a struct or a map. A map may also be a collection of maps with a {@code key} and a {@code value}, as Avro has one whose keys are no strings.
 */
public final class NestedValues {
    /** Makes each scalar that is not null a value of its type's {@link Values class}, or throws {@link IllegalArgumentException}. */
    public interface Scalars {
        Object fit(Object value, ColumnType type);
    }

    /** What becomes of a field that a struct's type lacks. */
    public enum OtherFields {
        /** As in a log's records, whose names must match exactly. */
        IGNORED,
        /** As in a user's input, whose value would be lost. Case does not matter there. */
        REFUSED;

        boolean isSame(String field, String given) {
            return this == IGNORED ? field.equals(given) : field.equalsIgnoreCase(given);
        }
    }

    /** The value passes {@link RowLength#MAX_READ}, or its {@link NestedHeap}. A short text can stand for very many nulls. */
    static final class TooLongException extends IllegalArgumentException {
        TooLongException() {
            super("expected a value of at most %d characters; found more, or more parts than this heap holds"
                    .formatted(RowLength.MAX_READ));
        }
    }

    private final OtherFields otherFields;
    private final Scalars scalars;

    /** The way to the value that is being fitted: names of fields, and indexes. */
    private final Deque<Object> path = new ArrayDeque<>();

    private final NestedHeap heap = new NestedHeap();
    private long length;

    private NestedValues(OtherFields otherFields, Scalars scalars) {
        this.otherFields = otherFields;
        this.scalars = scalars;
    }

    /**
     * @param type may be a scalar too
     * @throws IllegalArgumentException that names the part which does not fit
     */
    public static Object fit(Object value, ColumnType type, OtherFields otherFields, Scalars scalars) {
        if (type instanceof ScalarType) {
            return scalars.fit(value, type);
        }
        NestedValues fitting = new NestedValues(otherFields, scalars);
        try {
            return fitting.whole(
                    value instanceof String text ? NestedJson.parse(text, type, otherFields) : value, type);
        } catch (TooLongException e) {
            throw e;
        } catch (IllegalArgumentException e) {
            String where = fitting.path.stream()
                    .map(step -> step instanceof String ? "." + step : "[" + step + "]")
                    .collect(Collectors.joining());
            throw where.isEmpty()
                    ? e
                    : new IllegalArgumentException("at %.300s, %s".formatted(where, e.getMessage()), e);
        }
    }

    private Object whole(Object value, ColumnType type) {
        if (type instanceof ScalarType) {
            return scalars.fit(value, type);
        }
        if (type instanceof NestedType.Struct && value instanceof Map<?, ?> fields) {
            return struct(fields, type);
        }
        if (type instanceof NestedType.ListOf list && value instanceof Collection<?> elements) {
            List<@Nullable Object> fitted = new ArrayList<>(elements.size());
            for (Object element : elements) {
                heap.addElement();
                fitted.add(inner(fitted.size(), element, list.element()));
            }
            return Collections.unmodifiableList(fitted);
        }
        if (type instanceof NestedType.MapOf map) {
            return map(value, map);
        }
        throw misfit(type, value);
    }

    private @Nullable Object inner(Object step, @Nullable Object value, ColumnType type) {
        length += RowLength.PER_INNER_VALUE;
        if (length > RowLength.MAX_READ) {
            throw new TooLongException();
        }
        if (value == null) {
            return null;
        }
        path.addLast(step);
        Object fitted = whole(value, type);
        path.removeLast();
        return fitted;
    }

    private Object struct(Map<?, ?> given, ColumnType type) {
        Map<?, ?> byName = otherFields == OtherFields.IGNORED ? given : underOwnNames(given, type);
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        for (NestedType.Child field : type.children()) {
            heap.addEntry(fields.size());
            fields.put(field.name(), inner(field.name(), byName.get(field.name()), field.type()));
        }
        return Collections.unmodifiableMap(fields);
    }

    private static Map<String, @Nullable Object> underOwnNames(Map<?, ?> given, ColumnType type) {
        Set<String> open = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        type.children().forEach(field -> open.add(field.name()));
        Map<String, @Nullable Object> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        given.forEach((name, value) -> {
            if (!open.remove(String.valueOf(name))) {
                throw new IllegalArgumentException(
                        "expected only the fields of %.300s, each once; found '%.100s'".formatted(type, name));
            }
            byName.put(String.valueOf(name), value);
        });
        return byName;
    }

    private Object map(Object given, NestedType.MapOf type) {
        Map<Object, @Nullable Object> entries = new LinkedHashMap<>();
        if (given instanceof Map<?, ?> map) {
            map.forEach((key, value) -> put(entries, key, value, type));
        } else if (given instanceof Collection<?> pairs) {
            for (Object each : pairs) {
                if (!(each instanceof Map<?, ?> pair) || pair.size() != (pair.containsKey("value") ? 2 : 1)) {
                    throw misfit(type, given);
                }
                put(entries, pair.get("key"), pair.get("value"), type);
            }
        } else {
            throw misfit(type, given);
        }
        return Collections.unmodifiableMap(entries);
    }

    private void put(
            Map<Object, @Nullable Object> entries,
            @Nullable Object key,
            @Nullable Object value,
            NestedType.MapOf type) {
        Object fitted = inner(entries.size(), key, type.key());
        if (fitted == null || entries.containsKey(fitted)) {
            throw new IllegalArgumentException("expected a key of its own for each entry of a map; found %s"
                    .formatted(fitted == null ? "none" : "'%.100s' again".formatted(Values.text(fitted))));
        }
        heap.addEntry(entries.size());
        entries.put(fitted, inner(entries.size(), value, type.value()));
    }

    private static IllegalArgumentException misfit(ColumnType type, Object value) {
        return new IllegalArgumentException("expected %.300s; found '%.100s'".formatted(type, Values.text(value)));
    }
}
