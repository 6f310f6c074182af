package io.fedcat.stores.jdbc.postgres;

import io.fedcat.data.error.StoreException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;

/**
 * Refuses to write to a database that could lose or change rows through a setting that a transaction cannot override. The
 * checks run in every transaction that writes, since a reload or a failover can change the answers. Reading stays possible,
 * so that the rows can be moved out.
 *
 * <p>It also gives the table {@code lane}, which has no primary key, a replica identity. PostgreSQL refuses to update a table without
 * one while any publication covers it.
 *
 * @param durableWithoutFsync whether the operator vouches that the server's storage does not need {@code fsync}
 */
record WriteChecks(boolean durableWithoutFsync) {
    static final String DURABLE_WITHOUT_FSYNC = "fedcat.durable-without-fsync";

    /** SQL_ASCII keeps whatever bytes it is given. */
    private static final Set<String> ENCODINGS = Set.of("UTF8", "SQL_ASCII");

    private static final String QUERY = """
            SELECT current_setting('server_encoding'), current_setting('fsync'), (
                SELECT min(relnamespace::regnamespace || '.' || relname) FROM pg_class
                WHERE relpersistence <> 'p' AND oid = ANY (
                    ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = to_regclass('versions'))
                    || ARRAY[to_regclass('versions'), to_regclass('revisions'), to_regclass('lane'), to_regclass('fields')]::oid[])), EXISTS (
                SELECT FROM pg_class WHERE oid = to_regclass('lane') AND relreplident = 'd' AND pg_has_role(relowner, 'USAGE'))""";

    void require(Connection connection) throws SQLException {
        try (Statement sql = connection.createStatement();
                ResultSet found = sql.executeQuery(QUERY)) {
            found.next();
            if (!ENCODINGS.contains(found.getString(1))) {
                throw new StoreException(
                        "expected a database with the encoding UTF8; found %s, which cannot keep every string"
                                .formatted(found.getString(1)));
            }
            if (!durableWithoutFsync && !found.getString(2).equals("on")) {
                throw new StoreException(
                        ("expected PostgreSQL to have fsync on; found it off, so a power loss would lose saved rows."
                                        + " If the server's storage is durable without it, give the store the setting %s=true")
                                .formatted(DURABLE_WITHOUT_FSYNC));
            }
            if (found.getString(3) != null) {
                throw new StoreException(
                        "expected logged tables; found %1$s unlogged, so a crash would empty it. Run: ALTER TABLE %1$s SET LOGGED"
                                .formatted(found.getString(3)));
            }
            if (found.getBoolean(4)) {
                Sessions.execute(connection, "ALTER TABLE lane REPLICA IDENTITY FULL");
            }
        }
    }
}
