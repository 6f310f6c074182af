package io.fedcat.stores.jdbc.postgres;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.BatchMemory;
import io.fedcat.data.row.RowLength;
import io.fedcat.stores.Outage;
import io.fedcat.stores.SharedClients;
import io.fedcat.stores.StoreAnswers;
import io.fedcat.stores.jdbc.sql.Database.Query;
import io.fedcat.stores.location.Address;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.AutoSave;
import org.postgresql.jdbc.PreferQueryMode;

/**
 * Runs transactions on one database, through restarts of its server and past frozen processes.
 *
 * <p>The server's own idle timeout misses a client that froze halfway through sending a batch. So whoever has waited too
 * long for a lock ends the sessions that are in a transaction on that schema and waiting for their client. One that was
 * only slow runs its transaction again. A role can end only its own sessions, so readers also ask the server for timeouts.
 */
final class Sessions {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration PAUSE = Duration.ofMillis(100);
    private static final int MAX_CONNECTIONS = 16;

    /** The driver keeps a whole result, and a database's owner can make any value huge. A page of rows stays below this. */
    private static final long MAX_RESULT_BYTES =
            Math.max(Runtime.getRuntime().maxMemory() / 8, RowLength.MAX_FETCHED_BYTES + 2L * BatchMemory.BATCH_BYTES);

    /** A connection that is silent for this long may be lost, and its transaction runs again on another. */
    private static final Duration FIRST_SILENCE = Duration.ofSeconds(20);

    /** Or the statement is slow. So each further try may take four times as long, until one has been allowed this much. */
    private static final Duration LAST_SILENCE = Duration.ofMinutes(10);

    private static final String OUTCOME_UNKNOWN = "40003";
    private static final String CANNOT_SERVE_NOW = "57P03";
    static final String LOCK_TIMEOUT = "55P03";
    static final String USUAL_LOCK_TIMEOUT = "SET LOCAL lock_timeout = '2s'";
    /** A lost connection, a deadlock, too many locks or connections, a lock's timeout, and a session or server that was stopped, also for being idle. */
    private static final String PASSING = "08...|25P03|40...|53[23]00|55P03|57P0.";

    /**
     * Sets everything that a transaction depends on, whatever the server, the database or the role has. Nothing is left to
     * the session, since a pooler may give each transaction another one. Dates and times are kept as text, so their
     * settings do not matter. With {@code row_security} off, a policy that would hide rows is an error. Every statement is
     * written for an index, and the statistics of a table that fills and empties within minutes would talk the planner out of it.
     */
    private static final String BEGIN = """
            SET LOCAL statement_timeout = 0; SET LOCAL idle_in_transaction_session_timeout = 0; %2$s;
            SET LOCAL search_path = "%1$s", pg_temp; SET LOCAL application_name = '%1$s';
            SET LOCAL synchronous_commit = on; SET LOCAL row_security = off; SET LOCAL client_min_messages = warning;
            SET LOCAL extra_float_digits = 3; SET LOCAL bytea_output = hex; SET LOCAL client_encoding = 'UTF8';
            SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off; SET LOCAL enable_sort = off;
            SET LOCAL jit = off; SET LOCAL max_parallel_workers_per_gather = 0""";

    private static final String EVICT = """
            SELECT pg_terminate_backend(pid) FROM pg_stat_activity
            WHERE datname = current_database() AND application_name = ?
                AND (pg_has_role(usesysid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE'))
                AND wait_event_type = 'Client' AND state_change < clock_timestamp() - interval '1s'""";

    private static final SharedClients<Sessions> ALL = new SharedClients<>(sessions -> sessions.pool.close());

    private final Address address;
    private final HikariDataSource pool;
    private final Outage outage = new Outage();
    /** False if the user has set the driver's own timeout. */
    private final boolean limitsSilence;

    /**
     * The sessions of a database, whose lease the caller must close. All sources of a process share them, because a pool for
     * each of a thousand tables would exceed the server's limit on connections.
     *
     * @param settings the JDBC driver's properties
     */
    static SharedClients.Lease<Sessions> lease(Address address, Map<String, String> settings) {
        return ALL.lease(List.of(address, Map.copyOf(settings)), () -> new Sessions(address, settings));
    }

    private Sessions(Address address, Map<String, String> settings) {
        this.address = address;
        this.limitsSilence = !settings.containsKey("socketTimeout");
        HikariConfig config = new HikariConfig();
        config.setDataSource(driver(address, settings));
        config.setAutoCommit(false);
        // Otherwise the pool asks its first connection for the level. If that one breaks, no later one can be set up.
        config.setTransactionIsolation("TRANSACTION_READ_COMMITTED");
        config.setMaximumPoolSize(MAX_CONNECTIONS);
        config.setMinimumIdle(0);
        config.setIdleTimeout(Duration.ofSeconds(30).toMillis());
        config.setConnectionTimeout(Duration.ofSeconds(2).toMillis());
        config.setInitializationFailTimeout(-1);
        this.pool = new HikariDataSource(config);
    }

    /** @param schema whose tables the work names. It holds no quotes. */
    <T> T run(String schema, Query<T> work) {
        return outage.call(() -> runPatiently(schema, work));
    }

    private <T> T runPatiently(String schema, Query<T> work) {
        long start = System.nanoTime();
        boolean hasFailed = false;
        boolean blocked = false;
        Duration silence = FIRST_SILENCE;
        while (true) {
            try (Connection connection = pool.getConnection()) {
                if (limitsSilence) {
                    connection.setNetworkTimeout(Runnable::run, (int) silence.toMillis());
                }
                if (blocked) {
                    evict(connection, schema);
                }
                execute(connection, BEGIN.formatted(schema, USUAL_LOCK_TIMEOUT));
                T result = work.apply(connection);
                commit(connection);
                StoreAnswers.noteOne();
                return result;
            } catch (SQLException e) {
                if (String.valueOf(e.getMessage()).contains("maxResultBuffer")) {
                    // The driver reports it as a lost connection.
                    throw new StoreException(
                            "a result from the schema %s is too large. Give the process a larger heap"
                                    .formatted(schema),
                            e);
                }
                if (!hasFailed) {
                    // A process that was frozen has lost its session, and deserves another however long it was away.
                    hasFailed = true;
                    start = System.nanoTime();
                }
                if (limitsSilence && isSilence(e) && silence.compareTo(LAST_SILENCE) < 0) {
                    silence = silence.multipliedBy(4);
                    start = System.nanoTime();
                }
                if (!isPassing(e)
                        || System.nanoTime() - start > PATIENCE.toNanos()
                        || Thread.currentThread().isInterrupted()) {
                    String message = "could not use the database %s at %s".formatted(address.name(), address.hosts());
                    Throwable cause =
                            e instanceof SQLTransientConnectionException && e.getCause() != null ? e.getCause() : e;
                    throw isOutOfReach(e)
                            ? new OutOfReachException(message, cause)
                            : new StoreException(message, cause);
                }
                blocked = LOCK_TIMEOUT.equals(e.getSQLState());
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        }
    }

    /**
     * Only a primary's word shows that something is missing. A pooler may lead to a standby that lags, whatever the driver was told.
     *
     * @param before statements that give no rows, each with its semicolon, which share the round trip
     */
    static void requirePrimary(Connection connection, String before) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            boolean hasRows = statement.execute(before + "SELECT pg_is_in_recovery()");
            while (!hasRows) {
                hasRows = statement.getMoreResults();
            }
            ResultSet inRecovery = statement.getResultSet();
            if (inRecovery.next() && inRecovery.getBoolean(1)) {
                throw new SQLException(
                        "expected a primary; found a standby, which may lag. Point the location at the primary",
                        CANNOT_SERVE_NOW);
            }
        }
    }

    /**
     * A commit whose wait for a synchronous standby is cancelled succeeds with a warning, and a failover would then lose it.
     * It counts as a lost connection, after which the outcome is unknown too.
     */
    private static void commit(Connection connection) throws SQLException {
        connection.clearWarnings();
        connection.commit();
        SQLWarning warning = connection.getWarnings();
        if (warning != null) {
            throw new SQLException("the commit may not be durable: " + warning.getMessage(), OUTCOME_UNKNOWN);
        }
    }

    static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** The pool's own timeout has no state while all its connections are busy. */
    private static boolean isPassing(SQLException e) {
        return Objects.requireNonNullElse(e.getSQLState(), e instanceof SQLTransientConnectionException ? "08000" : "")
                .matches(PASSING);
    }

    /** A refused login or right counts too. A lock concerns one lane, whose server has answered. */
    private static boolean isOutOfReach(SQLException e) {
        return String.valueOf(e.getSQLState()).matches("28...|42501")
                || (isPassing(e) && !LOCK_TIMEOUT.equals(e.getSQLState()));
    }

    /** Whether a statement got no answer in time. A connection that could not be opened does not count. */
    private static boolean isSilence(SQLException e) {
        return !(e instanceof SQLTransientConnectionException)
                && Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                        .anyMatch(SocketTimeoutException.class::isInstance);
    }

    private static void evict(Connection connection, String schema) throws SQLException {
        try (PreparedStatement evict = connection.prepareStatement(EVICT)) {
            evict.setString(1, schema);
            evict.execute();
        }
        connection.commit();
    }

    static PGSimpleDataSource driver(Address address, Map<String, String> settings) {
        PGSimpleDataSource driver = new PGSimpleDataSource();
        driver.setUrl("jdbc:postgresql://" + address.hosts() + "/" + address.name());
        driver.setApplicationName("fedcat");
        // A standby may lack a revision that a cut names.
        driver.setTargetServerType("primary");
        driver.setTcpKeepAlive(true);
        driver.setSocketTimeout((int) FIRST_SILENCE.toSeconds());
        driver.setReWriteBatchedInserts(true);
        driver.setMaxResultBuffer(Long.toString(MAX_RESULT_BYTES));
        try {
            for (Map.Entry<String, String> setting : settings.entrySet()) {
                driver.setProperty(setting.getKey(), setting.getValue());
            }
        } catch (SQLException e) {
            throw new StoreException("expected settings that PostgreSQL's JDBC driver knows", e);
        }
        // The rest comes after the user's settings, which must not change it.
        // The same text names another lane's tables in each transaction, so a plan is not worth keeping.
        driver.setPrepareThreshold(0);
        // The other modes put values into the text of a statement, where the session's settings decide what they mean.
        driver.setPreferQueryMode(PreferQueryMode.EXTENDED);
        // A result that is fetched in parts leaves a cursor open, beside which no rows can be frozen.
        driver.setDefaultRowFetchSize(0);
        // A transaction cannot choose its isolation level after a savepoint.
        driver.setAutosave(AutoSave.NEVER);
        return driver;
    }
}
