package io.fedcat.engines.jdbc;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.BatchUpdateException;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.SQLType;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link PreparedStatement}. It keeps its parameters, as {@link TypedText}, and its batch. */
final class PreparedRuns extends Runs {
    private static final Facade<PreparedStatement> FACADE = new Facade<>(PreparedStatement.class, PreparedRuns.class);

    private final PreparedStatement facade = FACADE.over(this, this::set);
    private final Prepared prepared;
    private final @Nullable String[] values;
    private final List<List<String>> batch = new ArrayList<>();

    PreparedRuns(Session session, Prepared prepared) {
        super(session);
        this.prepared = prepared;
        this.values = new String[prepared.parameters];
    }

    @Override
    PreparedStatement facade() {
        return facade;
    }

    @Override
    void release() throws SQLException {
        prepared.close();
    }

    /** Answers the setters. */
    private @Nullable Object set(Method method, @Nullable Object[] arguments) throws SQLException {
        if (!method.getName().startsWith("set") || method.getDeclaringClass() != PreparedStatement.class) {
            throw Facade.unsupported(method.getName() + " on a PreparedStatement");
        }
        int number = (Integer) requireNonNull(arguments[0]);
        if (number < 1 || number > values.length) {
            throw new SQLException(
                    "expected the number of one of %s parameters; found %s".formatted(values.length, number), "07009");
        }
        // If the value is refused, the one before must not stand in for it.
        values[number - 1] = null;
        Object value = method.getName().equals("setNull") ? null : arguments[1];
        if (value != null && method.getName().equals("setObject") && arguments.length > 2) {
            int type = arguments[2] instanceof SQLType named
                    ? named.getVendorTypeNumber()
                    : (Integer) requireNonNull(arguments[2]);
            value = Conversions.toType(value, type);
            if (value instanceof BigDecimal decimal
                    && (type == Types.DECIMAL || type == Types.NUMERIC)
                    && arguments.length > 3) {
                value = decimal.setScale((Integer) requireNonNull(arguments[3]), RoundingMode.HALF_UP);
            }
        }
        values[number - 1] = TypedText.of(
                value, Times.zoneOf(arguments[arguments.length - 1] instanceof Calendar given ? given : null));
        return null;
    }

    private List<String> bound() throws SQLException {
        List<String> all = new ArrayList<>(values.length);
        for (String value : values) {
            if (value == null) {
                throw new SQLException(
                        "expected a value for parameter %s; found none".formatted(all.size() + 1), "07001");
            }
            all.add(value);
        }
        return all;
    }

    public void clearParameters() {
        Arrays.fill(values, null);
    }

    public ResultSet executeQuery() throws SQLException {
        begin();
        return query(prepared, bound());
    }

    public int executeUpdate() throws SQLException {
        return narrowed(executeLargeUpdate());
    }

    public long executeLargeUpdate() throws SQLException {
        begin();
        return change(prepared, bound());
    }

    public boolean execute() throws SQLException {
        begin();
        return run(prepared, bound());
    }

    public void addBatch() throws SQLException {
        batch.add(bound());
    }

    public void clearBatch() {
        batch.clear();
    }

    @Override
    public long[] executeLargeBatch() throws SQLException {
        List<List<String>> runs = List.copyOf(batch);
        batch.clear();
        begin();
        // Only so is it known what was saved if the server is lost. Without a parameter, Flight SQL cannot say how
        // often to run.
        if (!prepared.batchIsOneCommit || runs.size() <= 1 || values.length == 0) {
            return inTurn(runs.stream()
                    .<Change>map(run -> () -> change(prepared, run))
                    .toList());
        }
        try {
            stoppably(() -> prepared.change(runs));
        } catch (SQLException e) {
            throw new BatchUpdateException(
                    "the batch is saved whole or not at all: " + e.getMessage(), e.getSQLState(), 0, new long[0], e);
        }
        // The server counts only the whole batch's rows.
        long[] counts = new long[runs.size()];
        Arrays.fill(counts, Statement.SUCCESS_NO_INFO);
        return counts;
    }

    public @Nullable ResultSetMetaData getMetaData() throws SQLException {
        return prepared.isQuery ? new Columns(prepared.arrow.getMetaData()).facade : null;
    }

    public ParameterMetaData getParameterMetaData() {
        return Placeholders.of(prepared.parameterTypes());
    }
}
