package io.fedcat.stores.jdbc;

import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range in many short transactions, so that a slow query holds nothing in the database. A committed revision
 * never changes, and each page checks that it is still there.
 */
final class PagedReader implements RowReader {
    static final int PAGE_POSITIONS = 2048;

    /** Dozens of readers may each hold a page, and a database's driver another. */
    static final long PAGE_BYTES = Math.min(4 << 20, Runtime.getRuntime().maxMemory() / 256);

    /** The rows below {@code end}, which is past the start of the range that was asked for, but may be short of its end. */
    record Page(List<StoredRow> rows, long end) {}

    private final Projection columns;
    private final Function<LaneRange, Page> pages;

    private LaneRange rest;
    private List<StoredRow> page = List.of();
    private int index;

    PagedReader(LaneRange range, Projection columns, Function<LaneRange, Page> pages) {
        this.rest = range;
        this.columns = columns;
        this.pages = pages;
    }

    @Override
    public @Nullable Row next() {
        while (index == page.size()) {
            if (rest.length() <= 0) {
                return null;
            }
            Page next = pages.apply(rest.upTo(rest.from() + PAGE_POSITIONS));
            page = next.rows();
            index = 0;
            rest = rest.onFrom(next.end());
        }
        // Converted before moving on, so that a row that does not fit cannot be skipped by asking again.
        Row row = page.get(index).toRow(rest.lane(), columns);
        index++;
        return row;
    }
}
