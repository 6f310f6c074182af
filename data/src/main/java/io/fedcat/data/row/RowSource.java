package io.fedcat.data.row;

import java.io.IOException;

/** The rows of a user's file, which may have only some of a table's columns. One thread at a time may use it. */
public interface RowSource extends AutoCloseable {
    /**
     * Sets the file's columns in some of the batch's next rows, which it does not end. Returns how many, or 0 after the last row.
     *
     * @throws IllegalArgumentException that names the column, if a value does not fit
     */
    int setNext(Batch.Builder batch) throws IOException;

    /** Where a row is in the file, as in {@code line 7}. It counts back from the last that was set, or that failed. */
    String place(int rowsBack);

    @Override
    void close() throws IOException;
}
