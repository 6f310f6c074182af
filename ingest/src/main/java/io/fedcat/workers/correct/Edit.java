package io.fedcat.workers.correct;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.workers.edit.ColumnValues;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A correction that has been checked against a schema.
 *
 * @param key the values of the key columns, in the schema's order
 * @param set the new values, by the column's place in the schema
 */
record Edit(List<Object> key, Map<Integer, @Nullable Object> set, boolean delete) {
    static Edit of(Correction correction, Schema schema) {
        List<Column> columns = schema.columns();
        List<String> keyNames =
                columns.stream().filter(Column::key).map(Column::name).toList();
        if (keyNames.isEmpty()) {
            throw ErrorCode.BAD_SCHEMA.exception("expected a table with key columns, to find rows by; found none");
        }
        ColumnValues values = new ColumnValues(schema);
        Map<Integer, @Nullable Object> key = values.byPlace(correction.key());
        if (key.size() != keyNames.size()
                || key.containsValue(null)
                || !key.keySet().stream().allMatch(place -> columns.get(place).key())) {
            throw ErrorCode.MALFORMED.exception("expected a key of %s; found %s", keyNames, correction.key());
        }
        Map<Integer, @Nullable Object> set = values.byPlace(correction.set());
        if (set.keySet().stream().anyMatch(key::containsKey)) {
            throw ErrorCode.MALFORMED.exception(
                    "expected %s to stay as it is; to change a key, delete the row and ingest another", keyNames);
        }
        return new Edit(List.copyOf(key.values()), set, correction.delete());
    }

    /** The values that a row has been given once this edit has followed the earlier ones. It is empty if the row is deleted. */
    Optional<Map<Integer, @Nullable Object>> after(Map<Integer, @Nullable Object> earlier) {
        if (delete) {
            return Optional.empty();
        }
        if (earlier.isEmpty()) {
            return Optional.of(set);
        }
        Map<Integer, @Nullable Object> both = new HashMap<>(earlier);
        both.putAll(set);
        return Optional.of(both);
    }
}
