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

    private final Projection columns;
    private final Function<LaneRange, List<StoredRow>> pages;

    private LaneRange rest;
    private List<StoredRow> page = List.of();
    private int index;

    PagedReader(LaneRange range, Projection columns, Function<LaneRange, List<StoredRow>> pages) {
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
            LaneRange next = rest.upTo(rest.from() + PAGE_POSITIONS);
            page = pages.apply(next);
            index = 0;
            rest = rest.onFrom(next.to());
        }
        // Converted before moving on, so that a row that does not fit cannot be skipped by asking again.
        Row row = page.get(index).toRow(rest.lane(), columns);
        index++;
        return row;
    }
}
