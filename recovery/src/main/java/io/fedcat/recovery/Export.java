package io.fedcat.recovery;

import java.util.List;
import java.util.SortedMap;

/**
 * How many rows an export has in each of its directories.
 *
 * @param missing the newest versions of rows that the table lacks, which are meant to be ingested
 * @param unsure in their place, if there are doubts
 * @param other other versions of rows, such as lost corrections, and rows whose key the table has
 * @param deleted rows that the table shows, though they had been deleted
 * @param unreadable by name, the files and SQL tables whose rows may not all be in it, with the reasons
 * @param doubts why the table may have some of the rows that it seems to lack, or may lack others
 */
public record Export(
        long missing,
        long unsure,
        long other,
        long deleted,
        SortedMap<String, String> unreadable,
        List<String> doubts) {
    public boolean isUnsure() {
        return !doubts.isEmpty();
    }

    /** The number by which a discard gives them up. */
    public long rows() {
        return missing + unsure + other + deleted;
    }
}
