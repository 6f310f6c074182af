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

    /**
     * A query that is ready to run.
     *
     * @param sql what is run, which has the same rows as what was {@code written}
     * @param again gives the same query on the same cut, in a form that keeps no rows and reports its error
     */
    record Plan(
            Database database, String written, String sql, List<TableView> views, Supplier<PreparedStatement> again) {}

    private final @Nullable HeldCut held;
    private final Supplier<Plan> planner;
    private final Phases phases;
    private final EarlyStop bet;
    private volatile Plan plan;
    private volatile boolean cancelled;
    private @Nullable List<ResultColumn> columns;
    private @Nullable ResultSet rows;
    private List<ResultValues.Reader> readers = List.of();
    private boolean mayStartOver = true;
    private boolean checkedAgain;

    QueryResult(@Nullable HeldCut held, Supplier<Plan> planner, Phases phases, EarlyStop bet) {
        this.bet = bet;
        this.phases = phases;
        this.held = held;
        this.planner = planner;
        this.plan = planner.get();
    }

    /** The cut that it reads. A query that names no table has none. */
    public Optional<Cut> cut() {
        return Optional.ofNullable(held).map(HeldCut::cut);
    }

    /** What it reads of each table. */
    public List<TableScan> scans() {
        return plan.views().stream().map(TableView::scan).toList();
    }

    /** Before the first {@link #next}, this has DuckDB plan the query once more. */
    public List<ResultColumn> columns() {
        if (columns == null) {
            try (PreparedStatement statement = plan.database().prepare(plan.written())) {
                columns = columnsOf(statement.getMetaData());
            } catch (SQLException e) {
                throw plan.database().explain(e);
            }
        }
        return columns;
    }

    /**
     * The next row, or null after the last. A value of a column's type is of its {@link io.fedcat.data.row.Values
     * class}. Lists are {@link List}s, and structs and maps are {@link Map}s.
     *
     * @throws QueryException if DuckDB fails
     * @throws io.fedcat.data.error.StoreException if data is gone or damaged, or a row does not fit the schema
     */
    public @Nullable List<@Nullable Object> next() {
        try {
            if (rows == null) {
                rows = start();
                phases.end("first row");
                List<ResultColumn> found = columnsOf(rows.getMetaData());
                columns = columns == null ? found : columns;
                readers = found.stream()
                        .map(column -> ResultValues.readerOf(column.type()))
                        .toList();
            }
            boolean hasRow = rows.next();
            if (mayStartOver && bet.settle()) {
                return startOver();
            }
            if (!hasRow) {
                if (!checkedAgain) {
                    plan.views().forEach(view -> view.checkAgain(() -> cancelled));
                    checkedAgain = true;
                }
                if (cancelled) {
                    // The end of an interrupted stream does not show that it was complete.
                    throw new SQLException("cancelled before its end");
                }
                return null;
            }
            mayStartOver = false;
            List<@Nullable Object> row = new ArrayList<>(readers.size());
            for (int column = 1; column <= readers.size(); column++) {
                row.add(readers.get(column - 1).read(rows, column));
            }
            return row;
        } catch (SQLException e) {
            if (bet.settle() && !cancelled) {
                return startOver();
            }
            if (!cancelled && hasMendedACopy() && mayStartOver) {
                mayStartOver = false;
                return startOver();
            }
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
        plan.database().interrupt();
    }

    @Override
    public void close() {
        try (HeldCut released = held) {
            phases.end("other rows");
            plan.database().close();
            phases.end("close");
            phases.logIfSlow(
                    () -> plan.views().stream().map(TableView::summary).toList().toString());
        }
    }

    private @Nullable List<@Nullable Object> startOver() {
        rows = null;
        plan.database().spoil();
        plan.database().close();
        plan = planner.get();
        return next();
    }

    private ResultSet start() throws SQLException {
        plan.views().forEach(view -> view.check(() -> cancelled));
        phases.end("stored files");
        if (cancelled) {
            throw new SQLException("cancelled while its files were checked");
        }
        return plan.database().stream(plan.sql());
    }

    /** DuckDB fails on a damaged page, which the quick check of a copy leaves to it. */
    private boolean hasMendedACopy() {
        return !plan.views().stream().filter(TableView::mendCopies).toList().isEmpty();
    }

    private RuntimeException explain(SQLException error) {
        Database database = plan.database();
        SQLException told = !cancelled && database.hasLost(error) ? failAgain().orElse(error) : error;
        return cancelled ? new QueryException("the query was cancelled", told) : database.explain(told);
    }

    private Optional<SQLException> failAgain() {
        PreparedStatement statement = plan.again().get();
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
