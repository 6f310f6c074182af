package io.fedcat.engines.duckdb;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBScalarFunction;
import org.duckdb.DuckDBWritableVector;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Lets DuckDB read a file that has dead rows by itself. Given the number of one of the present query's masks and a row's, it gives true
 * for a dead row. It leaves a live one null, since the driver takes a lock for each value that is written. See journal/decisions/dead-origins.md.
 */
final class MaskFunction implements DuckDBScalarFunction {
    static final String NAME = "fedcat_mask";

    private final List<RoaringBitmap> masks = new CopyOnWriteArrayList<>();

    /** Returns the condition that passes the live rows of a {@code read_parquet} of files with these masks, in order. */
    synchronized String add(List<RoaringBitmap> ofFiles) {
        int first = masks.size();
        masks.addAll(ofFiles);
        return "%s(CAST(file_index AS integer) + %s, file_row_number) IS NULL".formatted(NAME, first);
    }

    void clear() {
        masks.clear();
    }

    @Override
    public void apply(DuckDBDataChunkReader input, DuckDBWritableVector output) {
        DuckDBReadableVector files = input.vector(0);
        DuckDBReadableVector rows = input.vector(1);
        int count = (int) input.rowCount();
        // Rows come in ascending runs of one file, and most come in one.
        for (int i = 0; i < count; ) {
            int file = files.getInt(i);
            long row = rows.getLong(i);
            PeekableIntIterator dead = masks.get(file).getIntIterator();
            long nextDead = -1;
            long previous;
            do {
                if (nextDead < row) {
                    dead.advanceIfNeeded((int) row);
                    nextDead = dead.hasNext() ? dead.peekNext() : Long.MAX_VALUE;
                }
                if (nextDead == row) {
                    output.setBoolean(i, true);
                }
                previous = row;
                i++;
                row = i < count && files.getInt(i) == file ? rows.getLong(i) : -1;
            } while (row >= previous);
        }
    }
}
