package io.fedcat.stores.row;

import java.io.IOException;

/** The rows of a user's file, which may have only some of a table's columns. One thread at a time may use it. */
public interface RowSource extends AutoCloseable {
    /**
     * Sets the file's columns in the batch's next row, which it does not end, or returns false after the last row.
     *
     * @throws IllegalArgumentException that names the column, if a value does not fit
     */
    boolean setNext(Batch.Builder batch) throws IOException;

    /** Where in the file it stands, as in {@code line 7}. */
    String place();

    @Override
    void close() throws IOException;
}
