package io.fedcat.workers.load;

import io.fedcat.data.row.RowSource;
import io.fedcat.model.schema.Column;
import io.fedcat.workers.input.WriterNotes;
import java.io.IOException;
import java.util.List;

/** A user's file, as pieces that threads can read side by side. Every release must cut a file alike, or a load could not be resumed by another. */
interface Pieces {
    /**
     * @param end the byte at which it ends
     * @param weight roughly the bytes that its rows take as batches
     */
    record Extent(long end, long weight) {}

    /** Those of the columns that it has. */
    List<String> names();

    List<Extent> extents();

    default WriterNotes notes() {
        return WriterNotes.NONE;
    }

    /** How many rows come before a piece. Only a file that has {@link #notes} knows. */
    default long rowsBefore(int piece) {
        return 0;
    }

    /** @param places of the {@link #names} among the columns, or -1 to leave one out */
    RowSource read(int piece, int[] places, List<Column> columns) throws IOException;
}
