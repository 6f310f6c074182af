package io.fedcat.stores.jdbc;

import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.Revision;
import io.fedcat.stores.error.FencedException;
import io.fedcat.stores.error.MissingDataException;
import java.sql.SQLException;

/**
 * What a lane knows of its last writer, and which of its rows it can vouch for.
 *
 * @param schemaId the newest that it has been written under
 * @param revision the last that was staged. The one before it is known to be committed.
 * @param end of that revision
 * @param keptPosition rows below it may have been collected
 * @param keptRevision and so may rows that only lower revisions had
 */
record LaneState(
        long token, long attempt, long schemaId, long revision, long end, long keptPosition, long keptRevision) {
    static void create(Transaction sql) throws SQLException {
        sql.execute("""
                CREATE TABLE lane (
                    token BIGINT, attempt BIGINT, schema_id BIGINT, revision BIGINT, end_position BIGINT,
                    kept_position BIGINT, kept_revision BIGINT)""");
        sql.execute("INSERT INTO lane VALUES (0, 0, 0, 0, 0, 0, 0)");
    }

    static LaneState read(Transaction sql) throws SQLException {
        return sql.query(
                        row -> new LaneState(
                                row.getLong("token"),
                                row.getLong("attempt"),
                                row.getLong("schema_id"),
                                row.getLong("revision"),
                                row.getLong("end_position"),
                                row.getLong("kept_position"),
                                row.getLong("kept_revision")),
                        "SELECT * FROM lane")
                .get(0);
    }

    /** Lets a writer in, and with that shuts out all earlier ones. */
    void admit(Transaction sql, Revision next, long writerSchemaId) throws SQLException {
        if (next.token() < token || (next.token() == token && next.attempt() < attempt)) {
            throw new FencedException("lane %d has seen token %d, attempt %d, so it refuses token %d, attempt %d"
                    .formatted(next.lane(), token, attempt, next.token(), next.attempt()));
        }
        long committed = Math.max(revision - 1, keptRevision);
        if (next.base() < committed) {
            throw new FencedException("lane %d has committed revision %d, so it refuses to go on from %d"
                    .formatted(next.lane(), committed, next.base()));
        }
        if (next.base() > revision) {
            throw new MissingDataException("expected revision %d in lane %d; found none after %d"
                    .formatted(next.base(), next.lane(), revision));
        }
        sql.execute(
                "UPDATE lane SET token = ?, attempt = ?, schema_id = ?, revision = ?, end_position = ?",
                next.token(),
                next.attempt(),
                Math.max(schemaId, writerSchemaId),
                next.base() + 1,
                next.newEnd());
    }

    /** As if that token had staged all that follows the committed revision. */
    void rewind(Transaction sql, long newToken, long committed) throws SQLException {
        sql.execute(
                "UPDATE lane SET token = ?, attempt = 0, revision = ?", newToken, Math.min(revision, committed + 1));
    }

    void checkHolds(LaneRange range) {
        if (range.from() < keptPosition
                || range.to() > end
                || range.revision() < keptRevision
                || range.revision() > revision) {
            throw new MissingDataException(
                    "expected positions %d to %d of lane %d at revision %d; it has only %d to %d, at revisions %d to %d"
                            .formatted(
                                    range.from(),
                                    range.to(),
                                    range.lane(),
                                    range.revision(),
                                    keptPosition,
                                    end,
                                    keptRevision,
                                    revision));
        }
    }

    void keepFrom(Transaction sql, long position, long lowestRevision) throws SQLException {
        sql.execute(
                "UPDATE lane SET kept_position = ?, kept_revision = ?",
                Math.max(keptPosition, position),
                Math.max(keptRevision, lowestRevision));
    }
}
