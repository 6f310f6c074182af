package io.fedcat.stores.jdbc.sql;

import java.sql.SQLException;

/** Adds rows to a SQL table, value by value. It holds a page of them at most, and sends the last ones when it is flushed. */
public interface RowSink {
    void nothing();

    void whole(long value);

    void real(double value);

    void text(byte[] utf8, int offset, int length);

    void binary(byte[] bytes, int offset, int length);

    void endRow() throws SQLException;

    void flush() throws SQLException;

    /** Whether the database may keep something other than it was given, so that the rows must be read back. */
    boolean mayChangeRows();
}
