package io.fedcat.stores;

import io.fedcat.data.row.Origin;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes the rows that a store has {@linkplain Store#kept kept}. They come with the fields that the store has for them, since their
 * writer may have had other columns than the table has now.
 */
public interface KeptRows {
    /**
     * @param field as a mapping would name it
     * @param name of the column that it was written for. A row store knows only the field.
     * @param value of a {@link io.fedcat.data.row.Values class} that a column can have. A row store gives text for all but whole
     *     numbers, doubles and bytes.
     */
    record Value(String field, String name, @Nullable Object value) {}

    /**
     * One version of a row.
     *
     * @param place the file or SQL table that has it
     * @param token that it was written under, or that it was deleted under
     * @param restoredAt the first version of the restored catalog that had the token, as far as the store knows, or 0
     * @param deleted whether this says that the row was deleted
     */
    record Kept(String place, Origin origin, long token, long restoredAt, boolean deleted, List<Value> values) {}

    void add(Kept row);

    /** Takes a deletion that may never have been saved. */
    default void addUnsureDeletion(Kept row) {
        add(row);
    }

    /** Takes the keys of a log's record that no column reads, but that one may have read before. They matter only if its row is not shown. */
    default void addUnread(Kept keys) {}

    /** Says that a discard has given up the rows of a file, before a later restore or salvage kept it again. */
    default void wasDiscarded(String place) {}

    /** Says that some rows of a file or a SQL table could not be read. Others of its rows may have been added. */
    void unreadable(String place, String why);
}
