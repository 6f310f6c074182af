package io.fedcat.stores.jdbc.postgres;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.Limits;
import io.fedcat.stores.SharedClients;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.jdbc.sql.Database;
import io.fedcat.stores.location.Address;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.Tenancy;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/** A PostgreSQL database with a schema for each lane: {@code fedcat_<catalog id>_<table id>_<source>_<lane>}. It touches no other. */
public final class PostgresDatabase implements Database {
    private static final String UNDEFINED_TABLE = "42P01";
    /** PostgreSQL cuts a longer name short without an error, which would put two lanes in one schema. */
    private static final int MAX_IDENTIFIER_BYTES = 63;

    /**
     * A reader's lock keeps a writer from adding a column, and the writer cannot end the session of another role. So the server ends
     * it, if the reader sends nothing or takes nothing for some seconds. The transaction then runs again.
     */
    private static final String BEGIN_READ = """
            SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY;
            SET LOCAL idle_in_transaction_session_timeout = '%ss'; SET LOCAL tcp_user_timeout = '%ss';
            LOCK versions IN ACCESS SHARE MODE;""";

    private static final Duration LEAST_IDLE = Duration.ofSeconds(5);
    private static final Duration MOST_IDLE = Duration.ofMinutes(5);

    private final SharedClients.Lease<Sessions> lease;
    private final Sessions sessions;
    private final WriteChecks checks;
    private final String prefix;
    private final Update setUp;

    /** @param setUp creates a lane's tables */
    public PostgresDatabase(Tenancy tenancy, StoreSettings settings, Update setUp) {
        Map<String, String> driverSettings = new HashMap<>(settings.at(tenancy.location()));
        this.checks = new WriteChecks(Boolean.parseBoolean(driverSettings.remove(WriteChecks.DURABLE_WITHOUT_FSYNC)));
        this.lease = Sessions.lease(Address.of(tenancy.location(), Set.of()), driverSettings);
        this.sessions = lease.client();
        this.prefix = schemaPrefix(tenancy);
        this.setUp = setUp;
    }

    /** Connects once, without the retries of a store that is in use. */
    public static void probe(Location location, StoreSettings settings) {
        Map<String, String> driverSettings = new HashMap<>(settings.at(location));
        driverSettings.remove(WriteChecks.DURABLE_WITHOUT_FSYNC);
        Address address = Address.of(location, Set.of());
        try (Connection connection = Sessions.driver(address, driverSettings).getConnection()) {
            number(connection, "SELECT 1");
        } catch (SQLException e) {
            throw new StoreException(
                    "could not use the database %s at %s".formatted(address.name(), address.hosts()), e);
        }
    }

    @Override
    public boolean exists(int lane) {
        return sessions.run(schemaOf(lane), connection -> {
            boolean exists = exists(connection, schemaOf(lane));
            if (!exists) {
                Sessions.requirePrimary(connection, "");
            }
            return exists;
        });
    }

    @Override
    public <T> T read(int lane, Query<T> query) {
        AtomicLong lastTryNanos = new AtomicLong(System.nanoTime());
        return sessions.run(schemaOf(lane), connection -> {
            long now = System.nanoTime();
            long idle = idleSecondsAfter(Duration.ofNanos(now - lastTryNanos.getAndSet(now)));
            try {
                // The snapshot is taken after the lock, so no column that it knows of can have been dropped.
                Sessions.requirePrimary(connection, BEGIN_READ.formatted(idle, 2 * idle));
            } catch (SQLException e) {
                if (UNDEFINED_TABLE.equals(e.getSQLState())) {
                    connection.rollback();
                    Sessions.requirePrimary(connection, "");
                    throw whyUnseen(connection, schemaOf(lane));
                }
                throw e;
            }
            return query.apply(connection);
        });
    }

    /** The search path passes over a schema that the role may not use. Its rows are there, so no salvage may give them up. */
    private static StoreException whyUnseen(Connection connection, String schema) throws SQLException {
        String denied =
                "SELECT count(*) FROM pg_namespace WHERE nspname = '%s' AND NOT has_schema_privilege(oid, 'USAGE')";
        return number(connection, denied.formatted(schema)) > 0
                ? new OutOfReachException(
                        "this role may not use the schema %s. Grant it USAGE on that, and SELECT on its tables"
                                .formatted(schema))
                : new MissingDataException("expected the schema " + schema + "; found none");
    }

    /** A page that is still on its way over a slow link looks like an idle reader. So a try may idle twice as long as the last one took. */
    private static long idleSecondsAfter(Duration lastTry) {
        return Math.max(LEAST_IDLE.toSeconds(), Math.min(2 * lastTry.toSeconds(), MOST_IDLE.toSeconds()));
    }

    @Override
    public void write(int lane, Update update) {
        sessions.run(schemaOf(lane), connection -> {
            lock(connection, schemaOf(lane));
            if (!exists(connection, schemaOf(lane))) {
                Sessions.execute(connection, "CREATE SCHEMA \"" + schemaOf(lane) + "\"");
                setUp.apply(connection);
            }
            checks.require(connection);
            update.apply(connection);
            return true;
        });
    }

    /** Autovacuum makes the room of deleted rows available to new ones. */
    @Override
    public long reclaim(int lane, LongSupplier deletion) {
        long rowBytes = read(
                lane,
                connection -> number(
                        connection,
                        "SELECT avg(pg_column_size(newest.*))::bigint FROM (TABLE versions ORDER BY fedcat_position DESC LIMIT 20) newest"));
        return rowBytes * deletion.getAsLong();
    }

    @Override
    public String placeOf(int lane) {
        return "the schema " + schemaOf(lane);
    }

    @Override
    public List<Integer> lanes() {
        return sessions.run(prefix, this::schemas).stream()
                .map(schema -> Integer.valueOf(schema.substring(prefix.length())))
                .sorted()
                .toList();
    }

    @Override
    public long drop(IntFunction<Query<Boolean>> mayGo) {
        return lanes().stream()
                .mapToLong(lane -> drop(schemaOf(lane), mayGo.apply(lane)))
                .sum();
    }

    @Override
    public void dropNote() {
        drop(schemaOf(NOTE), connection -> true);
    }

    private long drop(String schema, Query<Boolean> mayGo) {
        return sessions.run(schema, connection -> {
            lock(connection, schema);
            if (!exists(connection, schema) || !mayGo.apply(connection)) {
                return 0L;
            }
            long size = number(connection, """
                    SELECT sum(pg_total_relation_size(oid))::bigint FROM pg_class WHERE oid = to_regclass('versions')
                        OR oid IN (SELECT inhrelid FROM pg_inherits WHERE inhparent = to_regclass('versions'))""");
            Sessions.execute(connection, "DROP SCHEMA \"" + schema + "\" CASCADE");
            return size;
        });
    }

    private String schemaOf(int lane) {
        return prefix + (lane == NOTE ? "note" : lane);
    }

    @Override
    public void close() {
        lease.close();
    }

    private List<String> schemas(Connection connection) throws SQLException {
        Sessions.requirePrimary(connection, "");
        List<String> schemas = new ArrayList<>();
        try (Statement sql = connection.createStatement();
                ResultSet found =
                        sql.executeQuery("SELECT nspname FROM pg_namespace WHERE nspname ~ '^" + prefix + "[0-9]+$'")) {
            while (found.next()) {
                schemas.add(found.getString(1));
            }
        }
        return schemas;
    }

    /** An advisory lock, since it must also cover creating the lane. Each later statement sees all earlier holders' work. */
    private static void lock(Connection connection, String schema) throws SQLException {
        Sessions.execute(
                connection,
                "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SELECT pg_advisory_xact_lock(hashtextextended('%s', 0))"
                        .formatted(schema));
    }

    private static boolean exists(Connection connection, String schema) throws SQLException {
        return number(connection, "SELECT count(*) FROM pg_namespace WHERE nspname = '" + schema + "'") > 0;
    }

    private static long number(Connection connection, String query) throws SQLException {
        try (Statement sql = connection.createStatement();
                ResultSet result = sql.executeQuery(query)) {
            result.next();
            return result.getLong(1);
        }
    }

    /** What comes before the lane in the name of a schema. */
    static String schemaPrefix(Tenancy tenancy) {
        String table = "fedcat_" + tenancy.catalogId() + "_" + tenancy.tableId() + "_";
        String lastLane = "_" + (Limits.LANES_PER_SOURCE - 1);
        return table + shortened(tenancy.source(), MAX_IDENTIFIER_BYTES - table.length() - lastLane.length()) + "_";
    }

    /** A long name gives way to its digest, after a digit, with which no name begins. */
    private static String shortened(String source, int room) {
        String digest = UUID.nameUUIDFromBytes(source.getBytes(StandardCharsets.UTF_8))
                .toString()
                .replace("-", "");
        return source.length() <= room ? source : "0" + digest.substring(0, room - 1);
    }
}
