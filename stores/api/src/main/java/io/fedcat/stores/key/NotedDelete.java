package io.fedcat.stores.key;

import io.fedcat.model.table.Edits;
import io.fedcat.stores.row.Origin;
import java.util.List;

/**
 * A delete that a plain table has published, and that counts once the table is keyed again. It is stored as a {@link Grave}.
 *
 * @param log a hash of its source's name
 * @param editsWritten how many rows edits had added before it
 * @param isARow whether the plain table shows the record as a row, as it does all but a tombstone
 */
public record NotedDelete(long log, int lane, long position, long editsWritten, boolean isARow) {
    /** In place of the ids of order columns, in the name of a file of them. No column has the id 0. */
    public static final List<Integer> ORDER_BY = List.of(0, 0, 0);

    public static NotedDelete of(Origin record, long editsWritten, boolean isARow) {
        return new NotedDelete(record.source().hashCode(), record.lane(), record.position(), editsWritten, isARow);
    }

    public static NotedDelete in(Grave grave) {
        long[] numbers = new long[ORDER_BY.size()];
        grave.order().write(numbers, 0);
        return new NotedDelete(numbers[0], grave.lane(), numbers[1], numbers[2], grave.kind() == Grave.Kind.CLOSED);
    }

    public Grave asGrave() {
        return new Grave(
                isARow ? Grave.Kind.CLOSED : Grave.Kind.OPEN,
                new Order(new long[] {log, position, editsWritten}),
                lane);
    }

    public boolean isAt(Origin row) {
        return sharesALaneWith(row) && row.position() == position;
    }

    /** Whether it is known to have arrived after a row. */
    public boolean follows(Origin row) {
        return row.source().equals(Edits.SOURCE)
                ? row.position() < editsWritten
                : sharesALaneWith(row) && row.position() <= position;
    }

    public boolean sharesALaneWith(Origin row) {
        return row.source().hashCode() == log && row.lane() == lane;
    }
}
