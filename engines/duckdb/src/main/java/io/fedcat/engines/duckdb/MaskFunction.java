package io.fedcat.engines.duckdb;

import java.nio.LongBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBScalarFunction;
import org.duckdb.DuckDBWritableVector;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Lets DuckDB read a file that has dead rows by itself. Given the number of a scan's first mask, a file's index and a row's number, it gives
 * null for a live row, and a value for a dead one. So its whole result is one bit a row. See journal/decisions/dead-origins.md.
 */
final class MaskFunction implements DuckDBScalarFunction {
    static final String NAME = "fedcat_mask";

    private final List<LiveCopies.Masked> masks = new CopyOnWriteArrayList<>();

    /** Returns the condition that passes the live rows of a {@code read_parquet} of files with these masks, in order. */
    synchronized String add(List<LiveCopies.Masked> ofFiles) {
        int first = masks.size();
        masks.addAll(ofFiles);
        return "%s(%s, file_index, file_row_number) IS NULL".formatted(NAME, first);
    }

    void clear() {
        masks.clear();
    }

    @Override
    public void apply(DuckDBDataChunkReader input, DuckDBWritableVector output) {
        int count = (int) input.rowCount();
        LongBuffer files = VectorMemory.longsOf(input.vector(1));
        LongBuffer rows = VectorMemory.longsOf(input.vector(2));
        int firstMask = input.vector(0).getInt(0);
        long[] isDead = new long[(count + Long.SIZE - 1) / Long.SIZE];
        // Rows come in ascending runs of one file, and most come in one.
        for (int from = 0; from < count; ) {
            int to = endOfRun(files, rows, from, count);
            LiveCopies.Masked masked = masks.get(firstMask + (int) files.get(from));
            masked.calls().increment();
            mark(masked.file().dead(), rows, from, to, isDead);
            from = to;
        }
        VectorMemory.validityOf(output).put(isDead);
    }

    private static int endOfRun(LongBuffer files, LongBuffer rows, int from, int count) {
        int to = from + 1;
        while (to < count && files.get(to) == files.get(to - 1) && rows.get(to) > rows.get(to - 1)) {
            to++;
        }
        return to;
    }

    private static void mark(RoaringBitmap mask, LongBuffer rows, int from, int to, long[] isDead) {
        int first = (int) rows.get(from);
        if (rows.get(to - 1) - first == to - 1 - from) {
            mask.forEachInRange(first, to - from, (int row) -> set(isDead, from + row - first));
            return;
        }
        PeekableIntIterator dead = mask.getIntIterator();
        long nextDead = -1;
        for (int i = from; i < to; i++) {
            long row = rows.get(i);
            if (nextDead < row) {
                dead.advanceIfNeeded((int) row);
                nextDead = dead.hasNext() ? dead.peekNext() : Long.MAX_VALUE;
            }
            if (nextDead == row) {
                set(isDead, i);
            }
        }
    }

    private static void set(long[] bits, int index) {
        bits[index / Long.SIZE] |= 1L << index;
    }
}
