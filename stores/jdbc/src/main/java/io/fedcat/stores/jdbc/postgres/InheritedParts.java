package io.fedcat.stores.jdbc.postgres;

import io.fedcat.stores.jdbc.sql.Parts;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Parts that inherit from {@code versions}, each named {@code versions_FROM_TO} after its positions. Unlike partitions they leave
 * {@code versions} an ordinary table, so a lane needs no migration, and small stagings and corrections need no part.
 * See journal/decisions/rows-in-bulk.md.
 */
final class InheritedParts implements Parts {
    /** For fewer rows, making the table costs more than it saves. */
    private static final long FEWEST_ROWS = 20_000;

    /** Every statement locks and plans each part, and every search by key asks each one. */
    private static final int MOST_PARTS = 32;

    /** In the order in which a reader locks them. */
    private static final String LIST = """
            SELECT split_part(relname, '_', 2)::bigint, split_part(relname, '_', 3)::bigint FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid
            WHERE inhparent = 'versions'::regclass AND relname ~ '^versions_[0-9]+_[0-9]+$' ORDER BY inhrelid""";

    /** A part would have none of the table's triggers, nor its tablespace, and a subscriber would stop at a table that it lacks. */
    private static final String MAY_ADD = """
            SELECT FROM pg_class WHERE oid = 'versions'::regclass AND NOT relhastriggers AND reltablespace = 0
                AND relowner = (SELECT oid FROM pg_roles WHERE rolname = current_user) AND NOT EXISTS (SELECT FROM pg_publication)""";

    /**
     * The checks let the planner pass over a part, also for a statement that hides the positions from their index by a sum. Its rows are
     * frozen as they are copied, and each is updated once at most, so a vacuum would find nothing worth its time.
     */
    private static final String CREATE = """
            CREATE TABLE %1$s (CHECK (fedcat_position >= %2$s AND fedcat_position < %3$s
                AND fedcat_position + 0 >= %2$s AND fedcat_position + 0 < %3$s AND fedcat_origin_source IS NOT NULL))
            INHERITS (versions) WITH (autovacuum_enabled = false)""";

    private final Connection connection;

    private record Part(long from, long to) {
        String name() {
            return "versions_" + from + "_" + to;
        }
    }

    InheritedParts(Connection connection) {
        this.connection = connection;
    }

    @Override
    public Optional<String> add(long from, long to) throws SQLException {
        if (to - from < FEWEST_ROWS) {
            return Optional.empty();
        }
        List<Part> all = list();
        if (all.size() >= MOST_PARTS || all.contains(new Part(from, to))) {
            return Optional.empty();
        }
        try (Statement sql = connection.createStatement();
                ResultSet may = sql.executeQuery(MAY_ADD)) {
            if (!may.next()) {
                return Optional.empty();
            }
        }
        String name = new Part(from, to).name();
        Sessions.execute(connection, CREATE.formatted(name, from, to));
        return Optional.of(name);
    }

    @Override
    public void index(String part, List<String> key) throws SQLException {
        Sessions.execute(connection, """
                SET LOCAL max_parallel_maintenance_workers = 0;
                ALTER TABLE %1$s ADD PRIMARY KEY (fedcat_position, fedcat_since) WITH (fillfactor = 100);
                CREATE INDEX ON %1$s (fedcat_until) WHERE fedcat_until IS NOT NULL""".formatted(part));
        if (!key.isEmpty()) {
            Sessions.execute(connection, "CREATE INDEX ON %s (%s)".formatted(part, String.join(", ", key)));
        }
    }

    @Override
    public void dropFrom(long position) throws SQLException {
        drop(list().stream().filter(part -> part.from() >= position).toList());
    }

    @Override
    public long deleteBelow(long position) throws SQLException {
        List<Part> all = list();
        List<Part> whole = all.stream().filter(part -> part.to() <= position).toList();
        long deleted = whole.stream().mapToLong(part -> part.to() - part.from()).sum();
        try (Statement sql = connection.createStatement()) {
            deleted += sql.executeUpdate("DELETE FROM ONLY versions WHERE fedcat_position < " + position);
            for (Part part : all) {
                if (part.from() < position && position < part.to()) {
                    deleted += sql.executeUpdate("DELETE FROM " + part.name() + " WHERE fedcat_position < " + position);
                }
            }
        }
        drop(whole);
        return deleted;
    }

    /** A dump, or anybody's long query, keeps a table from being dropped. Waiting for it would stop the lane, so the parts are emptied. */
    private void drop(List<Part> parts) throws SQLException {
        if (parts.isEmpty()) {
            return;
        }
        Savepoint before = connection.setSavepoint();
        try {
            Sessions.execute(
                    connection,
                    "SET LOCAL lock_timeout = '300ms'; DROP TABLE %s; %s"
                            .formatted(
                                    String.join(
                                            ", ", parts.stream().map(Part::name).toList()),
                                    Sessions.USUAL_LOCK_TIMEOUT));
        } catch (SQLException e) {
            if (!Sessions.LOCK_TIMEOUT.equals(e.getSQLState())) {
                throw e;
            }
            connection.rollback(before);
            for (Part part : parts) {
                Sessions.execute(connection, "DELETE FROM " + part.name());
            }
        }
        connection.releaseSavepoint(before);
    }

    private List<Part> list() throws SQLException {
        List<Part> parts = new ArrayList<>();
        try (Statement sql = connection.createStatement();
                ResultSet found = sql.executeQuery(LIST)) {
            while (found.next()) {
                parts.add(new Part(found.getLong(1), found.getLong(2)));
            }
        }
        return parts;
    }
}
