package io.fedcat.stores.jdbc;

import java.sql.SQLException;

/**
 * Where each restored catalog has gone on in one lane. It gives the positions from there on to other rows, which a backup that is
 * restored after it, and that had those positions, must not take for its own.
 */
final class Rewinds {
    private static final String TABLE = "rewinds";

    private Rewinds() {}

    static void record(Transaction sql, long restoredAt, long end) throws SQLException {
        sql.execute("CREATE TABLE IF NOT EXISTS " + TABLE + " (restored BIGINT PRIMARY KEY, end_position BIGINT)");
        sql.execute("INSERT INTO " + TABLE + " VALUES (?, ?) ON CONFLICT DO NOTHING", restoredAt, end);
    }

    /** The first position that may have been given to another row since this revision, or the largest number. */
    static long firstReusedSince(Transaction sql, long revision) throws SQLException {
        if (sql.query(row -> true, sql.dialect().findTable(), TABLE).isEmpty()) {
            return Long.MAX_VALUE;
        }
        return sql
                .query(row -> row.getLong(1), "SELECT end_position FROM " + TABLE + " WHERE restored > ?", revision)
                .stream()
                .reduce(Long.MAX_VALUE, Math::min);
    }
}
