package io.fedcat.stores.jdbc;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.NoRoomException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.OriginRun;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.data.row.Values;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.EachLane;
import io.fedcat.stores.KeptRows;
import io.fedcat.stores.Revision;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.RowStore.LastWrite;
import io.fedcat.stores.Traces;
import io.fedcat.stores.hold.Board;
import io.fedcat.stores.jdbc.sql.Database;
import io.fedcat.stores.jdbc.sql.Dialect;
import io.fedcat.stores.location.Tenancy;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A row store in a SQL database. */
final class JdbcRowStore implements RowStore {
    private final Tenancy tenancy;
    private final Dialect dialect;
    private final Database database;

    /** The restore for which every lane was last seen to have been taken over. Each transaction still tests its own lane. */
    private volatile long takenOverFor;

    private final Map<Integer, KnownCorrections> corrections = new ConcurrentHashMap<>();

    /** @param open is given what creates a lane's tables */
    JdbcRowStore(Tenancy tenancy, Dialect dialect, Function<Database.Update, Database> open) {
        this.tenancy = tenancy;
        this.dialect = dialect;
        this.database = open.apply(connection -> Versions.create(new Transaction(connection, dialect)));
    }

    @Override
    public Optional<List<Batch>> stage(Revision revision, Projection columns, LongPredicate mayHold) {
        if (revision.base() > 0) {
            // A write would create the lane, and hide that it is missing.
            requireLane(revision.lane(), revision.base());
        }
        LaneRange base = new LaneRange(revision.lane(), 0, revision.end(), revision.base());
        long attempt = LaneState.newAttempt();
        WrittenRows written = new WrittenRows(mayHold);
        database.requireRoom();
        try {
            database.write(
                    revision.lane(),
                    connection -> stagings(base, connection).stage(revision, attempt, columns, false, written));
        } catch (StoreException e) {
            if (!(e.getCause() instanceof SQLException failure && dialect.isTooLarge(failure))) {
                throw e;
            }
            // Only the database can tell which row it was, since it compresses values first.
            database.write(
                    revision.lane(),
                    connection -> stagings(base, connection).stage(revision, attempt, columns, true, written));
        }
        return written.all();
    }

    @Override
    public void confirm(int lane, long revision) {
        requireLane(lane, revision);
        database.write(lane, connection -> lane(lane, connection).confirm(revision));
    }

    @Override
    public Map<Integer, Long> confirmedRevisions(long version) {
        Map<Integer, Long> confirmed = new TreeMap<>();
        statesOfLanes().forEach((lane, state) -> {
            if (state.restored() <= version
                    && state.knownCommitted() >= Math.max(state.restored(), tenancy.restoredAt())) {
                confirmed.put(lane, state.knownCommitted());
            }
        });
        return confirmed;
    }

    @Override
    public void takeOver(long token, LaneBounds shown) {
        if (takenOverFor == token) {
            return;
        }
        Set<Integer> existing = Set.copyOf(database.lanes());
        NavigableSet<Integer> lanes = new TreeSet<>(existing);
        // The old catalog could still write to a lane that does not exist. But if a written one is missing, the store
        // may be elsewhere.
        if (IntStream.range(0, shown.count())
                .allMatch(lane -> shown.revisionOf(lane) == 0 || existing.contains(lane))) {
            IntStream.range(0, shown.count()).forEach(lanes::add);
        }
        for (int lane : lanes) {
            if (!existing.contains(lane)
                    || database.read(lane, connection -> lane(lane, connection).restored()) < token) {
                database.write(lane, connection -> takeOver(token, rangeOf(lane, shown), connection));
            }
        }
        takenOverFor = lanes.size() >= shown.count() ? token : 0;
    }

    @Override
    public List<String> kept() {
        List<String> kept = new ArrayList<>();
        List<Integer> pending = new ArrayList<>();
        statesOfLanes().forEach((lane, state) -> {
            if (state.isPending()) {
                pending.add(lane);
            }
            if (state.keptVersions() > 0) {
                kept.add("lane " + lane + " "
                        + database.read(
                                lane, connection -> kept(lane, connection).describe()));
            }
        });
        if (!pending.isEmpty()) {
            kept.add("the lanes %s are kept as a restore found them, with any rows that were saved after the backup"
                    .formatted(pending));
        }
        return kept;
    }

    @Override
    public boolean isSalvaged() {
        return readEachLane(lane -> connection -> kept(lane, connection).marksSalvage())
                .containsValue(true);
    }

    @Override
    public long firstPosition(int lane) {
        return database.exists(lane)
                ? database.read(lane, connection -> lane(lane, connection).keptPosition())
                : Long.MAX_VALUE;
    }

    @Override
    public List<OriginRun> origins(LaneRange range, boolean deletedToo) {
        return read(range, versions -> versions.origins(range, deletedToo));
    }

    @Override
    public void forEachVersion(LaneRange range, boolean earlierToo, Projection columns, Consumer<Row> action) {
        read(range, versions -> {
            versions.forEach(
                    range, earlierToo, columns, stored -> action.accept(stored.toRowIfItFits(range.lane(), columns)));
            return true;
        });
    }

    @Override
    public void keepUncopied(long version, LaneRange range) {
        database.write(
                range.lane(), connection -> stagings(range.lane(), connection).keepUncopied(version, range));
    }

    @Override
    public List<LaneRange> uncopied() {
        return readEachLane(lane -> connection -> kept(lane, connection).uncopied(lane)).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    @Override
    public void discardKept(long version, LaneBounds shown, List<Field> mapping) {
        for (int lane : database.lanes()) {
            database.write(
                    lane, connection -> stagings(lane, connection).discardKept(version, rangeOf(lane, shown), mapping));
        }
    }

    @Override
    public void readKept(LaneBounds shown, boolean movedToo, KeptRows into) {
        for (int lane : database.lanes()) {
            // In one transaction, since the lane's first write moves its later versions into a copy.
            database.read(lane, connection -> {
                LaneState state = lane(lane, connection);
                boolean laterToo = shown.count() == 0 || state.isPending() || state.restored() < tenancy.restoredAt();
                new KeptVersionReader(new Transaction(connection, dialect), state, tenancy.source() + "/" + lane, into)
                        .read(rangeOf(lane, shown), laterToo, movedToo);
                return true;
            });
        }
    }

    @Override
    public Traces traces(long restoredAt) {
        Traces traces = Traces.NONE;
        for (Map.Entry<Integer, LaneState> lane : statesOfLanes().entrySet()) {
            LaneState state = lane.getValue();
            Instant written = Instant.ofEpochMilli(Math.max(state.stagedAtMs(), database.modifiedAtMs(lane.getKey())));
            traces = traces.plus(
                    new Traces(Optional.of(written).filter(time -> state.token() < restoredAt), state.token()));
        }
        return traces;
    }

    @Override
    public Optional<LastWrite> lastWriteInDoubt(LaneRange shown) {
        return database.exists(shown.lane())
                ? database.read(
                        shown.lane(),
                        connection -> stagings(shown.lane(), connection).lastWriteInDoubt(shown))
                : Optional.empty();
    }

    @Override
    public long survivingRevision(LaneRange shown, boolean keepLastWrite) {
        return database.exists(shown.lane()) ? surviving(shown, keepLastWrite).revision() : 0;
    }

    @Override
    public RowReader readSurvivors(LaneRange shown, boolean keepLastWrite, Projection columns) {
        if (!database.exists(shown.lane())) {
            return RowReader.of(List.of());
        }
        LaneRange left = surviving(shown, keepLastWrite);
        Set<Long> undone = database.read(
                shown.lane(), connection -> stagings(shown.lane(), connection).undoneIn(shown));
        return PagedReader.of(left, columns, page -> read(page, versions -> versions.readSound(page, columns, undone)))
                .rows();
    }

    @Override
    public void requireRevision(int lane, long revision) {
        if (revision > 0) {
            requireLane(lane, revision);
            database.read(lane, connection -> lane(lane, connection).requireRevision(revision));
        }
    }

    @Override
    public void requireHeld(LaneRange range) {
        if (range.revision() > 0) {
            read(range, versions -> {
                versions.requireHeld(range);
                return true;
            });
        }
    }

    @Override
    public List<Long> differences(LaneRange range, long otherRevision) {
        return corrections
                .computeIfAbsent(range.lane(), lane -> new KnownCorrections())
                .between(
                        range,
                        otherRevision,
                        from -> read(range, versions -> versions.correctionsSince(from, range, otherRevision)));
    }

    @Override
    public List<Long> writtenAfter(LaneRange range, long revision) {
        return read(range, versions -> versions.writtenAfter(range, revision));
    }

    @Override
    public String placeOf(int lane) {
        return database.placeOf(lane);
    }

    @Override
    public long lastRepair(int lane) {
        return database.exists(lane)
                ? database.read(lane, connection -> lane(lane, connection).repaired())
                : 0;
    }

    @Override
    public Set<Long> salvage(
            long token,
            FormatLevel level,
            LaneRange shown,
            LaneRange shared,
            boolean keepLastWrite,
            Projection columns,
            Set<Long> unwanted) {
        AtomicReference<Set<Long>> givenUp = new AtomicReference<>(Set.of());
        long attempt = -LaneState.newAttempt();
        database.write(
                shown.lane(),
                connection -> givenUp.set(stagings(shown, connection)
                        .salvage(token, level, attempt, shown, shared, keepLastWrite, columns, unwanted)));
        return Objects.requireNonNull(givenUp.get());
    }

    @Override
    public BatchReader batches(LaneRange range, Projection columns) {
        return PagedReader.of(range, columns, page -> read(page, versions -> versions.read(page, columns)));
    }

    @Override
    public Function<LaneRange, BatchReader> prefetch(List<LaneRange> ranges, Projection columns) {
        RangesAtOnce together =
                new RangesAtOnce(ranges, some -> read(some.get(0), versions -> versions.readEach(some, columns)));
        return range -> together.take(range)
                .map(rows -> PagedReader.of(range, columns, page -> new PagedReader.Page(rows, range.to())))
                .orElseGet(() -> batches(range, columns));
    }

    @Override
    public List<Row> findAll(LaneRange range, Projection columns, Collection<? extends List<?>> keys) {
        List<Column> keyColumns = columns.columns().stream().filter(Column::key).toList();
        List<Field> fields = keyColumns.stream()
                .map(column -> columns.fields().get(columns.columns().indexOf(column)))
                .toList();
        List<List<Object>> wanted =
                keys.stream().map(key -> stored(key, keyColumns)).toList();
        if (range.length() <= 0) {
            return List.of();
        }
        return read(range, versions -> versions.find(range, columns, fields, wanted)).stream()
                .map(row -> row.toRow(range.lane(), columns))
                .toList();
    }

    private static List<Object> stored(List<?> key, List<Column> keyColumns) {
        if (key.isEmpty() || key.size() != keyColumns.size()) {
            throw new StoreException("expected a value for each of the key columns %s; found %s"
                    .formatted(keyColumns.stream().map(Column::name).toList(), key));
        }
        Object[] values = new Object[key.size()];
        for (int i = 0; i < values.length; i++) {
            values[i] = StoredRow.store(Values.fit(key.get(i), keyColumns.get(i).type()));
        }
        return List.of(values);
    }

    @Override
    public long count(LaneRange range) {
        return range.length() <= 0 ? 0 : read(range, versions -> versions.count(range));
    }

    @Override
    public long positionAt(LaneRange range, Instant time) {
        if (range.length() <= 0) {
            return range.to();
        }
        return read(
                range,
                versions -> versions.positionAt(range, time.toEpochMilli(), database.modifiedAtMs(range.lane())));
    }

    @Override
    public long collect(Retention retention, Predicate<String> spares) {
        LaneVector start = tenancy.lowest(retention, Retention.Store::start);
        LaneVector revision = tenancy.lowest(retention, Retention.Store::revision);
        Set<String> fields = tenancy.retainedBy(retention).stream()
                .flatMap(store -> store.fields().stream())
                .collect(Collectors.toSet());
        long freed = 0;
        NoRoomException full = null;
        for (int lane :
                IntStream.range(0, start.size()).filter(database::exists).toArray()) {
            Versions.Kept kept = new Versions.Kept(
                    retention.version(), start.get(lane), revision.get(lane), spares.or(fields::contains));
            corrections.remove(lane);
            try {
                freed += new LaneCollector(tenancy, dialect, database).collectEvenIfFull(lane, kept);
            } catch (NoRoomException e) {
                // The other lanes may free the room that this one needs.
                full = e;
            }
        }
        if (full != null) {
            throw full;
        }
        return freed;
    }

    @Override
    public long vacate(Retention.Departed source) {
        long bytes = dropLanes(source);
        if (database.exists(Database.NOTE) && database.lanes().isEmpty()) {
            database.dropNote();
        }
        return bytes;
    }

    private long dropLanes(Retention.Departed source) {
        return database.drop(lane -> connection -> {
            LaneState state = lane(lane, connection);
            return state.restored() <= source.version() && !state.isPending() && state.keptVersions() == 0;
        });
    }

    @Override
    public Board noticeBoard() {
        return new SqlBoard(database, dialect);
    }

    @Override
    public void close() {
        database.close();
    }

    /** A lane that the table does not have shows nothing. */
    private static LaneRange rangeOf(int lane, LaneBounds bounds) {
        return lane < bounds.count()
                ? new LaneRange(lane, bounds.start().get(lane), bounds.end().get(lane), bounds.revisionOf(lane))
                : LaneRange.of(lane, 0, 0);
    }

    private void takeOver(long restoredAt, LaneRange shown, Connection connection) throws SQLException {
        LaneState state = lane(shown.lane(), connection);
        if (state.restored() < restoredAt) {
            if (state.restored() > 0 && state.token() > state.restored()) {
                Rewinds.recordIfItWasEmpty(new Transaction(connection, dialect), state.restored());
            }
            state.takeOver(restoredAt, shown);
            state.save();
        }
    }

    private LaneRange surviving(LaneRange shown, boolean keepLastWrite) {
        return database.read(
                shown.lane(), connection -> stagings(shown.lane(), connection).surviving(shown, keepLastWrite));
    }

    private Map<Integer, LaneState> statesOfLanes() {
        return readEachLane(lane -> connection -> lane(lane, connection));
    }

    /** A lane that another collector vacates meanwhile is left out, as it would be a moment later. */
    private <T> Map<Integer, T> readEachLane(IntFunction<Database.Query<T>> query) {
        Map<Integer, T> results = new TreeMap<>();
        EachLane.map(database.lanes(), lane -> {
                    try {
                        return Map.of(lane, database.read(lane, query.apply(lane)));
                    } catch (MissingDataException e) {
                        if (database.exists(lane)) {
                            throw e;
                        }
                        return Map.<Integer, T>of();
                    }
                })
                .forEach(results::putAll);
        return results;
    }

    private void requireLane(int lane, long revision) {
        if (!database.exists(lane)) {
            throw LaneState.lostWrites(lane, revision, "found no such lane at " + tenancy.location());
        }
    }

    private <T> T read(LaneRange range, Reading<T> reading) {
        try {
            return database.read(range.lane(), connection -> reading.apply(versions(range.lane(), connection)));
        } catch (MissingDataException e) {
            requireLane(range.lane(), range.revision());
            throw e;
        }
    }

    private LaneState lane(int lane, Connection connection) throws SQLException {
        return new LaneState(new Transaction(connection, dialect), lane);
    }

    private KeptVersions kept(int lane, Connection connection) throws SQLException {
        return new KeptVersions(new Transaction(connection, dialect), lane(lane, connection));
    }

    private Versions versions(int lane, Connection connection) throws SQLException {
        return Versions.of(new Transaction(connection, dialect), lane);
    }

    private Stagings stagings(int lane, Connection connection) throws SQLException {
        Transaction sql = new Transaction(connection, dialect);
        return new Stagings(sql, new LaneState(sql, lane));
    }

    /** The old catalog may have added this lane since the takeover, or an older copy of it may have been put back. */
    private Stagings stagings(LaneRange shown, Connection connection) throws SQLException {
        if (tenancy.restoredAt() > 0) {
            takeOver(tenancy.restoredAt(), shown, connection);
        }
        return stagings(shown.lane(), connection);
    }

    private interface Reading<T> {
        T apply(Versions versions) throws SQLException;
    }
}
