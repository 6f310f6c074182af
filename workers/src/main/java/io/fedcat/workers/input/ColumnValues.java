package io.fedcat.workers.input;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.stores.row.RowLength;
import io.fedcat.stores.row.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Fits values that a user gave by column name to a schema. An unknown name is an error: its value would be lost. */
public final class ColumnValues {
    private ColumnValues() {}

    /** The values in their columns' types, by the columns' places in the schema. */
    public static SortedMap<Integer, @Nullable Object> byPlace(Map<String, ?> byName, Schema schema) {
        SortedMap<Integer, @Nullable Object> values = new TreeMap<>();
        byName.forEach((name, value) -> {
            Column column = schema.column(name);
            int place = schema.columns().indexOf(column);
            if (values.containsKey(place)) {
                throw ErrorCode.MALFORMED.exception("expected one value for '%s'; found two", column.name());
            }
            values.put(place, value == null ? null : fit(value, column));
        });
        return values;
    }

    /** A value for every column: null for those that are not named, which no key column may be. */
    public static List<@Nullable Object> row(Map<String, ?> byName, Schema schema) {
        @Nullable Object[] row = new Object[schema.columns().size()];
        byPlace(byName, schema).forEach((place, value) -> row[place] = value);
        for (int place = 0; place < row.length; place++) {
            Column column = schema.columns().get(place);
            if (column.key() && row[place] == null) {
                throw ErrorCode.MALFORMED.exception("expected a value for the key '%s'; found none", column.name());
            }
        }
        List<@Nullable Object> values = Arrays.asList(row);
        RowLength.requireWritable(values);
        return values;
    }

    private static Object fit(Object value, Column column) {
        try {
            return value instanceof TypedValue typed ? typed.fit(column.type()) : Values.fit(value, column.type());
        } catch (IllegalArgumentException e) {
            throw ErrorCode.MALFORMED.exception("in column '%s', %s", column.name(), e.getMessage());
        }
    }
}
