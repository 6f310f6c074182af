package io.fedcat.engines.verify;

import io.fedcat.engines.splits.Filter;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.Stores;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowHash;
import io.fedcat.stores.row.RowReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a row that is about to enter a table is one that its attached table shows. Keys need not be unique, so it is the same row
 * only if all the values agree that the attached table has. Without a key, even equal rows may be meant. One thread at a time may use it.
 */
public final class AttachedRows {
    private static final long MOST_KEPT = Runtime.getRuntime().maxMemory() / 256;
    private static final Duration REST_AFTER_FAILURE = Duration.ofMinutes(1);

    private final Stores stores;
    private final Consumer<StoreException> onFailure;

    /** The sorted hashes of files' rows, under one schema and so of one snapshot. */
    private final Map<Split.OfFile, long[]> hashes = new HashMap<>();

    private long kept;
    private long schemaId;
    private long restsUntilNanos = System.nanoTime();

    /** @param onFailure is told if an attached table cannot be read. Its owner must not be able to stop new rows, so they then pass. */
    public AttachedRows(Stores stores, Consumer<StoreException> onFailure) {
        this.stores = stores;
        this.onFailure = onFailure;
    }

    public static boolean areComparedIn(Table table) {
        return table.sources().stream().anyMatch(AttachedRows::isCompared)
                && table.schema().columns().stream().anyMatch(Column::key);
    }

    private static boolean isCompared(Source source) {
        return source.showsAttachedTable()
                && ManifestListPointer.parse(
                                Objects.requireNonNull(source.files().snapshot())
                                        .metadata())
                        .filter(ManifestListPointer::comparesKeys)
                        .isPresent();
    }

    /** The places of the attached rows among these, which have all the table's columns. */
    public BitSet among(Table table, List<List<@Nullable Object>> rows) {
        if (schemaId != table.schema().id()) {
            schemaId = table.schema().id();
            hashes.clear();
            kept = 0;
        }
        BitSet found = new BitSet();
        try {
            if (System.nanoTime() - restsUntilNanos >= 0) {
                table.sources().stream()
                        .filter(AttachedRows::isCompared)
                        .forEach(source -> search(table, source, rows, found));
            }
        } catch (StoreException e) {
            restsUntilNanos = System.nanoTime() + REST_AFTER_FAILURE.toNanos();
            onFailure.accept(
                    new StoreException("new rows are not compared with the attached table's, which cannot be read", e));
        }
        return found;
    }

    private void search(Table table, Source source, List<List<@Nullable Object>> whole, BitSet found) {
        List<Column> all = table.schema().columns();
        List<Integer> places = IntStream.range(0, all.size())
                .filter(place -> !Overlaps.isAbsent(source.mapping().get(place)))
                .boxed()
                .toList();
        List<Column> columns = places.stream().map(all::get).toList();
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (List<@Nullable Object> row : whole) {
            List<@Nullable Object> values = new ArrayList<>();
            places.forEach(place -> values.add(row.get(place)));
            rows.add(values);
        }
        TableScan scan = TableScan.of(table).select(columns).where(boundsOf(columns, rows));
        List<Split.OfFile> files;
        try (Stream<Split> splits = scan.fileSplitsThroughCache(stores, source)) {
            files = splits.map(Split.OfFile.class::cast)
                    .filter(split -> rows.stream()
                            .anyMatch(row -> boundsOf(columns, List.of(row)).mayMatch(split.file())))
                    .toList();
        }
        long[] sought = files.isEmpty()
                ? new long[0]
                : rows.stream().mapToLong(RowHash::of).toArray();
        for (Split.OfFile file : files) {
            long[] held = hashesOf(scan, file);
            IntStream.range(0, sought.length)
                    .filter(row -> Arrays.binarySearch(held, sought[row]) >= 0)
                    .forEach(found::set);
        }
    }

    /** A file's bounds leave out nulls, so a column that has one rules nothing out. */
    private static Filter boundsOf(List<Column> columns, List<List<@Nullable Object>> rows) {
        List<Filter> bounds = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            int place = i;
            Column column = columns.get(place);
            List<Object> values = rows.stream()
                    .<Object>flatMap(row -> Stream.ofNullable(row.get(place)))
                    .toList();
            if (DataFile.Range.canRuleOut(column.type()) && !values.isEmpty() && values.size() == rows.size()) {
                bounds.add(Filter.compare(
                        column, Filter.Operator.AT_LEAST, Collections.min(values, DataFile.Range::compare)));
                bounds.add(Filter.compare(
                        column, Filter.Operator.AT_MOST, Collections.max(values, DataFile.Range::compare)));
            }
        }
        return new Filter.And(bounds);
    }

    private long[] hashesOf(TableScan scan, Split.OfFile file) {
        long[] known = hashes.get(file);
        if (known != null) {
            return known;
        }
        LongStream.Builder read = LongStream.builder();
        try (RowReader rows = scan.read(stores, file)) {
            for (Row row = rows.next(); row != null; row = rows.next()) {
                read.add(RowHash.of(row.values()));
            }
        }
        long[] sorted = read.build().sorted().toArray();
        if (kept + sorted.length <= MOST_KEPT) {
            kept += sorted.length;
            hashes.put(file, sorted);
        }
        return sorted;
    }
}
