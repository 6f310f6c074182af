package io.fedcat.stores.jdbc.sql;

import io.fedcat.model.schema.ColumnType;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** What differs between databases. All of them hold four kinds of value: whole numbers, doubles, text and bytes. */
public interface Dialect {
    /** What follows the columns of a table that is read in the order of its primary key. */
    String orderedTableOptions();

    /** The definition of a column that also holds every type that {@code type} widens to, and changes none of their values. */
    String column(String quotedName, ColumnType type);

    /** The SQL for the server's time in milliseconds. It is 0 if there is no server, since a writer's clock proves nothing. */
    String clockMs();

    /**
     * The SQL for the bytes of a text or binary value, by which the rows of one fetch are bounded. It is empty if the driver holds
     * only one row at a time.
     */
    Optional<String> bytesOf(String expression, ColumnType type);

    /** How many rows of a few numbers a result may have. A driver that keeps them all takes many times their bytes. */
    default int mostRowsInResult() {
        return 1 << 30;
    }

    /** Whether a statement failed because of the size of one of its rows, or of that row's key. */
    default boolean isTooLarge(SQLException failure) {
        return false;
    }

    /** How many bytes of values that it cannot shorten a row may have. */
    default long mostBytesInRow() {
        return Long.MAX_VALUE;
    }

    /** Tests whether some expressions have one of these lists of values, in a way that uses their index whatever the statistics say. */
    Condition among(List<String> expressions, List<List<Object>> values);

    /** The lane's parts, if the database can have any. */
    default Optional<Parts> parts(Connection connection) {
        return Optional.empty();
    }

    /**
     * A quicker way than {@code INSERT} to add rows to a table, if there is one.
     *
     * @param table {@code versions}, or a part that this transaction has added
     */
    default Optional<RowSink> bulk(Connection connection, String table, List<String> quotedColumns, List<Kind> kinds)
            throws SQLException {
        return Optional.empty();
    }

    /** A query that gives a row if the lane has the SQL table that its one parameter names. */
    String findTable();

    /** What to store for a value that the database cannot keep as it is. */
    Object encode(Object value);

    Object decode(Object stored);
}
