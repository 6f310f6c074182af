package io.fedcat.workers.layout;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.TemporaryDirectories;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchMemory;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Gathering;
import io.fedcat.data.util.Slices;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.RowLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Arranges any number of rows by a {@link RowLayout}, in a bounded heap and on the callers' threads. Each first sorts what it reads in
 * runs. Then the keys are divided into ranges that fit the heap, and each range is gathered from all runs. See journal/decisions/layout.md.
 */
public final class Sorter implements AutoCloseable {
    /** A partition of fewer rows shares a file with its neighbours. */
    static final int LEAST_PARTITION_ROWS = 1000;

    /** So does one with less than this share of the rows, which bounds the number of files. */
    private static final int MOST_PARTITIONS = 1024;

    private static final int COUNTED_PARTITIONS = 100_000;
    private static final long RUN_BYTES =
            Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 48);
    private static final int ROW_BITS = 40;

    /** The keys from one on, up to those of the next range. */
    private static final class Range {
        final long[] from;
        final boolean beginsFile;
        long @Nullable [] to;
        long bytes;

        Range(long[] from, boolean beginsFile) {
            this.from = from;
            this.beginsFile = beginsFile;
        }
    }

    private final SortKey key;
    private final List<ColumnType> types;
    private final long runBytes;
    private final NavigableMap<Long, SortedRun> runs = new TreeMap<>();
    private final NavigableMap<long[], Long> rowsByPartition = new TreeMap<>(Arrays::compare);
    private long rows;
    private long bytes;
    private @Nullable Path directory;

    public Sorter(RowLayout layout, List<Column> columns) {
        this(layout, columns, RUN_BYTES);
    }

    Sorter(RowLayout layout, List<Column> columns, long runBytes) {
        this.key = new SortKey(layout, columns);
        this.types = columns.stream().map(Column::type).toList();
        this.runBytes = runBytes;
    }

    /**
     * Reads all of a reader's rows, and closes it. Any threads may call it at once.
     *
     * @param number another for each reader. Equal rows come out in its order.
     */
    public void add(int number, BatchReader reader) {
        long ordinal = (long) number << ROW_BITS;
        try (reader) {
            for (Batch batch = reader.next(); batch != null; ) {
                List<Batch> run = new ArrayList<>();
                IntStream.Builder references = IntStream.builder();
                long held = 0;
                for (; batch != null && held < runBytes; batch = reader.next()) {
                    for (int row = 0; row < batch.size(); row++) {
                        references.add(Gathering.reference(run.size(), row));
                    }
                    run.add(batch);
                    held += batch.heapBytes();
                }
                SortedRows sorted = new SortedRows(key, run, references.build().toArray());
                note(ordinal, sorted, new SortedRun(key, types, sorted, held, ordinal, fileFor(held, ordinal)));
                ordinal += sorted.size();
            }
        } catch (IOException e) {
            throw spillFailure(e);
        }
    }

    /** What the rows take as batches. */
    public synchronized long bytes() {
        return bytes;
    }

    /** Call it after the last {@link #add}. It gives the rows of each file to write, which any threads may read at once. */
    public synchronized List<Supplier<BatchReader>> files(long mostBytes) {
        List<List<Range>> partitions = new ArrayList<>();
        for (Range range : ranges()) {
            if (range.beginsFile) {
                partitions.add(new ArrayList<>());
            }
            partitions.get(partitions.size() - 1).add(range);
        }
        return partitions.stream()
                .flatMap(ranges -> Slices.of(ranges, range -> range.bytes, mostBytes).stream())
                .<Supplier<BatchReader>>map(ranges -> () -> BatchReader.concat(ranges, this::read))
                .toList();
    }

    /** As {@link #files}, for one file of all rows. */
    public synchronized BatchReader all() {
        return BatchReader.concat(ranges(), this::read);
    }

    @Override
    public synchronized void close() {
        try {
            if (directory != null) {
                Disk.deleteTree(directory);
            }
        } catch (IOException e) {
            throw spillFailure(e);
        }
    }

    /** Null while the runs are few enough for the heap. */
    private synchronized @Nullable Path fileFor(long more, long ordinal) throws IOException {
        bytes += more;
        if (bytes <= 2 * runBytes) {
            return null;
        }
        directory = directory == null ? TemporaryDirectories.create("sort") : directory;
        return directory.resolve("run-" + ordinal);
    }

    private synchronized void note(long ordinal, SortedRows sorted, SortedRun run) {
        runs.put(ordinal, run);
        rows += sorted.size();
        for (int row = 0, end; row < sorted.size(); row = end) {
            end = sorted.endOfPartition(row);
            if (rowsByPartition.size() < COUNTED_PARTITIONS || end - row > sorted.size() / MOST_PARTITIONS) {
                rowsByPartition.merge(sorted.partitionOf(row), (long) (end - row), Long::sum);
            }
        }
    }

    /** The partitions with which files begin, but for the first. */
    private Deque<long[]> beginnings() {
        long enough = Math.max(LEAST_PARTITION_ROWS, rows / MOST_PARTITIONS);
        Deque<long[]> beginnings = new ArrayDeque<>();
        long inFile = 0;
        for (Map.Entry<long[], Long> partition : rowsByPartition.entrySet()) {
            if (inFile >= enough || (inFile > 0 && partition.getValue() >= enough)) {
                beginnings.add(partition.getKey());
                inFile = 0;
            }
            inFile += partition.getValue();
        }
        return beginnings;
    }

    /** Each begins with a row, so none is empty. */
    private List<Range> ranges() {
        if (rows == 0) {
            return List.of();
        }
        Deque<long[]> beginnings = beginnings();
        Deque<Range> ranges = new ArrayDeque<>(List.of(new Range(new long[0], true)));
        Consumer<Range> adding = next -> {
            ranges.getLast().to = next.from;
            ranges.add(next);
        };
        runs.values().stream()
                .flatMap(run -> run.blocks().stream())
                .sorted((one, other) -> Arrays.compare(one.first, other.first))
                .forEach(block -> {
                    while (!beginnings.isEmpty() && Arrays.compare(beginnings.getFirst(), block.first) <= 0) {
                        adding.accept(new Range(beginnings.removeFirst(), true));
                    }
                    if (ranges.getLast().bytes >= runBytes) {
                        adding.accept(new Range(block.first, false));
                    }
                    ranges.getLast().bytes += block.bytes;
                });
        beginnings.forEach(partition -> adding.accept(new Range(partition, true)));
        return List.copyOf(ranges);
    }

    private BatchReader read(Range range) {
        List<Batch> batches = new ArrayList<>();
        IntStream.Builder references = IntStream.builder();
        try {
            for (SortedRun run : runs.values()) {
                run.read(range.from, range.to, batches, references);
            }
        } catch (IOException e) {
            throw spillFailure(e);
        }
        SortedRows sorted = new SortedRows(key, batches, references.build().toArray());
        long held = Math.max(1, batches.stream().mapToLong(Batch::heapBytes).sum());
        int each = (int) Math.max(1, Math.min(Batch.MAX_ROWS, BatchMemory.BATCH_BYTES * sorted.size() / held));
        AtomicInteger next = new AtomicInteger();
        return () -> {
            int from = next.getAndUpdate(row -> Math.min(sorted.size(), row + each));
            return from == sorted.size() ? null : sorted.slice(from, next.get());
        };
    }

    private static StoreException spillFailure(IOException cause) {
        return new StoreException(
                "could not keep rows in %s while sorting them".formatted(System.getProperty("java.io.tmpdir")), cause);
    }
}
