package io.fedcat.engines.spark;

import io.fedcat.engines.spark.read.Task;
import io.fedcat.engines.splits.Split;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Makes tasks of about equal work: large files are cut up, and small splits go together. It follows the settings by which
 * Spark does the same for its own files.
 *
 * @param mostBytes of one task
 * @param openBytes what opening a file counts as
 */
record Packing(long mostBytes, long openBytes, int cores) {
    /** A rough rate of exchange: decoding a row of a lane is the work of this much Parquet. */
    private static final long BYTES_PER_LANE_ROW = 64;

    private record Piece(Split split, long from, long to, long work) {}

    List<Task> pack(List<Split> splits) {
        long total = splits.stream().mapToLong(this::workOf).sum();
        long target = Math.max(1, Math.min(mostBytes, Math.max(openBytes, total / cores)));
        List<Piece> pieces = splits.stream()
                .flatMap(split -> cut(split, target))
                .sorted(Comparator.comparingLong(Piece::work).reversed())
                .toList();
        List<Task> tasks = new ArrayList<>();
        List<Task.Slice> slices = new ArrayList<>();
        long work = 0;
        for (Piece piece : pieces) {
            slices.add(Task.Slice.of(piece.split(), piece.from(), piece.to()));
            work += piece.work();
            if (work >= target) {
                tasks.add(new Task(slices));
                slices.clear();
                work = 0;
            }
        }
        if (!slices.isEmpty()) {
            tasks.add(new Task(slices));
        }
        return tasks;
    }

    private Stream<Piece> cut(Split split, long target) {
        if (split instanceof Split.OfLanes lanes && workOf(lanes) > target) {
            return lanes.ranges().stream().flatMap(range -> cut(new Split.OfLane(lanes.source(), range), target));
        }
        if (!(split instanceof Split.OfFile ofFile)) {
            return Stream.of(new Piece(split, 0, Long.MAX_VALUE, workOf(split)));
        }
        long bytes = ofFile.file().bytes();
        // The last piece has no end, so that no row is lost should a manifest understate a file's size.
        return LongStream.range(0, Math.max(1, (bytes + target - 1) / target))
                .map(index -> index * target)
                .mapToObj(from -> new Piece(
                        split,
                        from,
                        from + target < bytes ? from + target : Long.MAX_VALUE,
                        Math.min(target, bytes - from) + openBytes));
    }

    private long workOf(Split split) {
        if (split instanceof Split.OfCache cached) {
            return cached.file().bytes() + openBytes;
        }
        return split instanceof Split.OfFile ofFile
                ? ofFile.file().bytes() + openBytes
                : split.mostRows() * BYTES_PER_LANE_ROW;
    }
}
