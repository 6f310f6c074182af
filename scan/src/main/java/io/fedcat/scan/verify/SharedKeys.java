package io.fedcat.scan.verify;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.engines.splits.Filter;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogEnds;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Counts the keys that an Iceberg table which is about to be attached has in common with a table's other sources. A table without a
 * key is compared by the columns that both have. Unlike {@link Overlaps} it takes no sample, since a sink that ran a moment too long doubles few rows.
 */
public final class SharedKeys {
    /** A hash takes 8 bytes, and as many again while it is collected and sorted. */
    private static final long MAX_KEYS = Runtime.getRuntime().maxMemory() / 128;

    private final Stores stores;
    private final TableScan scan;
    private final int[] columns;

    private SharedKeys(Stores stores, Table table) {

        this.stores = stores;
        this.scan = TableScan.of(table).select(Overlaps.comparedColumns(table));
        this.columns = IntStream.range(0, scan.columns().size()).toArray();
    }

    /**
     * A log's records count although they are not published yet, and a source that {@code attached} would replace does not count.
     *
     * @throws io.fedcat.data.error.StoreException if a source cannot be read
     */
    public static long count(Stores stores, Table table, SourceSpec attached) {
        return count(stores, table, attached, List.of());
    }

    /** As {@link #count}, for the files that the source which {@code attached} replaces lacks. */
    public static long countInNewFiles(Stores stores, Table table, SourceSpec attached) {
        return count(stores, table, attached, List.of(table.source(attached.name())));
    }

    /** The splits of the table's own sources that may have a key within the bounds of an attached one. */
    static List<Split> ownSplitsBeside(Stores stores, Table table, Source history) {
        if (table.sources().stream().allMatch(source -> source.showsAttachedTable() || source.isUnwritten())) {
            return List.of();
        }
        SharedKeys keys = new SharedKeys(stores, table);
        List<DataFile> files = keys.filesOf(List.of(history));
        return files.isEmpty() ? List.of() : keys.splitsOf(source -> !source.showsAttachedTable(), files);
    }

    private static long count(Stores stores, Table table, SourceSpec attached, List<Source> compared) {
        List<Source> others = table.sources().stream()
                .filter(source -> !source.name().equals(attached.name()))
                .map(source -> source.kind() == SourceKind.LOG ? withUnpublished(stores, table, source) : source)
                .toList();
        Source history = asSource(table, attached);
        List<Source> all = new ArrayList<>(others);
        all.add(history);
        SharedKeys keys = new SharedKeys(stores, table.with(table.changedAt(), table.schema(), all));
        if (others.stream().allMatch(source -> source.bounds().equals(FileBounds.NONE))) {
            return 0;
        }
        Set<String> known = new SharedKeys(stores, table).pathsOf(compared);
        List<DataFile> files = keys.filesOf(List.of(history)).stream()
                .filter(file -> !known.contains(file.path()))
                .toList();
        List<Split> present = files.isEmpty()
                ? List.of()
                : keys.splitsOf(source -> !source.name().equals(history.name()), files);
        if (present.isEmpty()) {
            return 0;
        }
        List<Split> added = files.stream()
                .<Split>map(file -> new Split.OfFile(history.name(), file))
                .toList();
        return mostRows(present) <= mostRows(added) ? keys.count(present, added) : keys.count(added, present);
    }

    /** If the smaller side's hashes do not fit in the heap, both sides are read once for each share of them. */
    private long count(List<Split> smaller, List<Split> larger) {
        long passes = 1 + mostRows(smaller) / MAX_KEYS;
        return LongStream.range(0, passes)
                .map(pass -> {
                    long[] held = hashes(smaller, hash -> Math.floorMod(hash, passes) == pass);
                    Arrays.sort(held);
                    return hashes(larger, hash -> Arrays.binarySearch(held, hash) >= 0).length;
                })
                .sum();
    }

    private long[] hashes(List<Split> splits, LongPredicate wanted) {
        return splits.parallelStream()
                .flatMapToLong(split -> hashes(split, wanted))
                .toArray();
    }

    private LongStream hashes(Split split, LongPredicate wanted) {
        LongStream.Builder hashes = LongStream.builder();
        try (RowReader rows = scan.read(stores, split)) {
            for (Row row = rows.next(); row != null; row = rows.next()) {
                long hash = Overlaps.hashOf(row, columns);
                if (wanted.test(hash)) {
                    hashes.add(hash);
                }
            }
        }
        return hashes.build();
    }

    /** Once their owner has expired the snapshot, all files count as new. */
    private Set<String> pathsOf(List<Source> attached) {
        try {
            return filesOf(attached).stream().map(DataFile::path).collect(Collectors.toSet());
        } catch (MissingDataException expired) {
            return Set.of();
        }
    }

    private List<DataFile> filesOf(List<Source> sources) {
        return sources.stream()
                .flatMap(source -> {
                    Projection keys = Projection.of(scan.table(), source, scan.columns());
                    return stores.files(scan.table(), source).list(source.files(), keys, keys);
                })
                .toList();
    }

    /** Those of some sources that may have a key within the bounds of some files. */
    private List<Split> splitsOf(Predicate<Source> sources, List<DataFile> files) {
        List<Filter> bounds = new ArrayList<>();
        for (Column column : scan.columns()) {
            List<DataFile.Range> ranges = files.stream()
                    .flatMap(file -> Stream.ofNullable(file.rangeOf(column.id())))
                    .toList();
            // Bounds leave out nulls, which only a key never has.
            if (column.key() && ranges.size() == files.size()) {
                DataFile.Range all =
                        ranges.stream().reduce(DataFile.Range::span).orElseThrow();
                bounds.add(Filter.compare(column, Filter.Operator.AT_LEAST, all.least()));
                bounds.add(Filter.compare(column, Filter.Operator.AT_MOST, all.most()));
            }
        }
        try (Stream<Split> splits = scan.where(new Filter.And(bounds)).splitsThroughCache(stores, sources)) {
            return splits.toList();
        }
    }

    private static long mostRows(List<Split> splits) {
        return splits.stream().mapToLong(Split::mostRows).sum();
    }

    /** The log as it will be once all its records are published. */
    public static Source withUnpublished(Stores stores, Table table, Source log) {
        LogStore store = stores.log(table, log);
        LaneBounds published = log.lanes();
        LogEnds ends = store.check(published);
        LaneVector floor = store.floor(published.count());
        long[] start = published.start().toArray();
        long[] end = published.end().toArray();
        long[] revision = new long[end.length];
        for (int lane = 0; lane < end.length; lane++) {
            if (start[lane] == end[lane]) {
                start[lane] = Math.max(start[lane], floor.get(lane));
            }
            end[lane] = Math.max(start[lane], ends.end().get(lane));
            revision[lane] = ends.revision().get(lane);
        }
        return log.with(
                new LaneBounds(LaneVector.of(start), LaneVector.of(end), LaneVector.of(revision), ends.identity()));
    }

    private static Source asSource(Table table, SourceSpec spec) {
        long schemaId = table.schema().id();
        SourceSpec.ExistingSnapshot snapshot = Objects.requireNonNull(spec.snapshot());
        List<Field> mapping = table.schema().columns().stream()
                .map(column -> new Field(
                        column.id(), Objects.requireNonNull(spec.mapping().get(column.name())), schemaId, true))
                .toList();
        return new Source(
                spec.name(),
                SourceKind.FILES,
                spec.location(),
                spec.fieldOffset(),
                mapping,
                new FileBounds(new Snapshot(snapshot.id(), snapshot.metadata(), schemaId), List.of()));
    }
}
