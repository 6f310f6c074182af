package io.fedcat.engines.jdbc;

import static java.util.Objects.requireNonNullElse;

import java.lang.reflect.Method;
import java.sql.JDBCType;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import javax.sql.rowset.RowSetMetaDataImpl;
import org.jspecify.annotations.Nullable;

/** A {@link ResultSet} of {@link DatabaseMetaData}. It holds its rows, so that reading it waits for nobody. */
final class Listing {
    private static final Facade<ResultSet> FACADE = new Facade<>(ResultSet.class, Listing.class);

    record Heading(String name, int type) {}

    private final List<Heading> headings;
    private final Iterator<List<@Nullable Object>> rest;
    private @Nullable List<@Nullable Object> row;
    private int number;
    private boolean wasNull;
    private boolean closed;

    private Listing(List<Heading> headings, List<List<@Nullable Object>> rows) {
        this.headings = headings;
        this.rest = rows.iterator();
    }

    static ResultSet of(List<Heading> headings, List<List<@Nullable Object>> rows) {
        Listing listing = new Listing(headings, rows);
        return FACADE.over(listing, listing::get);
    }

    /** @param names between spaces. A number's has # after it, and a truth's has ?. */
    static List<Heading> headings(String names) {
        return Stream.of(names.strip().split("\\s+", -1))
                .map(name -> new Heading(
                        name.replaceFirst("[#?]$", ""),
                        name.endsWith("#") ? Types.INTEGER : name.endsWith("?") ? Types.BOOLEAN : Types.VARCHAR))
                .toList();
    }

    /** Reads and closes one of Arrow's. */
    static ResultSet copyOf(ResultSet arrow) throws SQLException {
        try (arrow) {
            ResultSetMetaData columns = arrow.getMetaData();
            List<Heading> headings = new ArrayList<>();
            for (int column = 1; column <= columns.getColumnCount(); column++) {
                headings.add(new Heading(columns.getColumnLabel(column), columns.getColumnType(column)));
            }
            List<List<@Nullable Object>> rows = new ArrayList<>();
            while (arrow.next()) {
                List<@Nullable Object> row = new ArrayList<>();
                for (int column = 1; column <= headings.size(); column++) {
                    row.add(arrow.getObject(column));
                }
                rows.add(row);
            }
            return of(headings, rows);
        }
    }

    public boolean next() {
        row = !closed && rest.hasNext() ? rest.next() : null;
        number++;
        return row != null;
    }

    public int getRow() {
        return row == null ? 0 : number;
    }

    public int findColumn(String name) throws SQLException {
        for (int column = 1; column <= headings.size(); column++) {
            if (headings.get(column - 1).name().equalsIgnoreCase(name)) {
                return column;
            }
        }
        throw new SQLException("expected a column of this listing; found '%s'".formatted(name), "42703");
    }

    public ResultSetMetaData getMetaData() throws SQLException {
        RowSetMetaDataImpl columns = new RowSetMetaDataImpl();
        columns.setColumnCount(headings.size());
        for (int column = 1; column <= headings.size(); column++) {
            Heading heading = headings.get(column - 1);
            columns.setColumnName(column, heading.name());
            columns.setColumnLabel(column, heading.name());
            columns.setColumnType(column, heading.type());
            columns.setColumnTypeName(column, JDBCType.valueOf(heading.type()).getName());
            columns.setNullable(column, ResultSetMetaData.columnNullable);
        }
        return columns;
    }

    public boolean wasNull() {
        return wasNull;
    }

    public int getType() {
        return ResultSet.TYPE_FORWARD_ONLY;
    }

    public int getConcurrency() {
        return ResultSet.CONCUR_READ_ONLY;
    }

    public @Nullable Statement getStatement() {
        return null;
    }

    public @Nullable SQLWarning getWarnings() {
        return null;
    }

    public void clearWarnings() {}

    public void setFetchSize(int hint) {}

    public void close() {
        closed = true;
        row = null;
    }

    public boolean isClosed() {
        return closed;
    }

    private @Nullable Object get(Method method, @Nullable Object[] arguments) throws SQLException {
        if (!method.getName().startsWith("get") || arguments.length == 0) {
            throw Facade.unsupported(method.getName() + " on a listing");
        }
        int column = arguments[0] instanceof Integer place ? place : findColumn(String.valueOf(arguments[0]));
        if (row == null || column < 1 || column > headings.size()) {
            throw new SQLException("expected a row, and one of its %s columns; found none".formatted(headings.size()));
        }
        Object value = row.get(column - 1);
        wasNull = value == null;
        Class<?> wanted =
                arguments.length > 1 && arguments[1] instanceof Class<?> named ? named : method.getReturnType();
        return value == null && !wanted.isPrimitive() ? null : as(wanted, requireNonNullElse(value, 0));
    }

    private static Object as(Class<?> wanted, Object value) throws SQLException {
        Object plain = value instanceof Boolean truth ? (truth ? 1 : 0) : value;
        if (wanted == Object.class || wanted == String.class) {
            return wanted == String.class ? value.toString() : value;
        }
        if (!(plain instanceof Number number)) {
            throw new SQLException("expected a number; found '%s'".formatted(value), "22018");
        }
        return switch (wanted.getSimpleName()) {
            case "boolean", "Boolean" -> number.intValue() != 0;
            case "short", "Short" -> number.shortValue();
            case "int", "Integer" -> number.intValue();
            case "long", "Long" -> number.longValue();
            default -> throw Facade.unsupported(wanted + " in a listing");
        };
    }
}
