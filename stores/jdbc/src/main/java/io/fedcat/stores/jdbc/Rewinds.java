package io.fedcat.stores.jdbc;

import io.fedcat.model.change.LaneRange;
import java.sql.SQLException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * What each restored catalog has taken back in one lane. It gives the positions from its end on to other rows, and undoes the later
 * corrections of those below. A backup that is restored after it, and that had those rows, must not take what is left for its own.
 */
final class Rewinds {
    private static final String TABLE = "rewinds";
    private static final String UNDONE = "undone";
    private static final String FIELDS = "rewound_fields";

    private Rewinds() {}

    /**
     * It must come before the versions are erased.
     *
     * @param surviving the newest revision whose versions stay
     */
    static void record(Transaction sql, long restoredAt, long surviving, long end) throws SQLException {
        sql.execute("CREATE TABLE IF NOT EXISTS " + TABLE + " (restored BIGINT PRIMARY KEY, end_position BIGINT)");
        sql.execute("INSERT INTO " + TABLE + " VALUES (?, ?) ON CONFLICT DO NOTHING", restoredAt, end);
        sql.execute(
                "CREATE TABLE IF NOT EXISTS " + UNDONE
                        + " (fedcat_position BIGINT, restored BIGINT, first_revision BIGINT, PRIMARY KEY (fedcat_position, restored))");
        sql.execute("""
                INSERT INTO %s SELECT fedcat_position, %s, min(fedcat_since) FROM versions
                WHERE fedcat_position < ? AND fedcat_since > ? GROUP BY fedcat_position ON CONFLICT DO NOTHING""".formatted(UNDONE, restoredAt), end, surviving);
    }

    /** For a restored catalog that has written to the lane. If it found the lane empty, it has taken nothing back, and so left no record. */
    static void recordIfItWasEmpty(Transaction sql, long restoredAt) throws SQLException {
        if (!restores(sql).contains(restoredAt)) {
            record(sql, restoredAt, 0, 0);
        }
    }

    static void recordLastField(Transaction sql, long restoredAt, long number) throws SQLException {
        sql.execute("CREATE TABLE IF NOT EXISTS " + FIELDS + " (restored BIGINT PRIMARY KEY, last_field BIGINT)");
        sql.execute("INSERT INTO " + FIELDS + " VALUES (?, ?) ON CONFLICT DO NOTHING", restoredAt, number);
    }

    /** The number of the lane's last field when a restored catalog first wrote to it after this revision, or the largest number. */
    static long lastFieldBeforeRewindOf(Transaction sql, long revision) throws SQLException {
        if (!exists(sql, FIELDS)) {
            return Long.MAX_VALUE;
        }
        return sql
                .query(row -> row.getLong(1), "SELECT last_field FROM " + FIELDS + " WHERE restored > ?", revision)
                .stream()
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** The first position that may have been given to another row since this revision, or the largest number. */
    static long firstReusedSince(Transaction sql, long revision) throws SQLException {
        if (!exists(sql, TABLE)) {
            return Long.MAX_VALUE;
        }
        return sql
                .query(row -> row.getLong(1), "SELECT end_position FROM " + TABLE + " WHERE restored > ?", revision)
                .stream()
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** The first versions of the restored catalogs that have written to the lane. */
    static NavigableSet<Long> restores(Transaction sql) throws SQLException {
        return new TreeSet<>(
                exists(sql, TABLE) ? sql.query(row -> row.getLong(1), "SELECT restored FROM " + TABLE) : List.of());
    }

    /**
     * The positions of a range at which an earlier restore has erased a write that the range's revision had.
     *
     * @param restoredAt of the catalog that asks, whose own salvage may have set a write aside on purpose
     */
    static Set<Long> undoneIn(Transaction sql, LaneRange range, long restoredAt) throws SQLException {
        if (!exists(sql, UNDONE)) {
            return Set.of();
        }
        return Set.copyOf(sql.query(
                row -> row.getLong(1),
                """
                SELECT fedcat_position FROM %s WHERE fedcat_position >= ? AND fedcat_position < ?
                    AND first_revision <= ? AND restored > ? AND restored < ?""".formatted(UNDONE),
                range.from(),
                range.to(),
                range.revision(),
                range.revision(),
                restoredAt));
    }

    private static boolean exists(Transaction sql, String table) throws SQLException {
        return !sql.query(row -> true, sql.dialect().findTable(), table).isEmpty();
    }
}
