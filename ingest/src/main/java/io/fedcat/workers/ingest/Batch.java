package io.fedcat.workers.ingest;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.RowHash;
import io.fedcat.data.row.Values;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.Schema;
import io.fedcat.scan.verify.AttachedRows;
import io.fedcat.workers.edit.ColumnValues;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Rows as a user gave them.
 *
 * @param skipped how many rows at the start of the input were left out
 * @param before how many rows come between those and this batch
 */
record Batch(List<? extends Map<String, ?>> rows, long skipped, long before) {
    /** The first row's number in the whole input, for errors. */
    long firstNumber() {
        return skipped + before + 1;
    }

    /** Checks that every row fits a schema. */
    void requireFit(Schema schema) {
        ColumnValues values = new ColumnValues(schema);
        for (int i = 0; i < rows.size(); i++) {
            fit(i, values);
        }
    }

    /** Checks that a table's attached history, which has this schema, shows none of them. */
    void requireNew(AttachedRows history, Schema schema) {
        if (history.isNeeded()) {
            ColumnValues values = new ColumnValues(schema);
            history.add(IntStream.range(0, rows.size())
                    .mapToObj(i -> fit(i, values))
                    .toList());
            history.requireNone();
        }
    }

    /** The {@link RowHash} of each row that fits. The others are refused before they are written. */
    long[] hashes(Schema schema, RowHash hash) {
        ColumnValues values = new ColumnValues(schema);
        return rows.stream()
                .flatMapToLong(row -> {
                    try {
                        return LongStream.of(hash.of(values.row(row)));
                    } catch (CatalogException misfit) {
                        return LongStream.empty();
                    }
                })
                .toArray();
    }

    /** The error for an append that failed. */
    StoreException mayBeIn(String log, StoreException cause) {
        return new StoreException(
                "some of the rows %d to %d may be in '%s'"
                        .formatted(firstNumber(), firstNumber() - 1 + rows.size(), log),
                cause);
    }

    /** A hash of which lane each row goes to. A repeat that dealt a row to another lane would lose or double it. */
    long dealing(Schema schema, int lanes) {
        CRC32C hash = new CRC32C();
        int[] keys = keysOf(schema);
        boolean keyed = keys.length > 0;
        ColumnValues values = new ColumnValues(schema);
        for (int i = 0; keyed && i < rows.size(); i++) {
            int lane = (int) (hashOfKey(fit(i, values), keys) % lanes);
            hash.update(lane >> Byte.SIZE);
            hash.update(lane);
        }
        return hash.getValue();
    }

    /** Fits the rows to a schema and deals them out. Rows with one key share a lane, and keep their order. */
    Map<Integer, List<List<@Nullable Object>>> byLane(Schema schema, int lanes) {
        int[] keys = keysOf(schema);
        boolean keyed = keys.length > 0;
        ColumnValues values = new ColumnValues(schema);
        Map<Integer, List<List<@Nullable Object>>> byLane = new TreeMap<>();
        for (int i = 0; i < rows.size(); i++) {
            List<@Nullable Object> row = fit(i, values);
            // Skipped rows do not count, since a repeat may have them cut off instead.
            int lane = (int) ((keyed ? hashOfKey(row, keys) : before + 1 + i) % lanes);
            byLane.computeIfAbsent(lane, key -> new ArrayList<>()).add(row);
        }
        return byLane;
    }

    private static int[] keysOf(Schema schema) {
        return IntStream.range(0, schema.columns().size())
                .filter(place -> schema.columns().get(place).key())
                .toArray();
    }

    private List<@Nullable Object> fit(int index, ColumnValues values) {
        try {
            return values.row(rows.get(index));
        } catch (CatalogException e) {
            throw e.code()
                    .exception(
                            "in row %d: %s", firstNumber() + index, e.problem().message());
        }
    }

    /** Of the key's text, so that it is the same in every process, and after an int is widened to a long. */
    private static long hashOfKey(List<@Nullable Object> row, int[] keys) {
        CRC32C hash = new CRC32C();
        for (int place : keys) {
            hash.update(Values.text(Objects.requireNonNull(row.get(place))).getBytes(StandardCharsets.UTF_8));
        }
        return hash.getValue();
    }
}
