package io.fedcat.stores;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowLength;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.table.LaneBounds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The next revision of one row-store lane. Its writer must read the lane's bounds after its claim was granted. Every revision
 * must be staged, even one with no rows.
 *
 * <p>A claim stages a lane only once, and the store refuses a second staging. The revision's number is therefore unique, so a
 * store that has lost the revision cannot mistake an abandoned staging for it.
 *
 * @param token of the write claim on the lane
 * @param end the lane's committed {@code end}
 * @param base the lane's committed revision.
 * @param rows those from {@code end} on are new, and one below it replaces the row at its position
 * @param deleted positions below {@code end}
 * @param updated rows below {@code end} that get some new values, in the order of their positions
 * @param appended new rows that fit the columns already, as a reader's do. They take the positions after {@code rows}, whatever their own.
 * @param level the catalog's, which says what layouts the store may write
 */
public record Revision(
        long token,
        int lane,
        long end,
        long base,
        List<Row> rows,
        List<Long> deleted,
        List<Update> updated,
        List<Batch> appended,
        FormatLevel level) {
    /**
     * The store reads the rest of the row itself, so that a writer need not hold all the rows that it corrects.
     *
     * @param values by the column's place in the schema
     */
    public record Update(long position, Map<Integer, @Nullable Object> values) {
        /** A row that is longer than any that fedcat writes can still be corrected, if it does not grow. */
        public Row applyTo(Row row) {
            List<@Nullable Object> next = new ArrayList<>(row.values());
            values.forEach(next::set);
            if (RowLength.of(next) > RowLength.of(row.values())) {
                RowLength.requireWritable(next);
            }
            return row.with(next);
        }
    }

    public Revision {
        rows = List.copyOf(rows);
        deleted = List.copyOf(deleted);
        updated = List.copyOf(updated);
        appended = List.copyOf(appended);
    }

    /** A revision without batches, at the newest level. */
    public Revision(
            long token, int lane, long end, long base, List<Row> rows, List<Long> deleted, List<Update> updated) {
        this(token, lane, end, base, rows, deleted, updated, List.of(), FormatLevel.NEWEST);
    }

    /** A revision of whole rows. */
    public Revision(long token, int lane, long end, long base, List<Row> rows, List<Long> deleted) {
        this(token, lane, end, base, rows, deleted, List.of());
    }

    /** The lane's revision once this one is committed. */
    public long number() {
        return LaneBounds.revisionAfter(base, token);
    }

    /** The lane's {@code end} once this revision is committed. */
    public long newEnd() {
        return firstAppended() + appended.stream().mapToLong(Batch::size).sum();
    }

    /** The positions whose rows it changes or deletes, in order. */
    public List<Long> corrected() {
        return Stream.of(
                        rows.stream().map(Row::position).filter(position -> position < end),
                        deleted.stream(),
                        updated.stream().map(Update::position))
                .flatMap(some -> some)
                .sorted()
                .toList();
    }

    /** The position of the first row of {@link #appended}. */
    public long firstAppended() {
        return rows.stream().mapToLong(row -> row.position() + 1).reduce(end, Math::max);
    }
}
