package io.fedcat.stores.parquet;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.NumberColumn;
import io.fedcat.data.util.SharedThreads;
import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.DamagedCacheException;
import io.fedcat.stores.cached.LaneRanges;
import io.fedcat.stores.cached.Sieve;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.apache.iceberg.io.FileIO;

/** Gives a {@link Draft} of a {@linkplain FileField#ofCached cached file} its rows, from other cached files and from their own store. */
public final class CachedRows {
    /** Fresh ranges are begun in this many parts at once. Reading the newest rows of many lanes is partly waiting. */
    private static final int SLICES = 16;

    private static final Executor READERS = new SharedThreads("cache-reader", SLICES);

    private CachedRows() {}

    /**
     * The rows of a cached file that lie in some ranges.
     *
     * @param fields as {@link FileField#ofCached} gives them. The batches have the lane and the position as their last columns.
     */
    public static BatchReader within(BatchReader file, List<FileField> fields, List<LaneRange> ranges, Sieve sieve) {
        int lane = fields.indexOf(FileField.LANE);
        LaneRanges wanted = new LaneRanges(ranges);
        return file.map(batch -> {
            NumberColumn lanes = (NumberColumn) batch.column(lane);
            NumberColumn positions = (NumberColumn) batch.column(lane + 1);
            return batch.withPositions(positions::bits)
                    .filter(row -> wanted.contains((int) lanes.bits(row), positions.bits(row))
                            && sieve.passes((int) lanes.bits(row), positions.bits(row)));
        });
    }

    /** See {@link CacheDirectory#readPlaces}. */
    public static BatchReader places(FileIO io, DataFile file) {
        return ParquetReader.open(io, file, FileField.withOrigin(List.of(FileField.LANE, FileField.POSITION)));
    }

    /** @throws DamagedCacheException if the copy fails, and the file turns out to be gone or damaged */
    public static void copying(FileIO io, CachedFile file, List<FileField> fields, Runnable copy) {
        try {
            try {
                copy.run();
            } catch (StoreException failure) {
                if (!(failure instanceof MissingDataException)) {
                    CheckedFile.check(io.newInputFile(file.path()), fields);
                }
                throw failure;
            }
        } catch (MissingDataException e) {
            throw new DamagedCacheException(file, e);
        }
    }

    /** The rows of some ranges in turn, with their lanes and positions. */
    public static BatchReader fresh(List<LaneRange> ranges, Function<LaneRange, BatchReader> read) {
        return BatchReader.concat(ranges, range -> FileField.withPlace(range.lane(), read.apply(range)));
    }

    /** Adds {@link #fresh} rows for a caller who is waiting, by reading several ranges at once. */
    public static void addQuickly(List<LaneRange> ranges, Function<LaneRange, BatchReader> read, Draft into) {
        int count = Math.min(SLICES, ranges.size());
        Deque<CompletableFuture<BatchReader>> slices = new ArrayDeque<>();
        for (int i = 0; i < count; i++) {
            List<LaneRange> slice = ranges.subList(ranges.size() * i / count, ranges.size() * (i + 1) / count);
            slices.add(CompletableFuture.supplyAsync(
                    () -> fresh(slice, read).ahead(Draft.GROUP_HEAP_BYTES / count, bytes -> {}), READERS));
        }
        try {
            while (!slices.isEmpty()) {
                try (BatchReader rows = slices.remove().join()) {
                    into.addAll(rows);
                }
            }
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        } finally {
            slices.forEach(CachedRows::closeOnceOpen);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The caller has a failure to report already.
    private static void closeOnceOpen(CompletableFuture<BatchReader> unread) {
        unread.thenAccept(BatchReader::close);
    }
}
