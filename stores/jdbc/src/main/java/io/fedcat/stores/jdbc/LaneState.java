package io.fedcat.stores.jdbc;

import io.fedcat.data.error.FencedException;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.LaneRange;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A lane's bookkeeping within one transaction: its last writer, the revisions that it holds, its fields, and how far the
 * collector has come. A transaction that changes any of these must end with {@link #save}.
 */
final class LaneState {
    private static final List<String> FIRST_COLUMNS = List.of(
            "token", "attempt", "schema_id", "base", "kept_position", "kept_revision", "last_field", "repaired");

    /** A lane that an earlier release wrote lacks these until it is saved. They then read as 0. */
    private static final List<String> LATER_COLUMNS = List.of("restored", "staged_at_ms", "kept_versions");

    private static final List<String> COLUMNS = Stream.of(FIRST_COLUMNS, LATER_COLUMNS, List.of("checksum"))
            .flatMap(List::stream)
            .toList();

    /** The attempt that a takeover records. A salvage's is lower. What they leave to be erased can be anywhere in the lane. */
    static final long REPAIR = 0;

    private final Transaction sql;
    private final int lane;
    private final Fields fields;

    private long token;
    private long attempt;

    /** The newest schema that the lane has been written under. */
    private long schemaId;

    /** The committed revision that the last staging was built on, or that staging itself once its writer has seen it saved. */
    private long base;

    /** Rows below this position may have been collected. */
    private long keptPosition;

    /** Versions that only revisions below this one show may have been collected. */
    private long keptRevision;

    /** The token of the last salvage or takeover, or 0. Unlike a revision's mark, it is never collected. */
    private long repaired;

    /** The first version of the newest restored catalog that took the lane over, or 0. */
    private long restored;

    /** By the database server's clock, or 0. */
    private long stagedAtMs;

    /** How many versions {@link KeptVersions} holds. */
    private long keptVersions;

    private boolean hasLaterColumns;

    /** A revision that the lane holds, with the lane's {@code end} at that revision. */
    record Held(long revision, long end) {}

    LaneState(Transaction sql, int lane) throws SQLException {
        this.sql = sql;
        this.lane = lane;
        List<Map<String, Long>> rows = sql.query(LaneState::numbers, "SELECT * FROM lane LIMIT 2");
        if (rows.size() != 1) {
            throw damaged(lane, "expected one row in the SQL table 'lane'; found " + (rows.isEmpty() ? "0" : "more"));
        }
        ToLongFunction<String> row = column -> rows.get(0).getOrDefault(column, 0L);
        hasLaterColumns = rows.get(0).keySet().containsAll(LATER_COLUMNS);
        token = row.applyAsLong("token");
        attempt = row.applyAsLong("attempt");
        schemaId = row.applyAsLong("schema_id");
        base = row.applyAsLong("base");
        keptPosition = row.applyAsLong("kept_position");
        keptRevision = row.applyAsLong("kept_revision");
        fields = new Fields(sql, (int) row.applyAsLong("last_field"));
        repaired = row.applyAsLong("repaired");
        restored = row.applyAsLong("restored");
        stagedAtMs = row.applyAsLong("staged_at_ms");
        keptVersions = row.applyAsLong("kept_versions");
        if (checksum() != row.applyAsLong("checksum")) {
            throw damaged(lane, "the SQL tables 'lane' and 'fields' do not match their checksum");
        }
    }

    static void create(Transaction sql) throws SQLException {
        sql.execute("CREATE TABLE lane (" + String.join(" BIGINT, ", COLUMNS) + " BIGINT)");
        Checksum ofZeros = new Checksum();
        FIRST_COLUMNS.forEach(column -> ofZeros.add(0));
        sql.execute("INSERT INTO lane VALUES (" + "0, ".repeat(COLUMNS.size() - 1) + "?)", ofZeros.finish());
        sql.execute("CREATE TABLE revisions (revision BIGINT PRIMARY KEY, end_position BIGINT, salvaged INTEGER)");
        sql.execute("INSERT INTO revisions VALUES (0, 0, 0)");
        Fields.create(sql);
    }

    /** A positive number that names one call, so that its transaction may be repeated although no other call may follow it. */
    static long newAttempt() {
        return ThreadLocalRandom.current().nextLong(REPAIR + 2, Long.MAX_VALUE);
    }

    static MissingDataException lostWrites(int lane, long revision, String found) {
        return new MissingDataException(
                ("expected revision %d of lane %d; %s. The row store has lost committed writes, as after"
                                + " a failover to a standby that lagged or a restore of an old copy. Keep both copies, since"
                                + " other lanes may have taken writes meanwhile. To list the lanes that lost any: fedcat salvage TABLE."
                                + " From the newest copy, put back only those, each by its directory or schema")
                        .formatted(revision, lane, found));
    }

    static MissingDataException damaged(int lane, String how) {
        return new MissingDataException(("lane %d of the row store is damaged, or was changed by another program: %s."
                        + " Bring back a sound copy, or run: fedcat salvage")
                .formatted(lane, how));
    }

    Fields fields() {
        return fields;
    }

    long token() {
        return token;
    }

    long attempt() {
        return attempt;
    }

    long schemaId() {
        return schemaId;
    }

    long repaired() {
        return repaired;
    }

    long restored() {
        return restored;
    }

    long stagedAtMs() {
        return stagedAtMs;
    }

    long keptVersions() {
        return keptVersions;
    }

    void countKept(long versions) {
        keptVersions = versions;
    }

    /** Whether the lane is still as a restore found it, and so may hold saved rows that the restored table does not show. */
    boolean isPending() {
        return restored > 0 && token == restored && attempt == REPAIR;
    }

    /** Whether the catalog went back to this revision after the collector of the one that was backed up had passed it. */
    boolean wasCollectedBeforeRestore(long revision) {
        return revision < restored && revision < keptRevision;
    }

    /** Fails if the catalog that gave out this token or version has been succeeded by a restored one. */
    void requireNotSucceeded(long number) {
        if (number < restored) {
            throw FencedException.byRestore("lane " + lane + " of the row store");
        }
    }

    long keptPosition() {
        return keptPosition;
    }

    long keptRevision() {
        return keptRevision;
    }

    /** The highest revision that the lane knows to have been committed. */
    long knownCommitted() {
        return Math.max(base, keptRevision);
    }

    /** Lets a writer in, and with that shuts out all earlier ones. */
    void admit(long newToken, long newAttempt, long newBase, long writerSchemaId) throws SQLException {
        requireNotSucceeded(newToken);
        if (newToken < token) {
            throw new FencedException(
                    "lane %d has seen token %d, so it refuses token %d".formatted(lane, token, newToken));
        }
        // Either staging would share its revision's number with another, and could be read in its place.
        if ((newToken == token && newAttempt != attempt) || newToken <= newBase) {
            throw new FencedException(
                    "expected a new claim for each staging of lane %d; found token %d, which the lane has reached already"
                            .formatted(lane, newToken));
        }
        if (wasCollectedBeforeRestore(newBase)) {
            requireNotCollected(newBase);
        }
        if (newBase < knownCommitted()) {
            throw new FencedException("lane %d has committed revision %d, so it refuses to go on from %d"
                    .formatted(lane, knownCommitted(), newBase));
        }
        token = newToken;
        attempt = newAttempt;
        base = newBase;
        schemaId = Math.max(schemaId, writerSchemaId);
        stagedAtMs = sql.query(row -> row.getLong(1), "SELECT " + sql.dialect().clockMs())
                .get(0);
    }

    /** See {@link io.fedcat.stores.RowStore#confirm}. */
    void confirm(long revision) throws SQLException {
        if (revision >= restored && revision > base && newestUpTo(revision).revision() == revision) {
            base = revision;
            save();
        }
    }

    /** Shuts out all older catalogs, and erases nothing. */
    void takeOver(long restoredAt, LaneRange shown) throws SQLException {
        if (isPending()) {
            forgetEmptyRevisionsBelow(shown.revision());
        }
        restored = restoredAt;
        if (token > restoredAt) {
            return;
        }
        boolean wasEverWritten = token > 0;
        token = restoredAt;
        repaired = restoredAt;
        attempt = wasEverWritten ? REPAIR : REPAIR + 1;
        if (shown.length() == 0 && shown.revision() < keptRevision) {
            // A revision that shows no rows has lost nothing to the collector.
            sql.execute("INSERT INTO revisions VALUES (?, ?, 0)", shown.revision(), shown.to());
            base = knownCommitted();
            keptRevision = shown.revision();
        }
    }

    /**
     * The takeover for an older backup may have brought back a revision that shows no rows. A later one that was collected would then
     * seem lost, and a salvage would go back to the empty one.
     */
    private void forgetEmptyRevisionsBelow(long revision) throws SQLException {
        if (keptRevision < revision
                && revision < knownCommitted()
                && newestUpTo(revision).revision() != revision
                && Rewinds.firstReusedSince(sql, revision) == Long.MAX_VALUE) {
            String next = "SELECT min(revision) FROM revisions WHERE revision > ?";
            keepFrom(
                    keptPosition,
                    sql.query(row -> row.getLong(1), next, revision).get(0));
        }
    }

    /** Ends what {@link #takeOver} began: the lane now goes on from the restored table's revision. */
    void settle(long committed) {
        base = Math.min(base, committed);
        attempt = REPAIR + 1;
    }

    /** Positions from this one on are about to be written, although a catalog that was lost may have collected them. */
    void writeFrom(long position) {
        keptPosition = Math.min(keptPosition, position);
    }

    void forgetRevisionsAfter(long revision) throws SQLException {
        sql.execute("DELETE FROM revisions WHERE revision > ?", revision);
    }

    /** Records a staged revision, in place of all that were staged after the revision that it is built on. */
    void record(long builtOn, Held staged) throws SQLException {
        forgetRevisionsAfter(builtOn);
        sql.execute("INSERT INTO revisions VALUES (?, ?, 0)", staged.revision(), staged.end());
        if (!newestUpTo(staged.revision()).equals(staged)) {
            throw new StoreException(
                    ("lane %d did not give back the revision that was just written, so no row was saved."
                                    + " Look for a trigger or a rule on fedcat's tables")
                            .formatted(lane));
        }
    }

    /** A salvage may give up rows that have no version left to supersede, so only this mark shows that they changed. */
    void markSalvaged(long revision) throws SQLException {
        repaired = token;
        sql.execute("UPDATE revisions SET salvaged = 1 WHERE revision = ?", revision);
    }

    void requireNoSalvage(long after, long upTo) throws SQLException {
        String query = "SELECT revision FROM revisions WHERE revision > ? AND revision <= ? AND salvaged = 1";
        if (!sql.query(row -> row.getLong(1), query, after, upTo).isEmpty()) {
            throw new MissingDataException(
                    "lane %d was salvaged between revisions %d and %d".formatted(lane, after, upTo));
        }
    }

    List<Long> revisionsBetween(long first, long last) throws SQLException {
        return sql.query(
                row -> row.getLong(1), "SELECT revision FROM revisions WHERE revision BETWEEN ? AND ?", first, last);
    }

    /** The newest revision that the lane holds at or below this one. */
    Held newestUpTo(long revision) throws SQLException {
        List<Held> found = sql.query(
                row -> new Held(row.getLong(1), row.getLong(2)),
                "SELECT revision, end_position FROM revisions WHERE revision <= ? ORDER BY revision DESC LIMIT 1",
                revision);
        return found.isEmpty() ? new Held(0, 0) : found.get(0);
    }

    /** The oldest revision that the collector has left. */
    Held oldestKept() throws SQLException {
        String query = "SELECT min(revision) FROM revisions WHERE revision >= ?";
        return newestUpTo(sql.query(row -> row.getLong(1), query, keptRevision).get(0));
    }

    void requireNotCollected(long revision) {
        if (wasCollectedBeforeRestore(revision)) {
            throw new MissingDataException(
                    ("expected revision %d of lane %d; those below %d have been collected since the backup was taken."
                                    + " Restore a later backup, or go on with what the lane has: fedcat salvage")
                            .formatted(revision, lane, keptRevision));
        }
        if (revision < keptRevision) {
            throw new MissingDataException("expected revision %d of lane %d; those below %d have been collected"
                    .formatted(revision, lane, keptRevision));
        }
    }

    Held requireRevision(long revision) throws SQLException {
        requireNotCollected(revision);
        Held held = newestUpTo(revision);
        if (held.revision() != revision) {
            throw lostWrites(lane, revision, "the nearest that the store has is " + held.revision());
        }
        return held;
    }

    void requireRange(LaneRange range) throws SQLException {
        long end = requireRevision(range.revision()).end();
        if (range.from() < keptPosition || range.to() > end) {
            throw new MissingDataException("expected positions %d to %d of lane %d at revision %d; it has only %d to %d"
                    .formatted(range.from(), range.to(), lane, range.revision(), keptPosition, end));
        }
    }

    void keepFrom(long position, long revision) throws SQLException {
        keptPosition = Math.max(keptPosition, position);
        keptRevision = Math.max(keptRevision, revision);
        sql.execute("DELETE FROM revisions WHERE revision < ?", keptRevision);
    }

    void save() throws SQLException {
        if (!hasLaterColumns) {
            for (String column : LATER_COLUMNS) {
                sql.execute("ALTER TABLE lane ADD COLUMN " + column + " BIGINT");
            }
            hasLaterColumns = true;
        }
        String values = Stream.of(firstValues(), laterValues(), LongStream.of(checksum()))
                .flatMap(numbers -> numbers.mapToObj(Long::toString))
                .collect(Collectors.joining(", "));
        sql.execute("UPDATE lane SET (" + String.join(", ", COLUMNS) + ") = (" + values + ")");
        if (!readsBack()) {
            throw new StoreException(
                    ("lane %d did not give back the bookkeeping that was just written, so nothing was saved."
                                    + " Look for a trigger or a rule on fedcat's tables")
                            .formatted(lane));
        }
    }

    private boolean readsBack() throws SQLException {
        try {
            return new LaneState(sql, lane).checksum() == checksum();
        } catch (MissingDataException damaged) {
            return false;
        }
    }

    private LongStream firstValues() {
        return LongStream.of(token, attempt, schemaId, base, keptPosition, keptRevision, fields.lastNumber(), repaired);
    }

    private LongStream laterValues() {
        return LongStream.of(restored, stagedAtMs, keptVersions);
    }

    /** While the later columns are all 0, it is the one that an earlier release would have written. */
    private long checksum() {
        Checksum checksum = new Checksum();
        firstValues().forEach(checksum::add);
        if (laterValues().anyMatch(value -> value != 0)) {
            laterValues().forEach(checksum::add);
        }
        fields.addTo(checksum);
        return checksum.finish();
    }

    private static Map<String, Long> numbers(ResultSet row) throws SQLException {
        Map<String, Long> numbers = new HashMap<>();
        for (int i = 1; i <= row.getMetaData().getColumnCount(); i++) {
            numbers.put(row.getMetaData().getColumnLabel(i), row.getLong(i));
        }
        return numbers;
    }
}
