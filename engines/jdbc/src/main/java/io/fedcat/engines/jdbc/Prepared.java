package io.fedcat.engines.jdbc;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.arrow.driver.jdbc.shaded.org.apache.calcite.avatica.AvaticaStatement;
import org.apache.arrow.driver.jdbc.shaded.org.apache.calcite.avatica.NoSuchStatementException;

/** One text that the server has prepared. Its kind is known before it runs, and Arrow's driver keeps nothing between its runs. */
final class Prepared implements AutoCloseable {
    /** The type of the one column that the server announces for an UPDATE, a DELETE or an INSERT. */
    private static final String CHANGE = "CHANGE";

    final PreparedStatement arrow;
    final boolean isQuery;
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
            throw Facade.explained(e);
        }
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
        arrow.close();
    }
}
