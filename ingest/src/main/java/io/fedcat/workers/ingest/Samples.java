package io.fedcat.workers.ingest;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.workers.edit.ColumnValues;
import io.fedcat.workers.edit.TypedValue;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * A few whole rows of a first batch, by which an input is recognised although some of its rows were changed. Keys would not
 * do, since two days' snapshots have the same ones.
 *
 * @param columns the ids of the sampled columns
 * @param rows for each sampled row, a hash of its value in each of those columns
 */
record Samples(List<Integer> columns, List<List<Integer>> rows) {
    private static final int ROWS = 8;
    private static final int COLUMNS = 64;

    /** The text of a value that is hashed. A note does not say which it has. */
    enum Spelling {
        /** As its column gets it, so that a tool which mends one row may spell the others anew. */
        FITTED,
        /** As below format level 14. */
        GIVEN
    }

    static Samples of(Batch batch, Schema schema, Spelling spelling) {
        List<Column> columns = schema.columns().stream().limit(COLUMNS).toList();
        Map<String, Column> names = byName(columns);

        return new Samples(
                columns.stream().map(Column::id).toList(),
                placesAmong(batch.rows().size())
                        .mapToObj(place -> hashes(batch.rows().get(place), names, spelling))
                        .toList());
    }

    private static IntStream placesAmong(long size) {
        int count = (int) Math.min(ROWS, size);
        return IntStream.range(0, count).map(i -> (int) (i * size / count));
    }

    /** Whether a batch has some of them in other places than did the one of so many rows that they were taken from. */
    boolean haveMovedIn(Batch batch, long size, Schema schema) {
        Batch inPlace = new Batch(
                placesAmong(size)
                        .filter(place -> place >= 0 && place < batch.rows().size())
                        .mapToObj(batch.rows()::get)
                        .toList(),
                0,
                0);
        return new Comparison(inPlace, schema).countOf(this) < new Comparison(batch, schema).countOf(this);
    }

    /** Compares one batch with any number of samples, and hashes its rows only once for each set of columns. */
    static final class Comparison {
        private final Batch batch;
        private final Map<Integer, Column> columnsById;
        private final Map<List<Column>, Set<Long>> rowsByColumns = new HashMap<>();

        Comparison(Batch batch, Schema schema) {
            this.batch = batch;
            this.columnsById = schema.columns().stream().collect(Collectors.toMap(Column::id, column -> column));
        }

        /** Whether at least half of the samples are rows of the batch. */
        boolean isSimilarTo(Samples samples) {
            long found = countOf(samples);
            return found > 0 && 2 * found >= samples.rows.size();
        }

        /** How many are rows of the batch, in all the columns that still exist and that they have values for. */
        long countOf(Samples samples) {
            List<List<Integer>> whole = samples.rows.stream()
                    .filter(row -> row.size() == samples.columns.size())
                    .toList();
            List<Integer> existing = IntStream.range(0, samples.columns.size())
                    .filter(place -> columnsById.containsKey(samples.columns.get(place)))
                    .boxed()
                    .toList();
            List<Integer> filled = existing.stream()
                    .filter(place -> whole.stream().anyMatch(row -> row.get(place) != 0))
                    .toList();
            List<Integer> places = filled.isEmpty() ? existing : filled;
            if (places.isEmpty()) {
                return 0;
            }
            Set<Long> present = rowsByColumns.computeIfAbsent(
                    places.stream()
                            .map(samples.columns::get)
                            .map(columnsById::get)
                            .toList(),
                    this::rowsIn);
            return whole.stream()
                    .filter(row -> present.contains(
                            combined(places.stream().map(row::get).toList())))
                    .count();
        }

        private Set<Long> rowsIn(List<Column> columns) {
            Map<String, Column> names = byName(columns);
            return Stream.of(Spelling.values())
                    .flatMap(spelling -> batch.rows().stream().map(row -> combined(hashes(row, names, spelling))))
                    .collect(Collectors.toSet());
        }
    }

    private static Map<String, Column> byName(List<Column> columns) {
        Map<String, Column> byName = new LinkedHashMap<>();
        columns.forEach(column -> byName.put(column.name().toLowerCase(Locale.ROOT), column));
        return byName;
    }

    private static List<Integer> hashes(Map<String, ?> row, Map<String, Column> columns, Spelling spelling) {
        Map<Integer, Integer> byId = new HashMap<>();

        for (Map.Entry<String, ?> field : row.entrySet()) {
            Column column = columns.get(field.getKey().toLowerCase(Locale.ROOT));
            Object value = field.getValue();

            if (column != null && value != null) {
                CRC32C hash = new CRC32C();
                hash.update(("=" + Input.textOf(spelling == Spelling.FITTED ? fitted(value, column) : value))
                        .getBytes(StandardCharsets.UTF_8));
                byId.put(column.id(), (int) hash.getValue());
            }
        }
        return columns.values().stream()
                .map(column -> byId.getOrDefault(column.id(), 0))
                .toList();
    }

    /** A double counts only as far as a float does, since its column may have been one. */
    private static Object fitted(Object value, Column column) {
        try {
            Object fitted = ColumnValues.fit(value, column);
            return new TypedValue(fitted instanceof Double number ? Float.valueOf(number.floatValue()) : fitted);
        } catch (CatalogException refusedLater) {
            return value;
        }
    }

    private static long combined(List<Integer> hashes) {
        long combined = 0;
        for (int hash : hashes) {
            combined = (combined + hash) * 0x9E3779B97F4A7C15L;
        }
        return combined;
    }
}
