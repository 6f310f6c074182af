package io.fedcat.engines.jdbc;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A {@link Connection}. It has no transactions, and says so. */
final class Session {
    private static final Facade<Connection> FACADE = new Facade<>(Connection.class, Session.class);

    /** For a call that runs no query. It may wait for a slot, and for a runner to start. */
    static final int USUAL_SECONDS = 120;

    final Connection facade;
    final Connection arrow;
    final Set<Runs> open = ConcurrentHashMap.newKeySet();

    private final String url;
    private final Namespace namespace;
    private volatile int networkTimeoutMs;

    Session(Connection arrow, String url, Namespace namespace) throws SQLException {
        ArrowInsides.addToEachCall(arrow, namespace);
        this.namespace = namespace;
        this.arrow = arrow;
        this.url = url;
        this.facade = FACADE.over(this, this::answer);
    }

    public Statement createStatement() throws SQLException {
        requireOpen();
        return opened(new TextRuns(this)).facade();
    }

    public Statement createStatement(int type, int concurrency) throws SQLException {
        requireForwardOnly(type, concurrency);
        return createStatement();
    }

    public Statement createStatement(int type, int concurrency, int holdability) throws SQLException {
        return createStatement(type, concurrency);
    }

    public PreparedStatement prepareStatement(String sql) throws SQLException {
        requireOpen();
        return opened(new PreparedRuns(this, briefly(() -> new Prepared(arrow, sql))))
                .facade();
    }

    public PreparedStatement prepareStatement(String sql, int generatedKeys) throws SQLException {
        if (generatedKeys != Statement.NO_GENERATED_KEYS) {
            throw Facade.unsupported("generated keys");
        }
        return prepareStatement(sql);
    }

    public PreparedStatement prepareStatement(String sql, int type, int concurrency) throws SQLException {
        requireForwardOnly(type, concurrency);
        return prepareStatement(sql);
    }

    public PreparedStatement prepareStatement(String sql, int type, int concurrency, int holdability)
            throws SQLException {
        return prepareStatement(sql, type, concurrency);
    }

    public boolean getAutoCommit() {
        return true;
    }

    public void setAutoCommit(boolean on) throws SQLException {
        if (!on) {
            throw noTransactions();
        }
    }

    /** Arrow's driver would only say whether it was closed. */
    public boolean isValid(int seconds) throws SQLException {
        if (seconds < 0) {
            throw new SQLException("expected 0 or more; found " + seconds);
        }
        try {
            return new Stopper().within(seconds, () -> {
                requireOpen();
                new Prepared(arrow, "SELECT 1").close();
                return true;
            });
        } catch (SQLException | RuntimeException noAnswer) {
            return false;
        }
    }

    public DatabaseMetaData getMetaData() throws SQLException {
        return new Metadata(this, url).over(arrow.getMetaData());
    }

    public void close() throws SQLException {
        try (arrow) {
            for (Runs statement : List.copyOf(open)) {
                statement.close();
            }
        }
    }

    public @Nullable String getSchema() {
        return namespace.get();
    }

    public void setSchema(@Nullable String name) throws SQLException {
        requireOpen();
        namespace.set(name);
    }

    public int getTransactionIsolation() {
        return Connection.TRANSACTION_NONE;
    }

    public void setTransactionIsolation(int level) throws SQLException {
        if (level != Connection.TRANSACTION_NONE) {
            throw noTransactions();
        }
    }

    public int getNetworkTimeout() {
        return networkTimeoutMs;
    }

    public void setNetworkTimeout(Executor unused, int ms) throws SQLException {
        if (ms < 0) {
            throw new SQLException("expected 0 or more; found " + ms);
        }
        networkTimeoutMs = ms;
    }

    /** The shorter of this limit and the connection's, in seconds. With 0 there is none. */
    int limitOf(int seconds) {
        int own = (int) ((networkTimeoutMs + 999L) / 1000);
        return own == 0 || seconds == 0 ? Math.max(own, seconds) : Math.min(own, seconds);
    }

    /** Makes calls that run no query. */
    <T> T briefly(Stopper.Calls<T> calls) throws SQLException {
        return new Stopper().within(networkTimeoutMs == 0 ? USUAL_SECONDS : limitOf(0), calls);
    }

    private @Nullable Object answer(Method method, @Nullable Object[] arguments)
            throws ReflectiveOperationException, SQLException {
        return switch (method.getName()) {
            case "commit", "rollback", "setSavepoint", "releaseSavepoint" -> throw noTransactions();
            case "prepareStatement" -> throw Facade.unsupported("generated keys");
            case "prepareCall" -> throw Facade.unsupported("procedures");
            default -> method.invoke(arrow, arguments);
        };
    }

    private <T extends Runs> T opened(T statement) {
        open.add(statement);
        return statement;
    }

    private void requireOpen() throws SQLException {
        if (arrow.isClosed()) {
            throw new SQLException("expected an open connection; found it closed", "08003");
        }
    }

    private static void requireForwardOnly(int type, int concurrency) throws SQLException {
        if (type != ResultSet.TYPE_FORWARD_ONLY || concurrency != ResultSet.CONCUR_READ_ONLY) {
            throw Facade.unsupported("results that scroll or can be updated");
        }
    }

    private static SQLException noTransactions() {
        return new SQLFeatureNotSupportedException(
                "fedcat has no transactions: each statement is saved at once, and cannot be rolled back. Leave autocommit on",
                "0A000");
    }
}
