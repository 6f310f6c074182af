package io.fedcat.stores.jdbc;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.Revision;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Tenancy;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.jdbc.sql.Database;
import io.fedcat.stores.jdbc.sql.Dialect;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import io.fedcat.stores.row.Values;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A row store in a SQL database. */
final class JdbcRowStore implements RowStore {
    private final Tenancy tenancy;
    private final Dialect dialect;
    private final Database database;

    /** @param open is given what creates a lane's tables */
    JdbcRowStore(Tenancy tenancy, Dialect dialect, Function<Database.Update, Database> open) {
        this.tenancy = tenancy;
        this.dialect = dialect;
        this.database = open.apply(connection -> Versions.create(new Transaction(connection, dialect)));
    }

    @Override
    public void stage(Revision revision, Projection columns) {
        List<StoredRow> rows = revision.rows().stream()
                .map(row -> StoredRow.of(row, revision.lane(), columns))
                .toList();
        database.write(revision.lane(), connection -> versions(connection).stage(revision, rows, columns));
    }

    @Override
    public void rewind(long token, int lane, long revision, Projection columns) {
        if (database.exists(lane)) {
            database.write(lane, connection -> versions(connection).rewind(token, revision, columns));
        }
    }

    @Override
    public RowReader read(LaneRange range, Projection columns) {
        return new PagedReader(range, columns, (rest, limit) -> select(rest, columns, Map.of(), limit));
    }

    @Override
    public List<Row> find(LaneRange range, Projection columns, List<?> key) {
        List<Column> keyColumns = columns.columns().stream().filter(Column::key).toList();
        if (key.isEmpty() || key.size() != keyColumns.size()) {
            throw new StoreException("expected a value for each of the key columns %s; found %s"
                    .formatted(keyColumns.stream().map(Column::name).toList(), key));
        }
        Map<Field, Object> wanted = new HashMap<>();
        for (int i = 0; i < key.size(); i++) {
            Column column = keyColumns.get(i);
            wanted.put(
                    columns.fields().get(columns.columns().indexOf(column)),
                    StoredRow.store(Values.fit(key.get(i), column.type())));
        }
        return new PagedReader(range, columns, (rest, limit) -> select(rest, columns, wanted, limit)).toList();
    }

    @Override
    public long positionAt(LaneRange range, Instant time) {
        if (range.length() <= 0) {
            return range.to();
        }
        return database.read(range.lane(), connection -> versions(connection).positionAt(range, time.toEpochMilli()));
    }

    @Override
    public long collect(Retention retention) {
        LaneVector start = tenancy.lowest(retention, Retention.Store::start);
        LaneVector revision = tenancy.lowest(retention, Retention.Store::revision);
        Set<String> fields = tenancy.retainedBy(retention).stream()
                .flatMap(store -> store.fields().stream())
                .collect(Collectors.toSet());
        return IntStream.range(0, start.size())
                .filter(database::exists)
                .mapToLong(lane -> {
                    Versions.Kept kept =
                            new Versions.Kept(retention.version(), start.get(lane), revision.get(lane), fields);
                    return database.reclaim(lane, () -> collect(lane, kept));
                })
                .sum();
    }

    @Override
    public long vacate(Retention.Departed source) {
        return database.drop();
    }

    @Override
    public void close() {
        database.close();
    }

    private long collect(int lane, Versions.Kept kept) {
        AtomicLong deleted = new AtomicLong();
        if (database.read(lane, connection -> versions(connection).hasGarbage(kept))) {
            database.write(lane, connection -> deleted.set(versions(connection).collect(kept)));
        }
        return deleted.get();
    }

    private List<StoredRow> select(LaneRange range, Projection columns, Map<Field, Object> wanted, int limit) {
        return database.read(range.lane(), connection -> versions(connection).read(range, columns, wanted, limit));
    }

    private Versions versions(Connection connection) throws SQLException {
        return new Versions(new Transaction(connection, dialect));
    }
}
