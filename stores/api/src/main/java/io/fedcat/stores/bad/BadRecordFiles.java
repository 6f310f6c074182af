package io.fedcat.stores.bad;

import io.fedcat.data.error.MissingDataException;
import java.util.List;

/**
 * The files in which a file store keeps its table's bad records. No cut names them, and no collector frees them while the table has
 * the store. A file is written before its records' positions die, so one may have records that are not dead, or that another has too.
 */
public interface BadRecordFiles {
    /**
     * Writes a durable file, reads it back, and gives its name.
     *
     * @param records {@code count} of them, as {@link BadRecord#write} gave them
     */
    String write(long token, int count, byte[] records);

    /** The same, for records that a screening publisher kills. The name has {@link io.fedcat.model.table.DeadFile#SCREENED}. */
    String writeScreened(long token, int count, byte[] records);

    List<String> names();

    /** Those that were written and never {@linkplain #delete deleted}, and of which the store's listing has no copy. Deleting one gives it up. */
    List<String> lost();

    /** @throws MissingDataException if any is {@link #lost} */
    default void requireAll() {
        List<String> lost = lost();
        if (!lost.isEmpty()) {
            throw new MissingDataException(
                    ("expected the file store to have %d more files of bad records, such as bad-records/%s; found that it lacks them."
                                    + " Restore them from a copy. If there is none, or an earlier release has moved them: fedcat salvage TABLE")
                            .formatted(lost.size(), lost.get(0)));
        }
    }

    /** @throws io.fedcat.data.error.MissingDataException if it is gone or damaged */
    List<BadRecord> read(String name);

    void delete(String name);
}
