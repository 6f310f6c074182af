package io.fedcat.workers.origin;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.RowTooLongException;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.change.LaneRange;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Reads a range of a log or row store past the rows that do not fit the columns. */
public final class FittingRows {
    private FittingRows() {}

    /** Reads all of it, which checks each row. */
    public static void readAll(LaneRange range, Function<LaneRange, RowReader> open) {
        readEach(range, open, unneeded -> {}, soundButNotNeeded -> {});
    }

    /** Passes on each row that fits, and goes on after one that is too long for the heap. */
    public static void readEach(
            LaneRange range,
            Function<LaneRange, RowReader> open,
            Consumer<Row> action,
            Consumer<RowTooLongException> onTooLong) {
        for (LaneRange rest = range; rest.length() > 0; ) {
            try {
                readWhile(rest, open, row -> {
                    action.accept(row);
                    return true;
                });
                return;
            } catch (RowTooLongException e) {
                onTooLong.accept(e);
                rest = rest.onFrom(e.position() + 1);
            }
        }
    }

    /** @throws RowTooLongException since the caller would otherwise take such a row for one that the table never had */
    public static void readWhile(LaneRange range, Function<LaneRange, RowReader> open, Predicate<Row> goesOnAfter) {
        for (LaneRange rest = range; rest.length() > 0; ) {
            try (RowReader rows = open.apply(rest)) {
                Row row = rows.next();
                while (row != null && goesOnAfter.test(row)) {
                    row = rows.next();
                }
                return;
            } catch (RowTooLongException e) {
                throw e;
            } catch (MisfitException soundButOfAnotherType) {
                rest = rest.onFrom(soundButOfAnotherType.position() + 1);
            }
        }
    }
}
