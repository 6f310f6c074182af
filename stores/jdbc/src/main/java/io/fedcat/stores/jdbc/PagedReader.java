package io.fedcat.stores.jdbc;

import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.Projection;
import java.util.List;
import java.util.function.Function;

/**
 * Reads a range in many short transactions, so that a slow query holds nothing in the database. A committed revision
 * never changes, and each page checks that it is still there.
 */
final class PagedReader implements BatchReader.Filler {
    static final int PAGE_POSITIONS = 2048;

    /** Pages grow up to this while their rows are short, since each costs a transaction. */
    private static final int LONGEST_PAGE = 16_384;

    /** The rows below {@code end}, which is past the start of the range that was asked for, but may be short of its end. */
    record Page(List<StoredRow> rows, long end) {}

    private final Projection columns;
    private final Function<LaneRange, Page> pages;

    private LaneRange rest;
    private List<StoredRow> page = List.of();
    private int index;
    private long pagePositions = PAGE_POSITIONS;

    private PagedReader(LaneRange range, Projection columns, Function<LaneRange, Page> pages) {
        this.rest = range;
        this.columns = columns;
        this.pages = pages;
    }

    static BatchReader of(LaneRange range, Projection columns, Function<LaneRange, Page> pages) {
        return BatchReader.of(columns.types(), range.length(), new PagedReader(range, columns, pages));
    }

    @Override
    public boolean addNext(Batch.Builder batch) {
        while (index == page.size()) {
            if (rest.length() <= 0) {
                return false;
            }
            Page next = pages.apply(rest.upTo(rest.from() + pagePositions));
            pagePositions = Math.min(2 * (next.end() - rest.from()), LONGEST_PAGE);
            page = next.rows();
            index = 0;
            rest = rest.onFrom(next.end());
        }
        // Converted before moving on, so that a row that does not fit cannot be skipped by asking again.
        batch.add(page.get(index).toRow(rest.lane(), columns));
        if (++index == page.size()) {
            batch.finish();
        }
        return true;
    }
}
