package io.fedcat.stores.iceberg.parquet;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.cache.CacheDirectory;
import io.fedcat.stores.cache.CachedFile;
import io.fedcat.stores.cache.DamagedCacheException;
import io.fedcat.stores.cache.LaneRanges;
import io.fedcat.stores.cache.SharedThreads;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchReader;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.FileIO;

/**
 * Writes one {@linkplain FileField#ofCached cached file} as {@link SimpleParquet}, for a caller who is waiting. It takes about a tenth
 * of the time that {@link ParquetWriter#assemble} does, and its file is about three times as large.
 */
public final class QuickWriter {
    /** Its rows are held in the heap, and a process runs about ten writers at once. */
    private static final long MAX_HEAP_BYTES =
            Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 32);

    /** Fresh ranges are read and decoded in this many parts at once. Reading the newest rows of many lanes is partly waiting. */
    private static final int SLICES = 16;

    private static final Executor READERS = new SharedThreads("cache-reader", SLICES);

    private record Key(String path, List<FileField> fields) {}

    /** A merge divides a few files among many new ones, whose writers would otherwise each decode all of them. */
    private static final Cache<Key, Optional<List<ColumnVector>>> DECODED = Caffeine.newBuilder()
            .maximumWeight(MAX_HEAP_BYTES)
            .<Key, Optional<List<ColumnVector>>>weigher(
                    (key, file) -> (int) Math.min(Integer.MAX_VALUE, heapBytes(file.orElse(List.of()))))
            .expireAfterAccess(Duration.ofSeconds(1))
            .executor(Runnable::run)
            .build();

    private final FileIO io;
    private final List<FileField> fields;
    private final int laneIndex;
    private final Set<Integer> unreadable;

    public QuickWriter(FileIO io, List<FileField> fields) {
        this(io, fields, Set.of());
    }

    /** @param unreadable the ids of the fields on which every reader is to fail */
    public QuickWriter(FileIO io, List<FileField> fields, Set<Integer> unreadable) {
        this.unreadable = unreadable;
        this.io = io;
        this.fields = fields;
        this.laneIndex = fields.indexOf(FileField.LANE);
    }

    /**
     * Writes nothing, and returns empty, if the rows need too much memory or a file to copy from is of another shape.
     *
     * @param location ends with {@code .parquet}. The file's checksum goes before that.
     * @throws DamagedCacheException if a file to copy from is gone or damaged
     */
    public Optional<DataFile> tryWrite(
            String location,
            List<CacheDirectory.Selection> copied,
            List<LaneRange> fresh,
            Function<LaneRange, BatchReader> read) {
        long positions = Stream.concat(fresh.stream(), copied.stream().flatMap(some -> some.ranges().stream()))
                .mapToLong(LaneRange::length)
                .sum();
        if (positions * fields.size() * Long.BYTES > MAX_HEAP_BYTES) {
            return Optional.empty();
        }
        List<ColumnVector> columns = newColumns(positions);
        List<CompletableFuture<Optional<List<ColumnVector>>>> slices = new ArrayList<>();
        int count = Math.min(SLICES, fresh.size());
        for (int i = 0; i < count; i++) {
            List<LaneRange> slice = fresh.subList(fresh.size() * i / count, fresh.size() * (i + 1) / count);
            slices.add(CompletableFuture.supplyAsync(() -> decode(slice, read, MAX_HEAP_BYTES / count), READERS));
        }
        boolean added = copied.stream().allMatch(selection -> copy(selection, columns))
                && slices.stream().allMatch(slice -> append(await(slice), columns));
        return added ? Optional.of(save(location, columns)) : Optional.empty();
    }

    private List<ColumnVector> newColumns(long rows) {
        return fields.stream().map(field -> new ColumnVector(field, (int) rows)).toList();
    }

    private static boolean append(Optional<List<ColumnVector>> slice, List<ColumnVector> columns) {
        slice.ifPresent(from ->
                addRows(from, IntStream.range(0, from.get(0).size()).toArray(), columns));
        return slice.isPresent() && heapBytes(columns) <= MAX_HEAP_BYTES;
    }

    private static void addRows(List<ColumnVector> from, int[] rows, List<ColumnVector> columns) {
        IntStream.range(0, columns.size()).forEach(i -> columns.get(i).addRows(from.get(i), rows));
    }

    private boolean copy(CacheDirectory.Selection selection, List<ColumnVector> columns) {
        CachedFile file = selection.file();
        long positions =
                selection.ranges().stream().mapToLong(LaneRange::length).sum();
        Optional<List<ColumnVector>> read = positions <= file.rows() / 2
                ? DECODED.get(new Key(file.path(), fields), key -> decode(file))
                : decode(file);
        read.ifPresent(from ->
                addRows(from, rowsWithin(selection.ranges(), from.get(laneIndex), from.get(laneIndex + 1)), columns));
        return read.isPresent() && heapBytes(columns) <= MAX_HEAP_BYTES;
    }

    private Optional<List<ColumnVector>> decode(CachedFile file) {
        try (CheckedFile checked = CheckedFile.open(io.newInputFile(file.path()))) {
            return SimpleParquet.read(checked, fields);
        } catch (MissingDataException e) {
            throw new DamagedCacheException(file, e);
        } catch (IOException e) {
            throw new StoreException("could not decode " + file.path(), e);
        }
    }

    /** Neighbouring rows mostly have one lane and consecutive positions, so each lookup settles a whole run of them. */
    private static int[] rowsWithin(List<LaneRange> ranges, ColumnVector lanes, ColumnVector positions) {
        LaneRanges wanted = new LaneRanges(ranges);
        IntStream.Builder rows = IntStream.builder();
        for (int row = 0; row < lanes.size(); ) {
            int lane = (int) lanes.bitsAt(row);
            long first = positions.bitsAt(row);
            boolean isWanted = wanted.contains(lane, first);
            long end = wanted.nextBoundary(lane, first);
            for (;
                    row < lanes.size()
                            && lanes.bitsAt(row) == lane
                            && positions.bitsAt(row) >= first
                            && positions.bitsAt(row) < end;
                    row++) {
                if (isWanted) {
                    rows.add(row);
                }
            }
        }
        return rows.build().toArray();
    }

    private Optional<List<ColumnVector>> decode(
            List<LaneRange> ranges, Function<LaneRange, BatchReader> read, long maxGrowth) {
        List<ColumnVector> columns =
                newColumns(ranges.stream().mapToLong(LaneRange::length).sum());
        long maxBytes = heapBytes(columns) + maxGrowth;
        for (LaneRange range : ranges) {
            try (BatchReader batches = FileField.withPlace(range.lane(), read.apply(range))) {
                for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
                    add(batch, columns);
                    if (heapBytes(columns) > maxBytes) {
                        return Optional.empty();
                    }
                }
            }
        }
        return Optional.of(columns);
    }

    private static void add(Batch batch, List<ColumnVector> columns) {
        int origin = batch.columns().size();
        for (int i = 0; i < origin; i++) {
            columns.get(i).addAll(batch.column(i), batch.size());
        }
        for (int row = 0; row < batch.size(); row++) {
            columns.get(origin).addText(batch.originSource(row));
            columns.get(origin + 1).addBits(batch.originLane(row));
            columns.get(origin + 2).addBits(batch.originPosition(row));
        }
    }

    private static <T> T await(CompletableFuture<T> work) {
        try {
            return work.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private static long heapBytes(List<ColumnVector> columns) {
        long bytes = 0;
        for (ColumnVector column : columns) {
            bytes += column.heapBytes();
        }
        return bytes;
    }

    private DataFile save(String location, List<ColumnVector> columns) {
        try {
            SimpleParquet.Encoded file = SimpleParquet.encode(columns, unreadable);
            String path = location.substring(0, location.lastIndexOf(".parquet")) + file.suffix();
            try (OutputStream out = io.newOutputFile(path).createOrOverwrite()) {
                file.bytes().writeTo(out);
            }
            return DataFiles.builder(PartitionSpec.unpartitioned())
                    .withPath(path)
                    .withFormat(FileFormat.PARQUET)
                    .withFileSizeInBytes(file.bytes().size())
                    .withMetrics(FileMetrics.of(columns))
                    .build();
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not write " + location, e);
        }
    }
}
