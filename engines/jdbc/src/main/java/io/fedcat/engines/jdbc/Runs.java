package io.fedcat.engines.jdbc;

import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What both kinds of {@link Statement} have: their settings, and the outcome of their last run. */
abstract class Runs {
    /** One statement of a batch. It returns its count of rows. */
    interface Change {
        long run() throws SQLException;
    }

    final Session session;

    private final Stopper stopper = new Stopper();
    private volatile @Nullable Prepared running;
    private @Nullable Rows result;
    private long count = -1;
    private long maxRows;
    private int timeoutSeconds;
    private int fetchSize;
    private boolean closesOnCompletion;
    private volatile boolean closed;

    Runs(Session session) {
        this.session = session;
    }

    abstract Statement facade();

    /** Closes what it has prepared. */
    abstract void release() throws SQLException;

    public abstract long[] executeLargeBatch() throws SQLException;

    /** Forgets the last run. */
    final void begin() throws SQLException {
        if (closed) {
            throw new SQLException("expected an open statement; found it closed");
        }
        getMoreResults();
    }

    final ResultSet query(Prepared prepared, List<String> values) throws SQLException {
        running = prepared;
        result = new Rows(
                this,
                stoppably(() -> prepared.query(values, session.limitOf(timeoutSeconds))),
                maxRows,
                prepared.cancelled);
        return result.facade;
    }

    final long change(Prepared prepared, List<String> values) throws SQLException {
        count = stoppably(() -> prepared.change(List.of(values)));
        return count;
    }

    final <T> T stoppably(Stopper.Calls<T> calls) throws SQLException {
        return stopper.within(session.limitOf(timeoutSeconds), calls);
    }

    final boolean run(Prepared prepared, List<String> values) throws SQLException {
        if (prepared.isQuery) {
            query(prepared, values);
        } else {
            change(prepared, values);
        }
        return prepared.isQuery;
    }

    /** The time limit is that of the whole batch. */
    final long[] inTurn(List<Change> batch) throws SQLException {
        return stoppably(() -> {
            long[] counts = new long[batch.size()];
            for (int done = 0; done < counts.length; done++) {
                try {
                    counts[done] = batch.get(done).run();
                } catch (SQLException | RuntimeException e) {
                    SQLException failure = Facade.explained(e);
                    throw new BatchUpdateException(
                            "the first %s of the batch's %s statements were saved. Of the next: %s"
                                    .formatted(done, counts.length, failure.getMessage()),
                            failure.getSQLState(),
                            0,
                            Arrays.copyOf(counts, done),
                            failure);
                }
            }
            return counts;
        });
    }

    /** The rows have changed by now, so too large a count must not fail. */
    static int narrowed(long count) {
        return count > Integer.MAX_VALUE ? Statement.SUCCESS_NO_INFO : (int) count;
    }

    /** The application has closed its result. */
    final void completed() throws SQLException {
        if (closesOnCompletion) {
            close();
        }
    }

    public int[] executeBatch() throws SQLException {
        return Arrays.stream(executeLargeBatch()).mapToInt(Runs::narrowed).toArray();
    }

    public @Nullable ResultSet getResultSet() {
        return result == null ? null : result.facade;
    }

    public int getUpdateCount() {
        return narrowed(count);
    }

    public long getLargeUpdateCount() {
        return count;
    }

    public boolean getMoreResults() throws SQLException {
        Rows last = result;
        result = null;
        count = -1;
        if (last != null) {
            last.release();
        }
        return false;
    }

    public boolean getMoreResults(int current) throws SQLException {
        if (current == Statement.KEEP_CURRENT_RESULT) {
            throw Facade.unsupported("several open results of one statement");
        }
        return getMoreResults();
    }

    public void cancel() throws SQLException {
        stopper.stop();
        Prepared prepared = running;
        if (prepared != null && !prepared.arrow.isClosed()) {
            prepared.arrow.cancel();
        }
    }

    public void close() throws SQLException {
        if (!closed) {
            closed = true;
            session.open.remove(this);
            try {
                getMoreResults();
            } finally {
                release();
            }
        }
    }

    public boolean isClosed() {
        return closed;
    }

    public void closeOnCompletion() {
        closesOnCompletion = true;
    }

    public boolean isCloseOnCompletion() {
        return closesOnCompletion;
    }

    public Connection getConnection() {
        return session.facade;
    }

    public void setMaxRows(int most) throws SQLException {
        setLargeMaxRows(most);
    }

    public void setLargeMaxRows(long most) throws SQLException {
        requireNotNegative(most);
        maxRows = most;
    }

    public int getMaxRows() {
        return (int) Math.min(maxRows, Integer.MAX_VALUE);
    }

    public long getLargeMaxRows() {
        return maxRows;
    }

    public void setQueryTimeout(int seconds) throws SQLException {
        requireNotNegative(seconds);
        timeoutSeconds = seconds;
    }

    public int getQueryTimeout() {
        return timeoutSeconds;
    }

    /** A hint. The server chooses its batches. */
    public void setFetchSize(int rows) throws SQLException {
        requireNotNegative(rows);
        fetchSize = rows;
    }

    public int getFetchSize() {
        return fetchSize;
    }

    public void setMaxFieldSize(int bytes) throws SQLException {
        if (bytes != 0) {
            throw Facade.unsupported("a limit on a value's size");
        }
    }

    public int getMaxFieldSize() {
        return 0;
    }

    public void setFetchDirection(int hint) {}

    public int getFetchDirection() {
        return ResultSet.FETCH_FORWARD;
    }

    /** No SQL is translated, so the server refuses an escape. */
    public void setEscapeProcessing(boolean on) {}

    public void setPoolable(boolean hint) {}

    public boolean isPoolable() {
        return false;
    }

    public int getResultSetType() {
        return ResultSet.TYPE_FORWARD_ONLY;
    }

    public int getResultSetConcurrency() {
        return ResultSet.CONCUR_READ_ONLY;
    }

    public int getResultSetHoldability() {
        return ResultSet.HOLD_CURSORS_OVER_COMMIT;
    }

    public @Nullable SQLWarning getWarnings() {
        return null;
    }

    public void clearWarnings() {}

    private static void requireNotNegative(long number) throws SQLException {
        if (number < 0) {
            throw new SQLException("expected 0 or more; found " + number);
        }
    }
}
