package io.fedcat.stores.jdbc;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Field;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.Revision;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Tenancy;
import io.fedcat.stores.disk.Disk;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.jdbc.sqlite.LaneDatabase;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import io.fedcat.stores.row.Values;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** A row store with a database for each lane, so that the writers of different lanes never wait for each other. */
final class JdbcRowStore implements RowStore {
    private final Tenancy tenancy;
    private final Path home;
    private final Map<Integer, LaneDatabase> lanes = new ConcurrentHashMap<>();

    JdbcRowStore(Tenancy tenancy) {
        this.tenancy = tenancy;
        this.home = tenancy.location().path().resolve(tenancy.tableId() + "-" + tenancy.source());
    }

    @Override
    public void stage(Revision revision, Projection columns) {
        List<StoredRow> rows = revision.rows().stream()
                .map(row -> StoredRow.of(row, revision.lane(), columns))
                .toList();
        lane(revision.lane()).write(connection -> versions(connection).stage(revision, rows, columns));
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
        if (range.from() >= range.to()) {
            return range.to();
        }
        return lane(range.lane()).read(connection -> versions(connection).positionAt(range, time.toEpochMilli()));
    }

    @Override
    public long collect(Retention retention) {
        LaneVector start = tenancy.lowest(retention, Retention.Store::start);
        LaneVector revision = tenancy.lowest(retention, Retention.Store::revision);
        Set<String> fields = tenancy.retainedBy(retention).stream()
                .flatMap(store -> store.fields().stream())
                .collect(Collectors.toSet());
        long freed = 0;
        for (int lane = 0; lane < start.size(); lane++) {
            freed += collect(
                    lane(lane), new Versions.Kept(retention.version(), start.get(lane), revision.get(lane), fields));
        }
        return freed;
    }

    @Override
    public long vacate(Retention.Departed source) {
        // The space of a file that is open would not come back.
        close();
        try {
            return Disk.deleteTree(home);
        } catch (IOException e) {
            throw new StoreException("could not delete " + home, e);
        }
    }

    @Override
    public void close() {
        lanes.values().forEach(LaneDatabase::close);
    }

    private static long collect(LaneDatabase lane, Versions.Kept kept) {
        long before = lane.bytes();
        if (!lane.exists()) {
            return 0;
        }
        if (lane.read(connection -> versions(connection).hasGarbage(kept))) {
            lane.write(connection -> versions(connection).collect(kept));
        }
        lane.shrink();
        return Math.max(0, before - lane.bytes());
    }

    private List<StoredRow> select(LaneRange range, Projection columns, Map<Field, Object> wanted, int limit) {
        return lane(range.lane()).read(connection -> versions(connection).read(range, columns, wanted, limit));
    }

    private LaneDatabase lane(int number) {
        return lanes.computeIfAbsent(
                number,
                unused -> new LaneDatabase(
                        home.resolve("lane-" + number), connection -> Versions.create(new Transaction(connection))));
    }

    private static Versions versions(Connection connection) throws SQLException {
        return new Versions(new Transaction(connection));
    }
}
