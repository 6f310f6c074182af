package io.fedcat.engines.duckdb;

import io.fedcat.engines.splits.HeldCut;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.Cut;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A query's rows, which are computed as they are read. It holds its cut until it is closed. One thread may use it, and
 * any other may {@link #cancel} it.
 *
 * <p>Only the end of the rows shows that the query succeeded: if data is found missing on the way, {@link #next} throws.
 */
public final class QueryResult implements AutoCloseable {
    /** @param type DuckDB's name for it */
    public record ResultColumn(String name, String type) {}

    private final Database database;
    private final @Nullable HeldCut held;
    private final List<TableView> views;
    private final List<ResultColumn> columns;
    private final Supplier<PreparedStatement> again;
    private final String sql;
    private volatile boolean cancelled;
    private @Nullable ResultSet rows;
    private List<ResultValues.Reader> readers = List.of();
    private boolean checkedAgain;

    /** @param sql what is run, which has the same result as what was {@code written} */
    QueryResult(
            Database database,
            String written,
            String sql,
            @Nullable HeldCut held,
            List<TableView> views,
            Supplier<PreparedStatement> again) {
        this.database = database;
        this.sql = sql;
        this.held = held;
        this.views = views;
        this.again = again;
        try (PreparedStatement statement = database.prepare(written)) {
            this.columns = columnsOf(statement.getMetaData());
        } catch (SQLException e) {
            throw database.explain(e);
        }
    }

    /** The cut that it reads. A query that names no table has none. */
    public Optional<Cut> cut() {
        return Optional.ofNullable(held).map(HeldCut::cut);
    }

    List<TableScan> scans() {
        return views.stream().map(TableView::scan).toList();
    }

    public List<ResultColumn> columns() {
        return columns;
    }

    /**
     * The next row, or null after the last. A value of a column's type is of its {@link io.fedcat.stores.row.Values
     * class}. Lists are {@link List}s, and structs and maps are {@link Map}s.
     *
     * @throws QueryException if DuckDB fails
     * @throws io.fedcat.stores.error.StoreException if data is gone or damaged, or a row does not fit the schema
     */
    public @Nullable List<@Nullable Object> next() {
        try {
            if (rows == null) {
                rows = start();
                readers = columnsOf(rows.getMetaData()).stream()
                        .map(column -> ResultValues.readerOf(column.type()))
                        .toList();
            }
            if (!rows.next()) {
                if (!checkedAgain) {
                    views.forEach(view -> view.checkAgain(() -> cancelled));
                    checkedAgain = true;
                }
                if (cancelled) {
                    // The end of an interrupted stream does not show that it was complete.
                    throw new SQLException("cancelled before its end");
                }
                return null;
            }
            List<@Nullable Object> row = new ArrayList<>(columns.size());
            for (int column = 1; column <= columns.size(); column++) {
                row.add(readers.get(column - 1).read(rows, column));
            }
            return row;
        } catch (SQLException e) {
            throw explain(e);
        } catch (DateTimeException e) {
            throw new QueryException("a result is out of Java's range; cast it to varchar. " + e.getMessage(), e);
        }
    }

    /** Reads all the rest, and closes the result. */
    public List<List<@Nullable Object>> toList() {
        try (QueryResult result = this) {
            List<List<@Nullable Object>> all = new ArrayList<>();
            for (List<@Nullable Object> row = result.next(); row != null; row = result.next()) {
                all.add(row);
            }
            return all;
        }
    }

    /** Makes a {@link #next} that is under way fail soon. */
    public void cancel() {
        cancelled = true;
        database.interrupt();
    }

    @Override
    public void close() {
        try (HeldCut released = held) {
            database.close();
        }
    }

    private ResultSet start() throws SQLException {
        views.forEach(view -> view.check(() -> cancelled));
        if (cancelled) {
            throw new SQLException("cancelled while its files were checked");
        }
        return database.stream(sql);
    }

    private RuntimeException explain(SQLException error) {
        SQLException told = !cancelled && database.hasLost(error) ? failAgain().orElse(error) : error;
        return cancelled ? new QueryException("the query was cancelled", told) : database.explain(told);
    }

    private Optional<SQLException> failAgain() {
        PreparedStatement statement = again.get();
        try {
            statement.execute();
            return Optional.empty();
        } catch (SQLException e) {
            return Optional.of(e);
        }
    }

    static List<ResultColumn> columnsOf(ResultSetMetaData described) throws SQLException {
        List<ResultColumn> columns = new ArrayList<>();
        for (int column = 1; column <= described.getColumnCount(); column++) {
            columns.add(new ResultColumn(described.getColumnLabel(column), described.getColumnTypeName(column)));
        }
        return List.copyOf(columns);
    }
}
