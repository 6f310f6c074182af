package io.fedcat.data.row;

import io.fedcat.model.table.Author;
import io.fedcat.model.table.Edits;

/**
 * Where a row entered its table. Hand-offs, corrections and compaction keep it, so no two rows of a cut share one.
 *
 * @param source the name of the log or row store that first published it
 */
public record Origin(String source, int lane, long position) {
    /** The origin of the rows in files that were attached. */
    public static final Origin UNKNOWN = new Origin("", -1, -1);

    public Author author() {
        if (!source.equals(Edits.SOURCE) || lane == Author.RECORD.lane()) {
            return Author.RECORD;
        }
        return lane == Author.LOAD.lane() ? Author.LOAD : Author.STATEMENT;
    }

    /** The origin so many positions later. */
    public Origin plus(long positions) {
        return new Origin(source, lane, position + positions);
    }
}
