package io.fedcat.stores.dead;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Which row of a file has each origin. Rows mostly keep the order in which they arrived, so it holds runs: consecutive rows with
 * consecutive positions of one lane. Finding dead rows takes time for those that lie among its origins, and not for the file's size.
 */
public final class OriginRuns {
    private static final int ROW_BITS = 31;
    private static final int HEAP_PER_BLOCK = 100;

    /** In ascending order. Each has the lower half of its first position, and below that its first row. No origin is in a file twice. */
    private final Map<Block, long[]> runs;

    /** The first row of each run, and the number of all rows. */
    private final RoaringBitmap starts;

    private OriginRuns(Map<Block, long[]> runs, RoaringBitmap starts) {
        this.runs = runs;
        this.starts = starts;
    }

    /** Reads all the batches, and closes them. */
    public static OriginRuns of(BatchReader batches) {
        Builder runs = new Builder();
        try (batches) {
            for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
                for (int row = 0; row < batch.size(); row++) {
                    runs.add(batch.originSource(row), batch.originLane(row), batch.originPosition(row));
                }
            }
        }
        return runs.build();
    }

    /** The numbers of the rows that have these origins. */
    public RoaringBitmap rowsOf(DeadSet dead) {
        return rowsOf(dead, (block, low) -> {});
    }

    /** Those of some origins that the file has, with their rows. */
    public Optional<SettledDeaths.InFile> find(DataFile file, DeadSet origins) {
        DeadSet.Builder found = new DeadSet.Builder();
        RoaringBitmap rows = rowsOf(origins, found::add);
        return rows.isEmpty() ? Optional.empty() : Optional.of(new SettledDeaths.InFile(file, rows, found.build()));
    }

    /** Below 0 if an origin comes before the file's rows of its lane, above 0 if after the last run's start, and otherwise 0. */
    public int sideOf(Origin origin) {
        long[] ofBlock = runs.get(Block.of(origin.source(), origin.lane(), origin.position()));
        long low = Integer.toUnsignedLong((int) origin.position());
        if (ofBlock == null) {
            return 0;
        }
        return low < ofBlock[0] >>> ROW_BITS ? -1 : low > ofBlock[ofBlock.length - 1] >>> ROW_BITS ? 1 : 0;
    }

    private RoaringBitmap rowsOf(DeadSet dead, ObjIntConsumer<Block> found) {
        RoaringBitmap rows = new RoaringBitmap();
        runs.forEach((block, ofBlock) -> {
            RoaringBitmap positions = dead.in(block);
            if (positions != null) {
                addRows(ofBlock, positions.getIntIterator(), rows, low -> found.accept(block, low));
            }
        });
        return rows;
    }

    private void addRows(long[] ofBlock, PeekableIntIterator dead, RoaringBitmap rows, IntConsumer found) {
        for (int run = 0; run < ofBlock.length; run++) {
            dead.advanceIfNeeded((int) (ofBlock[run] >>> ROW_BITS));
            if (!dead.hasNext()) {
                return;
            }
            // No row has the highest number, so this finds the last run that begins at or before the position.
            run = -2 - Arrays.binarySearch(ofBlock, run, ofBlock.length, peek(dead) << ROW_BITS | Integer.MAX_VALUE);
            int first = (int) (ofBlock[run] & Integer.MAX_VALUE);
            long shift = first - (ofBlock[run] >>> ROW_BITS);
            for (long end = starts.nextValue(first + 1); dead.hasNext() && peek(dead) + shift < end; dead.next()) {
                rows.add((int) (peek(dead) + shift));
                found.accept(dead.peekNext());
            }
        }
    }

    private static long peek(PeekableIntIterator positions) {
        return Integer.toUnsignedLong(positions.peekNext());
    }

    public long heapBytes() {
        return starts.getLongSizeInBytes()
                + runs.values().stream()
                        .mapToLong(some -> HEAP_PER_BLOCK + (long) Long.BYTES * some.length)
                        .sum();
    }

    /** It is given the origin of each of a file's rows, in order. */
    public static final class Builder {
        private final Map<Block, LongStream.Builder> runs = new HashMap<>();
        private final RoaringBitmap starts = new RoaringBitmap();
        private String lastSource = "";
        private int lastLane;
        private long nextPosition;
        private int rows;

        public void add(String source, int lane, long position) {
            if (position != nextPosition || (int) position == 0 || lane != lastLane || !source.equals(lastSource)) {
                runs.computeIfAbsent(Block.of(source, lane, position), none -> LongStream.builder())
                        .add(Integer.toUnsignedLong((int) position) << ROW_BITS | rows);
                starts.add(rows);
                lastSource = source;
                lastLane = lane;
            }
            nextPosition = position + 1;
            rows = Math.incrementExact(rows);
        }

        /** Adds rows with the positions that follow the last one added. */
        public void continueBy(int count) {
            if ((nextPosition - 1) >> Integer.SIZE == (nextPosition - 1 + count) >> Integer.SIZE) {
                nextPosition += count;
                rows = Math.addExact(rows, count);
            } else {
                for (int i = 0; i < count; i++) {
                    add(lastSource, lastLane, nextPosition);
                }
            }
        }

        /** Adds the rows of the file's next part. That builder must not be used again. */
        public void addAll(Builder next) {
            int before = rows;
            rows = Math.addExact(rows, next.rows);
            next.runs.forEach((block, some) -> some.build()
                    .map(run -> run + before)
                    .forEach(runs.computeIfAbsent(block, none -> LongStream.builder())));
            starts.or(RoaringBitmap.addOffset(next.starts, before));
            nextPosition = 0;
        }

        public OriginRuns build() {
            Map<Block, long[]> sorted = new HashMap<>();
            runs.forEach(
                    (block, some) -> sorted.put(block, some.build().sorted().toArray()));
            starts.add(rows);
            starts.runOptimize();
            return new OriginRuns(sorted, starts);
        }
    }
}
