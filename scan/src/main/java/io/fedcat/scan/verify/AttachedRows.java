package io.fedcat.scan.verify;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowHash;
import io.fedcat.data.row.RowReader;
import io.fedcat.data.row.Values;
import io.fedcat.engines.splits.Filter;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.attach.ManifestListPointer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks for rows in a table's attached history. It reads only the files whose bounds admit them, and of those first the keys. A column that
 * the history lacks counts as null there. Any threads may add rows.
 */
public final class AttachedRows {
    /** How many hashes it gathers before it searches, and how many of files' it remembers. */
    private static final long MOST_HASHES = Runtime.getRuntime().maxMemory() / 512;

    private static final int MOST_SHOWN = 200;

    private final Stores stores;
    private final List<Source> attached;
    private final TableScan rows;
    private final TableScan keys;
    private final RowHash ofRow;
    private final RowHash ofKey;
    private final RowHash ofKeyInRow;

    private final Set<Split> candidates = new HashSet<>();
    private LongStream.Builder soughtRows = LongStream.builder();
    private LongStream.Builder soughtKeys = LongStream.builder();
    private long sought;

    private final Map<Split, long[]> keysByFile = new HashMap<>();
    private long remembered;
    private Optional<String> found = Optional.empty();

    /** @param columns those that the rows have, all of which must agree */
    AttachedRows(Stores stores, Table table, List<Column> columns) {
        List<Column> keyColumns =
                table.schema().keyColumns().isEmpty() ? columns : table.schema().keyColumns();
        this.stores = stores;
        this.attached = comparedIn(table);
        this.rows = TableScan.of(table).select(columns);
        this.keys = rows.select(keyColumns);
        this.ofRow = new RowHash(IntStream.range(0, columns.size()).boxed().toList(), Set.of());
        this.ofKey = new RowHash(IntStream.range(0, keyColumns.size()).boxed().toList(), Set.of());
        this.ofKeyInRow = new RowHash(keyColumns.stream().map(columns::indexOf).toList(), Set.of());
    }

    /** For rows that are about to enter. Keys need not be unique, so a row is the same only if all its values are. */
    public static AttachedRows of(Stores stores, Table table) {
        return new AttachedRows(stores, table, table.schema().columns());
    }

    /** Those that were attached without {@code --no-check}. */
    static List<Source> comparedIn(Table table) {
        return table.sources().stream()
                .filter(Source::showsAttachedTable)
                .filter(source -> ManifestListPointer.parse(
                                Objects.requireNonNull(source.files().snapshot())
                                        .metadata())
                        .filter(ManifestListPointer::comparesKeys)
                        .isPresent())
                .toList();
    }

    /** Whether there is any history to look in. */
    public boolean isNeeded() {
        return !attached.isEmpty();
    }

    public boolean isOf(Table table) {
        return rows.table().schema().id() == table.schema().id();
    }

    public void add(Batch batch) {
        if (isNeeded()) {
            add(IntStream.range(0, batch.size())
                    .mapToObj(row -> batch.row(row).values())
                    .toList());
        }
    }

    public void add(List<? extends List<? extends @Nullable Object>> more) {
        for (int from = 0; from < more.size(); from += Batch.MAX_ROWS) {
            var some = more.subList(from, Math.min(more.size(), from + Batch.MAX_ROWS));
            TableScan bounded = keys.where(boundsOf(some));
            List<Split> files = new ArrayList<>();
            for (Source source : attached) {
                try (Stream<Split> splits = bounded.fileSplitsThroughCache(stores, source)) {
                    splits.forEach(files::add);
                } catch (StoreException e) {
                    throw unreadable(source.name(), e);
                }
            }
            if (!files.isEmpty()) {
                seek(
                        files,
                        some.stream().mapToLong(ofKeyInRow::of).toArray(),
                        some.stream().mapToLong(ofRow::of).toArray());
            }
        }
    }

    /** @throws StoreException if the history shows a row that was added since the last call, or cannot be read */
    public void requireNone() {
        Optional<String> row = takeFound();
        if (row.isPresent()) {
            throw new StoreException(
                    ("expected only rows that the attached history lacks; found %s, which would show twice. Leave out the rows that it has."
                                    + " If they are meant twice, first run: fedcat table attach-iceberg --replace --no-check")
                            .formatted(row.get()));
        }
    }

    /** One of the rows that were added since the last call which the history shows, for people. */
    synchronized Optional<String> takeFound() {
        search();
        Optional<String> first = found;
        found = Optional.empty();
        return first;
    }

    private synchronized void seek(List<Split> files, long[] keyHashes, long[] rowHashes) {
        candidates.addAll(files);
        Arrays.stream(keyHashes).forEach(soughtKeys);
        Arrays.stream(rowHashes).forEach(soughtRows);
        sought += keyHashes.length + rowHashes.length;
        if (sought >= MOST_HASHES) {
            search();
        }
    }

    private void search() {
        long[] keyHashes = soughtKeys.build().sorted().toArray();
        long[] rowHashes = soughtRows.build().sorted().toArray();
        List<Split> files = List.copyOf(candidates);
        soughtKeys = LongStream.builder();
        soughtRows = LongStream.builder();
        sought = 0;
        candidates.clear();
        for (Split file : files) {
            try {
                if (found.isEmpty() && (file.mostRows() > MOST_HASHES || meet(keysOf(file), keyHashes))) {
                    found = firstIn(file, rowHashes);
                }
            } catch (StoreException e) {
                throw unreadable(file.source(), e);
            }
        }
    }

    private long[] keysOf(Split file) {
        long[] known = keysByFile.get(file);
        if (known != null) {
            return known;
        }
        LongStream.Builder hashes = LongStream.builder();
        try (RowReader read = keys.read(stores, file)) {
            for (Row row = read.next(); row != null; row = read.next()) {
                hashes.add(ofKey.of(row.values()));
            }
        }
        long[] sorted = hashes.build().sorted().toArray();
        if (remembered + sorted.length <= MOST_HASHES) {
            remembered += sorted.length;
            keysByFile.put(file, sorted);
        }
        return sorted;
    }

    private Optional<String> firstIn(Split file, long[] rowHashes) {
        try (RowReader read = rows.read(stores, file)) {
            for (Row row = read.next(); row != null; row = read.next()) {
                if (Arrays.binarySearch(rowHashes, ofRow.of(row.values())) >= 0) {
                    return Optional.of(describe(row, file.source()));
                }
            }
        }
        return Optional.empty();
    }

    private String describe(Row row, String source) {
        String key = ofKeyInRow.places().stream()
                .map(place -> rows.columns().get(place).name() + "="
                        + Optional.ofNullable(row.get(place)).map(Values::text).orElse("null"))
                .collect(Collectors.joining(", "));
        return "the row with %s of '%s'".formatted(key.substring(0, Math.min(key.length(), MOST_SHOWN)), source);
    }

    /** A file's bounds leave out nulls, so a column that has one rules nothing out. */
    private Filter boundsOf(List<? extends List<? extends @Nullable Object>> some) {
        List<Filter> bounds = new ArrayList<>();
        for (int place : ofRow.places()) {
            Column column = rows.columns().get(place);
            List<Object> values = some.stream()
                    .<Object>flatMap(row -> Stream.ofNullable(row.get(place)))
                    .toList();
            if (DataFile.Range.canRuleOut(column.type()) && values.size() == some.size()) {
                bounds.add(Filter.compare(
                        column, Filter.Operator.AT_LEAST, Collections.min(values, DataFile.Range::compare)));
                bounds.add(Filter.compare(
                        column, Filter.Operator.AT_MOST, Collections.max(values, DataFile.Range::compare)));
            }
        }
        return new Filter.And(bounds);
    }

    private static boolean meet(long[] some, long[] others) {
        return some.length > others.length
                ? meet(others, some)
                : Arrays.stream(some).anyMatch(hash -> Arrays.binarySearch(others, hash) >= 0);
    }

    private static StoreException unreadable(String source, StoreException why) {
        return new StoreException(
                "could not look for new rows in '%s'. To do without that: fedcat table attach-iceberg --replace --no-check"
                        .formatted(source),
                why);
    }
}
