package io.fedcat.stores.jdbc;

import java.sql.SQLException;
import java.util.List;

/** A lane's copy of the note of {@link io.fedcat.stores.RowStore#notePlaces}, within one transaction. */
final class PlaceNote {
    private static final String TABLE = "places";

    private PlaceNote() {}

    /** The note, unless the lane has none from this version or a later one. */
    static List<String> readSince(Transaction sql, long since) throws SQLException {
        return sql.query(row -> true, sql.dialect().findTable(), TABLE).isEmpty()
                ? List.of()
                : sql.query(
                        row -> String.valueOf(row.getString(1)),
                        "SELECT note FROM " + TABLE + " WHERE since >= ?",
                        since);
    }

    static void write(Transaction sql, long since, String note) throws SQLException {
        sql.execute("CREATE TABLE IF NOT EXISTS " + TABLE + " (since BIGINT PRIMARY KEY, note TEXT)");
        sql.execute("INSERT INTO " + TABLE + " VALUES (?, ?) ON CONFLICT DO NOTHING", since, note);
        sql.execute("DELETE FROM " + TABLE + " WHERE since < ?", since);
    }
}
