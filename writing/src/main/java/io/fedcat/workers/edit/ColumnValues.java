package io.fedcat.workers.edit;

import io.fedcat.data.row.NestedValues;
import io.fedcat.data.row.RowLength;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Fits values that a user gave by column name to a schema. An unknown name is an error: its value would be lost. */
public final class ColumnValues {
    private final Schema schema;
    private final List<Column> columns;
    /** By each name as it was spelled, so that the schema is searched once for each and not for every value. */
    private final Map<String, Integer> places = new HashMap<>();

    public ColumnValues(Schema schema) {
        this.schema = schema;
        this.columns = new ArrayList<>(schema.columns());
        for (int place = 0; place < columns.size(); place++) {
            places.put(columns.get(place).name(), place);
        }
    }

    /** The values in their columns' types, by the columns' places in the schema. */
    public NavigableMap<Integer, @Nullable Object> byPlace(Map<String, ?> byName) {
        NavigableMap<Integer, @Nullable Object> values = new TreeMap<>();
        forEach(byName, values::put);
        return values;
    }

    /** A value for every column: null for those that are not named, which no key column may be. */
    public List<@Nullable Object> row(Map<String, ?> byName) {
        @Nullable Object[] row = new Object[columns.size()];
        forEach(byName, (place, value) -> row[place] = value);
        return whole(row);
    }

    /** As the other {@code row}, from a value for each column. */
    public List<@Nullable Object> row(List<? extends @Nullable Object> values) {
        @Nullable Object[] row = new Object[columns.size()];
        for (int place = 0; place < row.length; place++) {
            Object value = values.get(place);
            Column column = columns.get(place);
            row[place] = value == null || isJsonNull(value, column) ? null : fit(value, column);
        }
        return whole(row);
    }

    private static boolean isJsonNull(Object value, Column column) {
        return column.type() instanceof NestedType
                && "null".equals(value instanceof TypedValue typed ? typed.value() : value);
    }

    private List<@Nullable Object> whole(@Nullable Object[] row) {
        for (int place = 0; place < row.length; place++) {
            Column column = columns.get(place);
            if (column.key() && row[place] == null) {
                throw lacking(column);
            }
        }
        List<@Nullable Object> values = Arrays.asList(row);
        RowLength.requireWritable(values);
        return values;
    }

    /** The places in the schema of the columns with these names. */
    public int[] placesOf(List<String> names) {
        BitSet named = new BitSet();
        return names.stream().mapToInt(name -> placeOf(name, named)).toArray();
    }

    private void forEach(Map<String, ?> byName, BiConsumer<Integer, @Nullable Object> action) {
        BitSet named = new BitSet();
        byName.forEach((name, value) -> {
            int place = placeOf(name, named);
            action.accept(place, value == null ? null : fit(value, columns.get(place)));
        });
    }

    private int placeOf(String name, BitSet named) {
        int place = places.computeIfAbsent(name, unseen -> columns.indexOf(schema.column(name)));
        if (named.get(place)) {
            throw ErrorCode.MALFORMED.exception(
                    "expected one value for '%s'; found two", columns.get(place).name());
        }
        named.set(place);
        return place;
    }

    public static CatalogException lacking(Column key) {
        return ErrorCode.MALFORMED.exception("expected a value for the key '%s'; found none", key.name());
    }

    public static Object fit(Object value, Column column) {
        try {
            return value instanceof TypedValue typed
                    ? typed.fit(column.type())
                    : NestedValues.fit(value, column.type(), NestedValues.OtherFields.REFUSED, Spellings::fit);
        } catch (IllegalArgumentException e) {
            throw ErrorCode.MALFORMED.exception(
                    "in column '%s', %s%s",
                    column.name(),
                    e.getMessage(),
                    value instanceof String text ? Spellings.advice(text, column.type()) : "");
        }
    }
}
