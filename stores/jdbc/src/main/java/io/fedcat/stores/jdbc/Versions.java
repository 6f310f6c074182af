package io.fedcat.stores.jdbc;

import io.fedcat.data.error.DamagedRecordException;
import io.fedcat.data.row.BatchMemory;
import io.fedcat.data.row.HeapSize;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.OriginRun;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.RowLength;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Field;
import io.fedcat.stores.LaneStore;
import io.fedcat.stores.jdbc.RowCodec.Version;
import io.fedcat.stores.jdbc.sql.Condition;
import io.fedcat.stores.jdbc.sql.Parts;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and collects the rows of one lane, within one transaction. Each version of a row is visible at the revisions from its
 * {@code since} up to, but not at, its {@code until}.
 *
 * <p>At every revision, every position has exactly one visible version, because a deleted row has a version too. So a scan
 * notices a row that another program has removed.
 */
final class Versions {
    /** A database may bound the bytes of one fetch, which the long rows of many keys would pass. */
    private static final int FOUND_AT_ONCE = 256;

    private static final String VISIBLE = """
            fedcat_position >= ? AND fedcat_position < ?
                AND fedcat_since <= ? AND (fedcat_until IS NULL OR fedcat_until > ?)""";

    /** The same for rows that another index finds. The sum keeps the database from choosing that of the positions. */
    private static final String VISIBLE_OF_THOSE = VISIBLE.replace("fedcat_position", "fedcat_position + 0");

    /** So many are counted by one statement, which thus stays short however large the lane is. */
    private static final long COUNTED_POSITIONS = 100_000;

    private final Transaction sql;
    private final LaneState state;

    /** What the versions from the horizon to {@code version} use of the lane. */
    record Kept(long version, long start, long revision, Predicate<String> fields) {}

    Versions(Transaction sql, LaneState state) {
        this.sql = sql;
        this.state = state;
    }

    static Versions of(Transaction sql, int lane) throws SQLException {
        return new Versions(sql, new LaneState(sql, lane));
    }

    static void create(Transaction sql) throws SQLException {
        LaneState.create(sql);
        sql.execute("""
                CREATE TABLE versions (
                    fedcat_position BIGINT, fedcat_since BIGINT, fedcat_until BIGINT,
                    fedcat_origin_source TEXT, fedcat_origin_lane INTEGER, fedcat_origin_position BIGINT,
                    fedcat_value_checksums BYTEA, fedcat_checksum BIGINT,
                    PRIMARY KEY (fedcat_position, fedcat_since)) %s""".formatted(sql.dialect().orderedTableOptions()));
        sql.execute("CREATE INDEX superseded ON versions (fedcat_until) WHERE fedcat_until IS NOT NULL");
        sql.execute(
                "CREATE INDEX deleted ON versions (fedcat_origin_source, fedcat_position) WHERE fedcat_origin_source IS NULL");
        sql.execute("CREATE TABLE arrivals (end_position BIGINT PRIMARY KEY, first_position BIGINT, time_ms BIGINT)");
    }

    /** See {@link io.fedcat.stores.RowStore#origins}. */
    List<OriginRun> origins(LaneRange range, boolean deletedToo) throws SQLException {
        String origin = "fedcat_origin_source, fedcat_origin_lane";
        String rows = " FROM versions WHERE fedcat_origin_source IS NOT NULL AND " + VISIBLE;
        List<Optional<OriginRun>> groups = sql.query(
                row -> Optional.of(runOf(row, row.getLong(5))).filter(run -> run.length() > 0),
                "SELECT " + origin + ", min(fedcat_origin_position), min(fedcat_position),"
                        + " CASE WHEN max(fedcat_position) - min(fedcat_position) + 1 = count(*) THEN count(*) ELSE 0 END"
                        + rows + " GROUP BY " + origin + ", fedcat_position - fedcat_origin_position",
                boundsOf(range));
        List<OriginRun> runs = groups.stream().flatMap(Optional::stream).toList();
        if (runs.stream().mapToLong(OriginRun::length).sum() == range.length()) {
            return runs;
        }
        // Some rows are deleted or gone.
        return sql.query(
                row -> runOf(row, 1),
                "SELECT DISTINCT " + origin + ", fedcat_origin_position, fedcat_position" + rows,
                range.from(),
                range.to(),
                range.revision(),
                deletedToo ? 0 : range.revision());
    }

    /** See {@link io.fedcat.stores.RowStore#forEachVersion}. */
    void forEach(LaneRange range, boolean earlierToo, Projection columns, Consumer<StoredRow> action)
            throws SQLException {
        Object[] bounds = {range.from(), range.to(), range.revision(), earlierToo ? 0 : range.revision()};
        RowCodec codec = new RowCodec(sql.dialect(), state.fields(), columns);
        var unused = sql.queryWhile(
                row -> {
                    Optional.ofNullable(codec.decode(row).row()).ifPresent(action);
                    return true;
                },
                any -> true,
                rowsInAFetch(columns, VISIBLE, bounds),
                select(codec, VISIBLE),
                bounds);
    }

    private static OriginRun runOf(ResultSet row, long length) throws SQLException {
        return new OriginRun(new Origin(row.getString(1), row.getInt(2), row.getLong(3)), row.getLong(4), length);
    }

    /** The first rows of a short range, as many as fit a page. It ends before a damaged row, and fails if that is the first. */
    PagedReader.Page read(LaneRange range, Projection columns) throws SQLException {
        state.requireRange(range);
        Stretch first = firstOf(range, columns);
        SortedMap<Long, String> damage = damage(first.range(), first.versions());
        if (damage.isEmpty()) {
            return new PagedReader.Page(rows(first.versions()), first.range().to());
        }
        long position = damage.firstKey();
        if (position <= range.from() || position >= first.range().to()) {
            throw new DamagedRecordException(
                    range.lane(),
                    range.from(),
                    String.valueOf(
                            damaged(range, position, damage.get(position)).getMessage()));
        }
        return new PagedReader.Page(
                rows(first.versions().stream()
                        .filter(version -> version.position() < position)
                        .toList()),
                position);
    }

    /** As {@link #read}, but it leaves out the rows that are missing or damaged, and those at the {@code unwanted} positions. */
    PagedReader.Page readSound(LaneRange range, Projection columns, Set<Long> unwanted) throws SQLException {
        Stretch first = firstOf(range, columns);
        Set<Long> damaged = damage(first.range(), first.versions()).keySet();
        return new PagedReader.Page(
                rows(first.versions().stream()
                        .filter(version ->
                                !damaged.contains(version.position()) && !unwanted.contains(version.position()))
                        .toList()),
                first.range().to());
    }

    /** The rows at the first of some positions, which are few and in order. It gives as many as fit a page, and at least one. */
    List<StoredRow> readAt(int lane, List<Long> positions, long revision, Projection columns) throws SQLException {
        LaneRange range = new LaneRange(lane, positions.get(0), positions.get(positions.size() - 1) + 1, revision);
        List<Version> found = firstAt(range, positions, columns);
        for (int i = 0; i < Math.max(1, found.size()); i++) {
            Version version = i < found.size() ? found.get(i) : null;
            if (version == null || i >= positions.size() || version.position() != positions.get(i)) {
                throw damaged(range, positions.get(Math.min(i, positions.size() - 1)), "is missing, or there twice");
            }
            if (version.row() == null) {
                throw damaged(range, version.position(), Objects.requireNonNullElse(version.damage(), "is deleted"));
            }
        }
        return rows(found);
    }

    /** The rows of those of some short ranges that are sound and fit a page. All are of one revision. */
    Map<LaneRange, List<StoredRow>> readEach(List<LaneRange> ranges, Projection columns) throws SQLException {
        List<Long> positions = ranges.stream()
                .flatMap(range -> LongStream.range(range.from(), range.to()).boxed())
                .distinct()
                .sorted()
                .toList();
        LaneRange all = new LaneRange(
                ranges.get(0).lane(),
                positions.get(0),
                positions.get(positions.size() - 1) + 1,
                ranges.get(0).revision());
        state.requireRange(all);
        List<Version> found = firstAt(all, positions, columns);
        NavigableMap<Long, List<Version>> byPosition =
                found.stream().collect(Collectors.groupingBy(Version::position, TreeMap::new, Collectors.toList()));
        if (found.stream().mapToLong(Versions::bytesOf).sum() > BatchMemory.BATCH_BYTES) {
            // The position that did not fit may have further versions.
            byPosition.pollLastEntry();
        }
        Map<LaneRange, List<StoredRow>> rows = new HashMap<>();
        for (LaneRange range : ranges) {
            List<Version> own = byPosition.subMap(range.from(), range.to()).values().stream()
                    .flatMap(List::stream)
                    .toList();
            if (damage(range, own).isEmpty()) {
                rows.put(range, rows(own));
            }
        }
        return rows;
    }

    /** The versions at some positions of a range, up to and including the first that does not fit a page. */
    private List<Version> firstAt(LaneRange range, List<Long> positions, Projection columns) throws SQLException {
        Condition condition = sql.atPositions(positions).get(0).and(Condition.of(VISIBLE_OF_THOSE, boundsOf(range)));
        AtomicLong bytesLeft = new AtomicLong(BatchMemory.BATCH_BYTES);
        return stream(
                columns,
                version -> version,
                version -> bytesLeft.addAndGet(-bytesOf(version)) >= 0,
                condition.sql(),
                condition.values());
    }

    /** The start of a range, with all its versions. */
    private record Stretch(LaneRange range, List<Version> versions) {}

    private Stretch firstOf(LaneRange range, Projection columns) throws SQLException {
        AtomicLong bytesLeft = new AtomicLong(BatchMemory.BATCH_BYTES);
        Predicate<Version> fits =
                version -> bytesLeft.addAndGet(-bytesOf(version)) >= 0 || version.position() <= range.from();
        List<Version> found = stream(columns, version -> version, fits, VISIBLE, boundsOf(range));
        // The position that did not fit is left to the next page, which will see whether it has further versions.
        long last = found.isEmpty() ? range.from() : found.get(found.size() - 1).position();
        return bytesLeft.get() < 0 && last > range.from()
                ? new Stretch(
                        range.upTo(last),
                        found.stream()
                                .filter(version -> version.position() != last)
                                .toList())
                : new Stretch(range, found);
    }

    /** See {@link io.fedcat.stores.RowStore#requireHeld}. */
    void requireHeld(LaneRange range) throws SQLException {
        if (range.length() > 0) {
            state.requireRange(range);
            for (long from = range.from(); from < range.to(); from += COUNTED_POSITIONS) {
                requireVersions(range.onFrom(from).upTo(from + COUNTED_POSITIONS));
            }
        } else if (range.revision() >= state.keptRevision()) {
            state.requireRevision(range.revision());
        }
    }

    /** The lane's state is in another table, so it outlives rows that another program has removed. */
    private void requireVersions(LaneRange range) throws SQLException {
        long found = sql.query(
                        row -> row.getLong(1),
                        "SELECT count(*) FROM versions WHERE " + VISIBLE,
                        range.from(),
                        range.to(),
                        range.revision(),
                        range.revision())
                .get(0);
        if (found != range.length()) {
            throw LaneState.damaged(
                    range.lane(), "it has " + found + " rows for the positions " + range.from() + " to " + range.to());
        }
    }

    /** The rows of a range whose {@code key} fields have one of these lists of values, in order. */
    List<StoredRow> find(LaneRange range, Projection columns, List<Field> key, List<List<Object>> wanted)
            throws SQLException {
        state.requireRange(range);
        RowCodec codec = new RowCodec(sql.dialect(), state.fields(), columns);
        List<Version> versions = new ArrayList<>();
        List<String> values = key.stream().map(state.fields()::keyExpression).toList();
        for (Condition some :
                state.fields().digestsKeys() ? KeyDigest.among(sql, values, wanted) : sql.among(values, wanted)) {
            Condition visible = some.and(Condition.of(VISIBLE_OF_THOSE, boundsOf(range)));
            versions.addAll(sql.queryWhile(
                    codec::decode, any -> true, FOUND_AT_ONCE, select(codec, visible.sql()), visible.values()));
        }
        for (Version version : versions) {
            if (version.damage() != null) {
                throw damaged(range, version.position(), version.damage());
            }
        }
        versions.sort(Comparator.comparingLong(Version::position));
        return rows(versions);
    }

    /** The positions of a range that do not have exactly one sound version, each with what is wrong. */
    SortedMap<Long, String> findDamage(LaneRange range, Projection columns) throws SQLException {
        SortedMap<Long, String> damage = new TreeMap<>();
        for (long from = range.from(); from < range.to(); from += PagedReader.PAGE_POSITIONS) {
            LaneRange page = range.onFrom(from).upTo(from + PagedReader.PAGE_POSITIONS);
            damage.putAll(damage(page, check(columns, VISIBLE, boundsOf(page))));
        }
        return damage;
    }

    /** The versions that a revision wrote at some positions, without their rows. */
    List<Version> writtenAt(List<Long> positions, long revision, Projection columns) throws SQLException {
        List<Version> written = new ArrayList<>();
        for (Condition some : sql.atPositions(positions)) {
            written.addAll(check(columns, some.sql() + " AND fedcat_since = " + revision, some.values()));
        }
        return written;
    }

    /** The revisions from {@code from} to the later of the range's and the other, for {@link KnownCorrections}. */
    KnownCorrections.Chain correctionsSince(long from, LaneRange range, long otherRevision) throws SQLException {
        state.requireRange(range);
        state.requireRevision(otherRevision);
        if (from != otherRevision && from != range.revision()) {
            state.requireRevision(from);
        }
        long later = Math.max(range.revision(), otherRevision);
        state.requireNoSalvage(from, later);
        NavigableMap<Long, long[]> chain = new TreeMap<>();
        state.revisionsBetween(from, later).forEach(revision -> chain.put(revision, new long[0]));
        // The database has no index to choose but that of superseded versions.
        sql
                .query(
                        row -> new long[] {row.getLong(1), row.getLong(2)},
                        "SELECT fedcat_until, fedcat_position FROM versions WHERE fedcat_until > ? AND fedcat_until <= ?",
                        from,
                        later)
                .stream()
                .collect(Collectors.groupingBy(version -> chain.ceilingKey(version[0])))
                .forEach((revision, ended) -> chain.put(
                        revision,
                        ended.stream().mapToLong(version -> version[1]).toArray()));
        return new KnownCorrections.Chain(chain, state.keptRevision());
    }

    /** See {@link io.fedcat.stores.RowStore#writtenAfter}. */
    List<Long> writtenAfter(LaneRange range, long revision) throws SQLException {
        state.requireRange(range);
        return sql.query(
                row -> row.getLong(1),
                "SELECT fedcat_position FROM versions WHERE " + VISIBLE + " AND fedcat_since > " + revision,
                boundsOf(range));
    }

    /** The rows of a range. Only the deleted rows are counted, through their index. */
    long count(LaneRange range) throws SQLException {
        state.requireRange(range);
        String deleted = "SELECT count(*) FROM versions WHERE fedcat_origin_source IS NULL AND " + VISIBLE;
        return range.length()
                - sql.query(
                                row -> row.getLong(1),
                                deleted,
                                range.from(),
                                range.to(),
                                range.revision(),
                                range.revision())
                        .get(0);
    }

    /**
     * A row from the future counts as old. The store's own clock must agree that it is from the future, or a mover whose clock is
     * slow would move rows that may still be corrected.
     *
     * @param modifiedAtMs see {@link io.fedcat.stores.jdbc.sql.Database#modifiedAtMs}
     */
    long positionAt(LaneRange range, long timeMs, long modifiedAtMs) throws SQLException {
        state.requireRevision(range.revision());
        long serverMs = sql.query(
                        row -> row.getLong(1), "SELECT " + sql.dialect().clockMs())
                .get(0);
        long nowMs = Math.max(System.currentTimeMillis(), Math.max(serverMs, modifiedAtMs));
        // A writer that is only a little fast keeps its rows' time for corrections. They wait twice as long at most.
        long latestMs = LaneStore.latestPlausibleMs(Instant.ofEpochMilli(nowMs + Math.abs(nowMs - timeMs)));
        List<Long> first = sql.query(
                row -> row.getLong(1),
                "SELECT first_position FROM arrivals WHERE end_position > ? AND time_ms BETWEEN ? AND ? ORDER BY end_position LIMIT 1",
                range.from(),
                timeMs,
                latestMs);
        return first.isEmpty() ? range.to() : Math.max(range.from(), Math.min(first.get(0), range.to()));
    }

    /** Those of these fields in which no version up to a revision, at which the lane ended at {@code end}, has a value. */
    Set<Long> withoutValues(Set<Long> fields, long revision, long end) throws SQLException {
        Set<Long> empty = new HashSet<>(fields);
        long first = sql.query(row -> row.getLong(1), "SELECT min(fedcat_position) FROM versions")
                .get(0);
        for (long from = first; from < end && !empty.isEmpty(); from += PagedReader.PAGE_POSITIONS) {
            sql.query(row -> RowCodec.fieldsIn(row.getBytes(1)), """
                            SELECT fedcat_value_checksums FROM versions
                            WHERE fedcat_position >= ? AND fedcat_position < ? AND fedcat_since <= ?""", from, from + PagedReader.PAGE_POSITIONS, revision)
                    .forEach(used -> used.forEach(empty::remove));
        }
        return empty;
    }

    /** Whether {@link #collect} would do anything. */
    boolean hasGarbage(Kept kept) throws SQLException {
        return mayCollect(kept)
                && (kept.start() > state.keptPosition()
                        || kept.revision() > state.keptRevision()
                        || !state.fields().unused(kept.fields()).isEmpty());
    }

    /**
     * Does a part of {@link #collect}: about so many rows, and no field. Old versions that an interrupted run leaves go with the
     * next collection.
     *
     * @return whether more may be left
     */
    boolean collectSlice(Kept kept, long most) throws SQLException {
        if (!mayCollect(kept)) {
            return false;
        }
        long start = Math.min(kept.start(), state.keptPosition() + most);
        state.keepFrom(start, kept.revision());
        sql.execute("DELETE FROM versions WHERE fedcat_position < ?", start);
        sql.execute("DELETE FROM arrivals WHERE end_position <= ?", start);
        int superseded = sql.execute("""
                DELETE FROM versions WHERE (fedcat_position, fedcat_since) IN (
                    SELECT fedcat_position, fedcat_since FROM versions WHERE fedcat_until <= ? LIMIT ?)""", kept.revision(), most);
        state.save();
        return start < kept.start() || superseded == most;
    }

    private boolean mayCollect(Kept kept) throws SQLException {
        state.requireNotSucceeded(kept.version());
        // A retention from before the lane's schema may lack a new field, or be of a dropped table of the same name.
        if (kept.version() < state.schemaId() || state.isPending()) {
            return false;
        }
        if (kept.revision() > state.newestUpTo(Long.MAX_VALUE).revision()) {
            state.requireRevision(kept.revision());
        }
        return true;
    }

    /** Returns how many versions of rows it deleted. */
    long collect(Kept kept) throws SQLException {
        if (!hasGarbage(kept)) {
            return 0;
        }
        state.keepFrom(kept.start(), kept.revision());
        long deleted = sql.execute(
                "DELETE FROM versions WHERE fedcat_until <= ? AND fedcat_position + 0 >= ?",
                kept.revision(),
                kept.start());
        Optional<Parts> parts = sql.parts();
        deleted += parts.isPresent()
                ? parts.get().deleteBelow(kept.start())
                : sql.execute("DELETE FROM versions WHERE fedcat_position < ?", kept.start());
        sql.execute("DELETE FROM arrivals WHERE end_position <= ?", kept.start());
        for (String name : state.fields().unused(kept.fields())) {
            state.fields().drop(name);
        }
        state.save();
        return deleted;
    }

    /** Reads versions only to see whether they are damaged, and keeps none of their rows. */
    private List<Version> check(Projection columns, String condition, Object... parameters) throws SQLException {
        return stream(
                columns,
                version -> new Version(version.position(), null, version.damage()),
                any -> true,
                condition,
                parameters);
    }

    private List<Version> stream(
            Projection columns,
            UnaryOperator<Version> keep,
            Predicate<Version> goesOnAfter,
            String condition,
            Object... parameters)
            throws SQLException {
        RowCodec codec = new RowCodec(sql.dialect(), state.fields(), columns);
        int fetchRows = rowsInAFetch(columns, condition, parameters);
        return sql.queryWhile(
                row -> keep.apply(codec.decode(row)),
                goesOnAfter,
                fetchRows,
                select(codec, condition) + " ORDER BY fedcat_position",
                parameters);
    }

    /** A driver counts a fetch in rows, so the largest of them decides how many fit a page. */
    private int rowsInAFetch(Projection columns, String condition, Object... parameters) throws SQLException {
        String lengths = Stream.concat(
                        Stream.of(
                                sql.dialect().bytesOf("fedcat_value_checksums", ColumnType.of(ColumnType.Kind.BINARY))),
                        IntStream.range(0, columns.size())
                                .filter(i -> state.fields()
                                        .hasColumn(columns.fields().get(i)))
                                .mapToObj(i -> sql.dialect()
                                        .bytesOf(
                                                state.fields()
                                                        .expression(
                                                                columns.fields().get(i)),
                                                columns.columns().get(i).type())))
                .flatMap(Optional::stream)
                .collect(Collectors.joining(" + "));
        long bytes = HeapSize.ofRow(Collections.nCopies(columns.size(), null));
        if (!lengths.isEmpty()) {
            // The count keeps the planner from looking for an index of the lengths, which took longer than the query.
            bytes += sql.query(
                            row -> row.getLong(1),
                            "SELECT max(%s), count(*) FROM versions WHERE %s".formatted(lengths, condition),
                            parameters)
                    .get(0);
        }
        if (bytes > RowLength.MAX_FETCHED_BYTES) {
            throw RowLength.tooLongToFetch();
        }
        return (int) Math.max(1, BatchMemory.BATCH_BYTES / bytes);
    }

    private static long bytesOf(Version version) {
        StoredRow row = version.row();
        return row == null ? 0 : HeapSize.ofRow(row.values());
    }

    /** The parameters of {@link #VISIBLE}. */
    private static Object[] boundsOf(LaneRange range) {
        return new Object[] {range.from(), range.to(), range.revision(), range.revision()};
    }

    private static String select(RowCodec codec, String condition) {
        return "SELECT %s FROM versions WHERE %s".formatted(String.join(", ", codec.expressions()), condition);
    }

    private static SortedMap<Long, String> damage(LaneRange range, List<Version> versions) {
        SortedMap<Long, String> damage = new TreeMap<>();
        long expected = range.from();
        for (Version version : versions) {
            long position = version.position();
            if (position < expected || position >= range.to()) {
                damage.put(position, "is there twice, or out of place");
                continue;
            }
            while (expected < position) {
                damage.put(expected++, "is missing");
            }
            if (version.damage() != null) {
                damage.put(position, version.damage());
            }
            expected++;
        }
        while (expected < range.to()) {
            damage.put(expected++, "is missing");
        }
        return damage;
    }

    private static List<StoredRow> rows(List<Version> versions) {
        return versions.stream().map(Version::row).filter(Objects::nonNull).toList();
    }

    private static RuntimeException damaged(LaneRange range, long position, @Nullable String how) {
        return LaneState.damaged(range.lane(), "the row at position " + position + " " + how);
    }
}
