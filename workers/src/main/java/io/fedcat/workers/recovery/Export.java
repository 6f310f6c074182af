package io.fedcat.workers.recovery;

import java.util.SortedMap;

/**
 * How many rows an export has in each of its directories.
 *
 * @param missing the newest versions of rows that the table lacks, which are meant to be ingested
 * @param other other versions of rows, such as lost corrections, and rows whose key the table has
 * @param deleted rows that the table shows, though they had been deleted
 * @param unreadable by name, the files and SQL tables whose rows may not all be in it, with the reasons
 */
public record Export(long missing, long other, long deleted, SortedMap<String, String> unreadable) {
    /** The number by which a discard gives them up. */
    public long rows() {
        return missing + other + deleted;
    }
}
