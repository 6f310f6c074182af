package io.fedcat.engines.jdbc;

import java.net.ConnectException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.CallStatus;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.FlightStatusCode;
import org.apache.arrow.driver.jdbc.shaded.org.apache.calcite.avatica.AvaticaStatement;
import org.apache.arrow.driver.jdbc.shaded.org.apache.calcite.avatica.NoSuchStatementException;

/** One text that the server has prepared. Its kind is known before it runs, and Arrow's driver keeps nothing between its runs. */
final class Prepared implements AutoCloseable {
    /** The type of the one column that the server announces for an UPDATE, a DELETE or an INSERT. */
    private static final String CHANGE = "CHANGE";

    /** The name of that column if the statement's batch is one commit. */
    private static final String AT_ONCE = "batch";

    /** SQL's state for "statement completion unknown". */
    static final String IN_DOUBT = "40003";

    static final String MAY_BE_SAVED = "it may or may not have been saved, as the table's history will show";

    /** The server's trailers for a call that it did not let change any row, and for one that the catalog refused. */
    private static final List<String> REFUSALS = List.of("fedcat-not-begun", "fedcat-error");

    private static final int SECONDS_TO_CLOSE = 5;

    final PreparedStatement arrow;
    final boolean isQuery;
    final boolean batchIsOneCommit;
    final int parameters;

    /** Arrow's own flag, which it never lowers. */
    final AtomicBoolean cancelled;

    Prepared(Connection connection, String sql) throws SQLException {
        arrow = connection.prepareStatement(TypedText.wellFormed(sql));
        ResultSetMetaData columns = arrow.getMetaData();
        String type = columns.getColumnCount() == 0 ? "" : Columns.typeOf(columns, 1);
        if (type.isEmpty()) {
            arrow.close();
            // It would take each parameter's type for a part of its text.
            throw new SQLException(
                    "expected a SQL server that knows this driver; found an earlier release. Nothing was run. Upgrade the server");
        }
        isQuery = !type.equals(CHANGE);
        batchIsOneCommit = !isQuery && columns.getColumnLabel(1).equals(AT_ONCE);
        parameters = arrow.getParameterMetaData().getParameterCount();
        AvaticaStatement inner = (AvaticaStatement) arrow;
        try {
            cancelled = inner.connection.getCancelFlag(inner.handle);
        } catch (NoSuchStatementException e) {
            throw new SQLException("expected an open connection; found it closed", "08003", e);
        }
    }

    ResultSet query(List<String> values, int timeoutSeconds) throws SQLException {
        if (!isQuery) {
            throw new SQLException(
                    "expected a query; found a statement that changes rows, which was not run. Use executeUpdate");
        }
        bind(values);
        cancelled.set(false);
        arrow.setQueryTimeout(timeoutSeconds);
        return arrow.executeQuery();
    }

    /**
     * Returns how many rows changed in all.
     *
     * @param runs at least one, and without parameters exactly one
     */
    long change(List<List<String>> runs) throws SQLException {
        if (isQuery) {
            throw new SQLException("expected an UPDATE, a DELETE or an INSERT; found a query. Use executeQuery");
        }
        arrow.clearBatch();
        for (List<String> run : runs) {
            bind(run);
            arrow.addBatch();
        }
        try {
            // Only as a batch does Arrow's driver report a count.
            return arrow.executeLargeBatch()[0];
        } catch (SQLException | RuntimeException e) {
            SQLException failure = Facade.explained(e);
            throw failure.getCause() instanceof FlightRuntimeException call && wasRefused(call.status())
                    ? failure
                    : new SQLException(MAY_BE_SAVED + ": " + failure.getMessage(), IN_DOUBT, failure);
        }
    }

    private static boolean wasRefused(CallStatus status) {
        return status.code() == FlightStatusCode.INVALID_ARGUMENT
                || status.cause() instanceof ConnectException
                || (status.metadata() != null && REFUSALS.stream().anyMatch(status.metadata()::containsKey));
    }

    /** The server names a parameter by its number, a space and its type. */
    List<String> parameterTypes() {
        return ((AvaticaStatement) arrow)
                .handle.signature.parameters.stream()
                        .map(parameter -> parameter.name.substring(parameter.name.indexOf(' ') + 1))
                        .toList();
    }

    private void bind(List<String> values) throws SQLException {
        if (values.size() != parameters) {
            throw new SQLException(
                    "expected a value for each of %s placeholders; found none. Use a PreparedStatement"
                            .formatted(parameters),
                    "07001");
        }
        for (int at = 0; at < parameters; at++) {
            arrow.setString(at + 1, values.get(at));
        }
    }

    @Override
    public void close() throws SQLException {
        ArrowInsides.freeParameters(arrow);
        try {
            new Stopper().within(SECONDS_TO_CLOSE, () -> {
                arrow.close();
                return true;
            });
        } catch (SQLTimeoutException silence) {
            // The server keeps nothing of a prepared statement.
        }
    }
}
