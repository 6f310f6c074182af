package io.fedcat.stores.jdbc;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchMemory;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.HeapSize;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.LaneRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range in many short transactions, so that a slow query holds nothing in the database. A committed revision
 * never changes, and each page checks that it is still there.
 */
final class PagedReader implements BatchReader {
    static final int PAGE_POSITIONS = 2048;

    /** A long range is read in pages of this length, several at a time. */
    private static final int LONG_PAGE = 6144;

    /** The rows below {@code end}, which is past the start of the range that was asked for, but may be short of its end. */
    record Page(List<StoredRow> rows, long end) {}

    private record Fitted(List<Batch> batches, long end) {}

    private final Projection columns;
    private final Function<LaneRange, Page> pages;
    private final ReadAhead<Fitted> ahead = new ReadAhead<>();
    private final Queue<Batch> batches = new ArrayDeque<>();

    /** Whoever reads many shorter ranges has threads of its own for them. */
    private final boolean isLong;

    private LaneRange rest;
    private long pagePositions;

    /** Where the pages that are being read ahead end. */
    private long askedUpTo;

    private PagedReader(LaneRange range, Projection columns, Function<LaneRange, Page> pages) {
        this.rest = range;
        this.columns = columns;
        this.pages = pages;
        this.isLong = range.length() > 4 * LONG_PAGE;
        this.pagePositions = isLong && fitsAPage(columns) ? LONG_PAGE : PAGE_POSITIONS;
    }

    static BatchReader of(LaneRange range, Projection columns, Function<LaneRange, Page> pages) {
        return new PagedReader(range, columns, pages);
    }

    @Override
    public @Nullable Batch next() {
        while (batches.isEmpty() && rest.length() > 0) {
            LaneRange page =
                    rest.upTo(ahead.firstAfter(rest.from()).orElse(rest.to())).upTo(rest.from() + pagePositions);
            if (isLong && pagePositions == LONG_PAGE) {
                askAfter(page.to());
            }
            // It moves on only once the page is here, so that asking again never skips a row.
            Fitted next = ahead.take(page.from()).orElseGet(() -> read(page));
            batches.addAll(next.batches());
            long got = next.end() - rest.from();
            pagePositions = Math.min(LONG_PAGE, next.end() < page.to() ? got : Math.max(pagePositions, 2 * got));
            rest = rest.onFrom(next.end());
        }
        if (rest.length() <= 0) {
            ahead.close();
        }
        return batches.poll();
    }

    @Override
    public void close() {
        ahead.close();
    }

    private void askAfter(long position) {
        for (askedUpTo = Math.max(askedUpTo, position); askedUpTo < rest.to(); askedUpTo += LONG_PAGE) {
            LaneRange page = rest.onFrom(askedUpTo).upTo(askedUpTo + LONG_PAGE);
            if (!ahead.tryStart(page.from(), () -> read(page))) {
                return;
            }
        }
    }

    /** It ends before a row that does not fit its columns, and fails if that is the first. */
    private Fitted read(LaneRange range) {
        Page page = pages.apply(range);
        List<Batch> fitted = new ArrayList<>();
        for (int first = 0; first < page.rows().size(); ) {
            List<StoredRow> rows = page.rows()
                    .subList(first, Math.min(first + Batch.MAX_ROWS, page.rows().size()));
            Batch.Builder batch = Batch.Builder.of(columns.types(), rows.size(), Long.MAX_VALUE);
            for (StoredRow row : rows) {
                try {
                    batch.add(row.toRow(range.lane(), columns));
                } catch (StoreException e) {
                    if (first + batch.row() == 0) {
                        throw e;
                    }
                    if (batch.row() > 0) {
                        fitted.add(batch.build());
                    }
                    return new Fitted(fitted, row.position());
                }
            }
            fitted.add(batch.build());
            first += rows.size();
        }
        return new Fitted(fitted, page.end());
    }

    /** Whether a long page could, were its values short. */
    private static boolean fitsAPage(Projection columns) {
        return LONG_PAGE * HeapSize.ofRow(Collections.nCopies(columns.size(), null)) <= BatchMemory.BATCH_BYTES;
    }
}
