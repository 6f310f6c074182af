package io.fedcat.workers.ingest;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.stores.row.Values;
import io.fedcat.workers.input.ColumnValues;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Rows as a user gave them.
 *
 * @param firstNumber the first row's number in the whole input, for errors
 */
record Batch(List<? extends Map<String, ?>> rows, long firstNumber) {
    /** Fits the rows to a schema and deals them out. Rows with one key share a lane, and keep their order. */
    Map<Integer, List<List<@Nullable Object>>> byLane(Schema schema, int lanes) {
        boolean keyed = schema.columns().stream().anyMatch(Column::key);
        Map<Integer, List<List<@Nullable Object>>> byLane = new TreeMap<>();
        for (int i = 0; i < rows.size(); i++) {
            List<@Nullable Object> row = fit(i, schema);
            int lane = (int) ((keyed ? hashOfKey(row, schema) : firstNumber + i) % lanes);
            byLane.computeIfAbsent(lane, key -> new ArrayList<>()).add(row);
        }
        return byLane;
    }

    private List<@Nullable Object> fit(int index, Schema schema) {
        try {
            return ColumnValues.row(rows.get(index), schema);
        } catch (CatalogException e) {
            throw e.code()
                    .exception("in row %d: %s", firstNumber + index, e.problem().message());
        }
    }

    /** Of the key's text, so that it is the same in every process, and after an int is widened to a long. */
    private static long hashOfKey(List<@Nullable Object> row, Schema schema) {
        CRC32C hash = new CRC32C();
        for (int place = 0; place < row.size(); place++) {
            if (schema.columns().get(place).key()) {
                hash.update(Values.text(Objects.requireNonNull(row.get(place))).getBytes(StandardCharsets.UTF_8));
            }
        }
        return hash.getValue();
    }
}
