package io.fedcat.stores.jdbc;

import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range in many short transactions, so that a slow query holds nothing in the database. A committed revision
 * never changes, and each page checks that it is still there.
 */
final class PagedReader implements RowReader {
    private static final int PAGE_ROWS = 2048;

    private final Projection columns;
    private final Pages pages;

    private LaneRange rest;
    private List<StoredRow> page = List.of();
    private int index;

    interface Pages {
        List<StoredRow> first(LaneRange range, int limit);
    }

    PagedReader(LaneRange range, Projection columns, Pages pages) {
        this.rest = range;
        this.columns = columns;
        this.pages = pages;
    }

    @Override
    public @Nullable Row next() {
        if (index == page.size() && rest.length() > 0) {
            page = pages.first(rest, PAGE_ROWS);
            index = 0;
            rest = rest.onFrom(
                    page.size() < PAGE_ROWS
                            ? rest.to()
                            : page.get(PAGE_ROWS - 1).position() + 1);
        }
        if (index == page.size()) {
            return null;
        }
        // Converted before moving on, so that a row that does not fit cannot be skipped by asking again.
        Row row = page.get(index).toRow(rest.lane(), columns);
        index++;
        return row;
    }
}
