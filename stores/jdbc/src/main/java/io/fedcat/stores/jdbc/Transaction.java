package io.fedcat.stores.jdbc;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.BatchMemory;
import io.fedcat.data.row.HeapSize;
import io.fedcat.stores.jdbc.sql.Condition;
import io.fedcat.stores.jdbc.sql.Dialect;
import io.fedcat.stores.jdbc.sql.Kind;
import io.fedcat.stores.jdbc.sql.Parts;
import io.fedcat.stores.jdbc.sql.RowSink;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The statements of one transaction, which someone else begins and ends. */
final class Transaction {
    /** So many values are given to one statement. */
    private static final int MOST_VALUES = 10_000;

    private static final int MOST_NAMES =
            (int) Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 4096);

    private final Connection connection;
    private final Dialect dialect;

    interface RowMapper<T> {
        T map(ResultSet row) throws SQLException;
    }

    interface RowAction {
        void accept(ResultSet row) throws SQLException;
    }

    Transaction(Connection connection, Dialect dialect) {
        this.connection = connection;
        this.dialect = dialect;
    }

    Dialect dialect() {
        return dialect;
    }

    Optional<Parts> parts() {
        return dialect.parts(connection);
    }

    RowSink sink(String table, List<String> quotedColumns, List<Kind> kinds) throws SQLException {
        return dialect.bulk(connection, table, quotedColumns, kinds)
                .orElseGet(() -> new Insertion(this, table, quotedColumns));
    }

    /** {@link Dialect#among} for any number of values, as one condition for each statement that they need. */
    List<Condition> among(List<String> expressions, List<List<Object>> values) {
        int most = Math.max(1, MOST_VALUES / expressions.size());
        return IntStream.iterate(0, from -> from < values.size(), from -> from + most)
                .mapToObj(from ->
                        dialect.among(expressions, values.subList(from, Math.min(from + most, values.size()))))
                .toList();
    }

    /** The bounds only let the database pass over {@link Parts}. */
    List<Condition> atPositions(List<Long> positions) {
        LongSummaryStatistics all =
                positions.stream().mapToLong(Long::longValue).summaryStatistics();
        Condition bounds = Condition.of("fedcat_position + 0 BETWEEN ? AND ?", all.getMin(), all.getMax());
        return among(
                        List.of("fedcat_position"),
                        positions.stream().map(List::<Object>of).toList())
                .stream()
                .map(bounds::and)
                .toList();
    }

    /** Returns how many rows it changed. */
    int execute(String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            bind(statement, parameters);
            return statement.executeUpdate();
        }
    }

    /**
     * Runs a statement once for each list of parameters, and returns how many rows each run changed. The driver copies what it is
     * given, so it gets a page's worth at a time.
     */
    int[] executeEach(String sql, Iterable<@Nullable Object[]> runs) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            IntStream.Builder changed = IntStream.builder();
            long bytes = 0;
            for (@Nullable Object[] parameters : runs) {
                bind(statement, parameters);
                statement.addBatch();
                bytes += HeapSize.ofRow(Arrays.asList(parameters));
                if (bytes >= BatchMemory.BATCH_BYTES) {
                    Arrays.stream(statement.executeBatch()).forEach(changed);
                    bytes = 0;
                }
            }
            Arrays.stream(statement.executeBatch()).forEach(changed);
            return changed.build().toArray();
        }
    }

    <T> List<T> query(RowMapper<T> mapper, String sql, Object... parameters) throws SQLException {
        return query(dialect.mostRowsInResult(), mapper, sql, parameters);
    }

    /** For a table of names, of which a sound lane has few. */
    <T> List<T> queryNames(RowMapper<T> mapper, String sql) throws SQLException {
        return query(MOST_NAMES, mapper, sql, new Object[0]);
    }

    private <T> List<T> query(int most, RowMapper<T> mapper, String sql, Object[] parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            bind(statement, parameters);
            statement.setMaxRows(most + 1);
            try (ResultSet result = statement.executeQuery()) {
                List<T> rows = new ArrayList<>();
                while (result.next()) {
                    if (rows.size() == most) {
                        throw new StoreException(
                                "expected at most %s rows in a result from a row store; found more. Give the process a larger heap"
                                        .formatted(most));
                    }
                    rows.add(mapper.map(result));
                }
                return rows;
            }
        }
    }

    /** Reads a result {@code fetchRows} at a time, up to and including the first row that {@code goesOnAfter} rejects. */
    <T> List<T> queryWhile(
            RowMapper<T> mapper, Predicate<T> goesOnAfter, int fetchRows, String sql, Object... parameters)
            throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            bind(statement, parameters);
            statement.setFetchSize(fetchRows);
            try (ResultSet result = statement.executeQuery()) {
                List<T> rows = new ArrayList<>();
                for (boolean more = true; more && result.next(); ) {
                    T row = mapper.map(result);
                    rows.add(row);
                    more = goesOnAfter.test(row);
                }
                return rows;
            }
        }
    }

    /** Passes a result on {@code fetchRows} at a time, and keeps none of it. */
    void forEach(RowAction action, int fetchRows, String sql) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setFetchSize(fetchRows);
            try (ResultSet result = statement.executeQuery()) {
                while (result.next()) {
                    action.accept(result);
                }
            }
        }
    }

    /** The columns of a SQL table in their order, each with its {@link java.sql.Types type}. */
    Map<String, Integer> columnsOf(String table) throws SQLException {
        // The driver would reuse the plan of a prepared statement, which fails once a column has been added.
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT * FROM " + table + " LIMIT 0")) {
            ResultSetMetaData columns = result.getMetaData();
            Map<String, Integer> types = new LinkedHashMap<>();
            for (int i = 1; i <= columns.getColumnCount(); i++) {
                types.put(columns.getColumnName(i), columns.getColumnType(i));
            }
            return types;
        }
    }

    private void bind(PreparedStatement statement, @Nullable Object[] parameters) throws SQLException {
        for (int i = 0; i < parameters.length; i++) {
            Object value = parameters[i];
            statement.setObject(i + 1, value == null ? null : dialect.encode(value));
        }
    }
}
