package io.fedcat.engines.jdbc;

import static java.util.Objects.requireNonNull;

import io.fedcat.engines.jdbc.Columns.TimeType;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.sql.Array;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A {@link ResultSet}. It takes each value from Arrow's driver as it is, and leaves the rest to {@link Conversions}. */
final class Rows {
    private static final Facade<ResultSet> FACADE = new Facade<>(ResultSet.class, Rows.class);

    private static final Set<String> GETTERS = Set.of(
            "getObject",
            "getString",
            "getNString",
            "getCharacterStream",
            "getBytes",
            "getBinaryStream",
            "getBoolean",
            "getByte",
            "getShort",
            "getInt",
            "getLong",
            "getFloat",
            "getDouble",
            "getBigDecimal",
            "getDate",
            "getTime",
            "getTimestamp",
            "getArray");

    final ResultSet facade;
    private final Runs statement;
    private final ResultSet arrow;
    private final Columns columns;
    private final List<@Nullable TimeType> timeTypes = new ArrayList<>();
    private final long maxRows;
    private final AtomicBoolean cancelled;
    private long row;
    private boolean ended;
    private boolean failed;
    private volatile boolean closed;
    private boolean wasNull;

    /** @param maxRows 0 for all */
    Rows(Runs statement, ResultSet arrow, long maxRows, AtomicBoolean cancelled) throws SQLException {
        this.cancelled = cancelled;
        this.statement = statement;
        this.arrow = arrow;
        this.maxRows = maxRows;
        this.columns = new Columns(arrow.getMetaData());
        for (int column = 1; column <= columns.facade.getColumnCount(); column++) {
            timeTypes.add(columns.timeTypeOf(column));
        }
        this.facade = FACADE.over(this, this::get);
    }

    public boolean next() throws SQLException {
        if (closed || failed) {
            // After a failure, Arrow's driver would say that the rows have ended.
            throw new SQLException("expected an open result; found that it " + (closed ? "is closed" : "has failed"));
        }
        if (!ended) {
            failed = true;
            ended = (maxRows > 0 && row == maxRows) || !arrow.next();
            if (cancelled.get() || closed) {
                // Another thread has done that, and the rows may only seem to have ended.
                throw new SQLException("the query was cancelled", "HY008");
            }
            failed = false;
            if (ended) {
                // It stops the query, if that has more rows than were wanted.
                arrow.close();
            } else {
                row++;
            }
        }
        return !ended;
    }

    /** Answers the getters of values. Each takes a column's number or label, and perhaps a class or a calendar. */
    private @Nullable Object get(Method method, @Nullable Object[] arguments) throws SQLException {
        Object option = arguments.length == 2 ? arguments[1] : null;
        if (!GETTERS.contains(method.getName())
                || !(option == null || option instanceof Calendar || option instanceof Class)) {
            throw Facade.unsupported("this call of ResultSet." + method.getName());
        }
        int column = arguments[0] instanceof String label ? findColumn(label) : (Integer) requireNonNull(arguments[0]);
        Class<?> wanted = option instanceof Class<?> given ? given : method.getReturnType();
        Object value = valueOf(column);
        if (value == null) {
            return wanted.isPrimitive() ? Conversions.convert(0, boxed(wanted), null) : null;
        }
        if (value instanceof Array || value instanceof Map) {
            Object whole = requireNonNull(
                    Nested.whole(value, ArrowInsides.fieldsOf(arrow).get(column - 1)));
            value = wanted == Array.class && value instanceof Array array ? Items.of((List<?>) whole, array) : whole;
        }
        TimeType time = timeTypes.get(column - 1);
        return Conversions.convert(
                time == null || wanted == String.class ? value : time.parser().apply((String) value),
                boxed(wanted),
                option instanceof Calendar calendar ? calendar : null);
    }

    private @Nullable Object valueOf(int column) throws SQLException {
        if (closed || failed || ended || row == 0) {
            throw new SQLException("expected the result to be on a row; found it on none", "24000");
        }
        if (column < 1 || column > timeTypes.size()) {
            throw new SQLException(
                    "expected the number of one of %s columns; found %s".formatted(timeTypes.size(), column), "07009");
        }
        Object value = arrow.getObject(column);
        wasNull = value == null;
        // Arrow's driver widens a float.
        return value instanceof Double wide && columns.getColumnType(column) == Types.FLOAT
                ? Float.valueOf(wide.floatValue())
                : value;
    }

    private static Class<?> boxed(Class<?> type) {
        return type.isPrimitive() ? MethodType.methodType(type).wrap().returnType() : type;
    }

    void release() throws SQLException {
        closed = true;
        arrow.close();
    }

    public void close() throws SQLException {
        if (!closed) {
            release();
            statement.completed();
        }
    }

    public boolean isClosed() {
        return closed;
    }

    public boolean wasNull() {
        return wasNull;
    }

    public int findColumn(String label) throws SQLException {
        return arrow.findColumn(label);
    }

    public ResultSetMetaData getMetaData() {
        return columns.facade;
    }

    public Statement getStatement() {
        return statement.facade();
    }

    public int getRow() {
        return ended ? 0 : Math.toIntExact(row);
    }

    public boolean isFirst() {
        return row == 1 && !ended;
    }

    public boolean isAfterLast() {
        return ended && row > 0;
    }

    public int getType() {
        return statement.getResultSetType();
    }

    public int getConcurrency() {
        return statement.getResultSetConcurrency();
    }

    public int getHoldability() {
        return statement.getResultSetHoldability();
    }

    public void setFetchSize(int hint) {}

    public int getFetchSize() {
        return statement.getFetchSize();
    }

    public int getFetchDirection() {
        return statement.getFetchDirection();
    }

    public @Nullable SQLWarning getWarnings() {
        return null;
    }

    public void clearWarnings() {}
}
