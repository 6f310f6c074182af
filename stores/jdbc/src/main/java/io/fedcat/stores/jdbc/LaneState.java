package io.fedcat.stores.jdbc;

import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.error.FencedException;
import io.fedcat.stores.error.MissingDataException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * A lane's bookkeeping within one transaction: its last writer, the revisions that it holds, its fields, and how far the
 * collector has come. A transaction that changes any of these must end with {@link #save}.
 */
final class LaneState {
    private static final String COLUMNS =
            "token, attempt, schema_id, base, kept_position, kept_revision, last_field, repaired, checksum";

    private final Transaction sql;
    private final int lane;
    private final Fields fields;

    private long token;
    private long attempt;

    /** The newest schema that the lane has been written under. */
    private long schemaId;

    /** The committed revision that the last staging was built on. */
    private long base;

    /** Rows below this position may have been collected. */
    private long keptPosition;

    /** Versions that only revisions below this one show may have been collected. */
    private long keptRevision;

    /** The token of the last salvage or rewind, or 0. Unlike a revision's mark, it is never collected. */
    private long repaired;

    /** A revision that the lane holds, with the lane's {@code end} at that revision. */
    record Held(long revision, long end) {}

    LaneState(Transaction sql, int lane) throws SQLException {
        this.sql = sql;
        this.lane = lane;
        List<long[]> rows = sql.query(LaneState::numbers, "SELECT " + COLUMNS + " FROM lane");
        if (rows.size() != 1) {
            throw damaged(lane, "expected one row in the SQL table 'lane'; found " + rows.size());
        }
        long[] row = rows.get(0);
        token = row[0];
        attempt = row[1];
        schemaId = row[2];
        base = row[3];
        keptPosition = row[4];
        keptRevision = row[5];
        fields = new Fields(sql, (int) row[6]);
        repaired = row[7];
        if (checksum() != row[8]) {
            throw damaged(lane, "the SQL tables 'lane' and 'fields' do not match their checksum");
        }
    }

    static void create(Transaction sql) throws SQLException {
        sql.execute("CREATE TABLE lane (" + COLUMNS.replace(",", " BIGINT,") + " BIGINT)");
        Checksum ofZeros = new Checksum();
        LongStream.of(new long[8]).forEach(ofZeros::add);
        sql.execute("INSERT INTO lane VALUES (0, 0, 0, 0, 0, 0, 0, 0, ?)", ofZeros.finish());
        sql.execute("CREATE TABLE revisions (revision BIGINT PRIMARY KEY, end_position BIGINT, salvaged INTEGER)");
        sql.execute("INSERT INTO revisions VALUES (0, 0, 0)");
        Fields.create(sql);
    }

    static MissingDataException lostWrites(int lane, long revision, String found) {
        return new MissingDataException(
                ("expected revision %d of lane %d; %s. The row store has lost committed writes, as after"
                                + " a failover to a standby that lagged or a restore of an old copy. Bring back the newest copy,"
                                + " or run: fedcat salvage")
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
    void admit(long newToken, long newAttempt, long newBase, long writerSchemaId) {
        if (newToken < token || (newToken == token && newAttempt < attempt)) {
            throw new FencedException("lane %d has seen token %d, attempt %d, so it refuses token %d, attempt %d"
                    .formatted(lane, token, attempt, newToken, newAttempt));
        }
        if (newBase < knownCommitted()) {
            throw new FencedException("lane %d has committed revision %d, so it refuses to go on from %d"
                    .formatted(lane, knownCommitted(), newBase));
        }
        token = newToken;
        attempt = newAttempt;
        base = newBase;
        schemaId = Math.max(schemaId, writerSchemaId);
    }

    /** As if that token had staged all that follows the committed revision. */
    void rewind(long newToken, long committed) {
        token = newToken;
        repaired = newToken;
        attempt = 0;
        base = Math.min(base, committed);
    }

    /** Records a staged revision, in place of all that were staged after the revision that it is built on. */
    void record(long builtOn, Held staged) throws SQLException {
        sql.execute("DELETE FROM revisions WHERE revision > ?", builtOn);
        sql.execute("INSERT INTO revisions VALUES (?, ?, 0)", staged.revision(), staged.end());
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

    /** The newest revision that the lane holds at or below this one. */
    Held newestUpTo(long revision) throws SQLException {
        List<Held> found = sql.query(
                row -> new Held(row.getLong(1), row.getLong(2)),
                "SELECT revision, end_position FROM revisions WHERE revision <= ? ORDER BY revision DESC LIMIT 1",
                revision);
        return found.isEmpty() ? new Held(0, 0) : found.get(0);
    }

    void requireNotCollected(long revision) {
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
        LongStream values = LongStream.concat(LongStream.of(values()), LongStream.of(checksum()));
        sql.execute("UPDATE lane SET (" + COLUMNS + ") = ("
                + values.mapToObj(Long::toString).collect(Collectors.joining(", ")) + ")");
    }

    private long[] values() {
        return new long[] {token, attempt, schemaId, base, keptPosition, keptRevision, fields.lastNumber(), repaired};
    }

    private long checksum() {
        Checksum checksum = new Checksum();
        LongStream.of(values()).forEach(checksum::add);
        fields.addTo(checksum);
        return checksum.finish();
    }

    private static long[] numbers(ResultSet row) throws SQLException {
        long[] numbers = new long[row.getMetaData().getColumnCount()];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = row.getLong(i + 1);
        }
        return numbers;
    }
}
