package io.fedcat.model.error;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Why a request failed. The codes are stable: programs may branch on them, and on nothing in the message. */
public enum ErrorCode {
    /** The request cannot be parsed, or a value in it is out of range. */
    MALFORMED(400),
    /** The request, or what it would create, passes one of the documented limits. */
    TOO_LARGE(413),
    UNKNOWN_ROUTE(404),
    /** The request id was used before, for a different request. */
    ID_REUSED(422),

    UNKNOWN_TABLE(404),
    UNKNOWN_SOURCE(404),
    UNKNOWN_LANE(404),
    UNKNOWN_COLUMN(404),
    UNKNOWN_PIN(404),
    TABLE_EXISTS(409),
    SOURCE_EXISTS(409),
    COLUMN_EXISTS(409),
    PIN_EXISTS(409),
    /** The change does not apply to that kind of source. */
    WRONG_SOURCE_KIND(409),
    SOURCE_NOT_EMPTY(409),
    WRONG_LOG(409),

    /** Another live claim of the same kind covers one of the lanes. */
    CLAIM_HELD(409),
    /** The claim was taken over, released or has expired, or was never granted. */
    CLAIM_ENDED(409),
    /** The claim is live, but for another table, source, kind or lane. */
    CLAIM_MISMATCH(409),

    BACKWARD_RANGE(409),
    /** A change names one lane twice. */
    OVERLAPPING_RANGES(409),
    /** The bound or revision has moved past the one named: the work was done already, or must be done afresh. */
    BOUND_BEHIND(409),
    /** The change names a position or revision that the lane has not reached. */
    BOUND_AHEAD(409),
    /** A fold names a snapshot that is not current, or a manifest that is not listed. */
    SNAPSHOT_MOVED(409),
    /** A file's name lacks the token of the change that adds it, leads out of its source, or is listed already. */
    FOREIGN_FILE(409),
    /** Back-pressure: hand-offs resume once the file store is folded. */
    TOO_MANY_MANIFESTS(409),

    /** A row of the range was corrected or published after the revision that was copied. */
    RANGE_CORRECTED(409),
    /** A mover has sealed the row. It will leave the row store, unless the mover's claim ends first. */
    ROW_SEALED(409),
    /** The row has left the row store: the correction is too late. */
    ROW_LEFT(409),
    /** The note does not have the expected tag: another run of the same work has set or removed it. */
    PROGRESS_CHANGED(409),

    /** The change was made against a schema that is no longer good for it. */
    SCHEMA_CHANGED(409),
    /** The new type is not a widening of the old one. */
    NARROWING_TYPE(409),
    /** A mapping misses a column, names an unknown one, or uses a field that it may not. */
    BAD_MAPPING(409),
    /** The schema would have no column, or would lose a key column. */
    BAD_SCHEMA(409),

    /** The voters could not hold what the request would add, or its namespace has had its share. It may fit later. */
    OVER_BUDGET(409),
    /** The version is older than the horizon, so its data may be gone. */
    BELOW_HORIZON(410),
    /** The catalog has not reached that version. */
    FUTURE_VERSION(409),
    /** The version was lost when the catalog was restored from an earlier backup. */
    RESTORED(410),
    /** The table was restored from a backup, and its stores have not been checked yet. */
    QUARANTINED(409),

    /** The node serves another catalog than the request is meant for. Nothing was looked at. Ask another node. */
    OTHER_CATALOG(421),
    /** The voters cannot be changed that way, or the node is not in the state that the request needs. */
    BAD_MEMBERSHIP(409),
    /** The credential is missing, unknown, revoked or expired. */
    UNAUTHENTICATED(401),
    /** The principal lacks a grant, or the claim or pin is another's. */
    FORBIDDEN(403),
    /** The key or grant to remove does not exist, or the key to add does. */
    BAD_ACCESS(409),

    /** No majority was reached in time. Retry, on any node. */
    UNAVAILABLE(503),
    /** The node has too much waiting. Retry after a pause. */
    OVERLOADED(503),
    /** A bug in fedcat. Nothing was changed. */
    INTERNAL(500),
    /** The request needs a format level that the catalog has not been raised to. Nothing was changed. */
    LEVEL_TOO_LOW(422),

    /** The change would make earlier backups misleading, and does not say that a notice was left in the stores. */
    NOTICE_NEEDED(409);

    private final int httpStatus;

    ErrorCode(int httpStatus) {
        this.httpStatus = httpStatus;
    }

    public int httpStatus() {
        return httpStatus;
    }

    /** The code as the API spells it. */
    @JsonValue
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** An exception with this code. The message should say what was expected and what was found. */
    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of every client.
    public CatalogException exception(String format, @Nullable Object... arguments) {
        // Shortening a quoted text may split a surrogate pair. A refusal must read the same once it has been stored.
        byte[] message = String.format(Locale.ROOT, format, arguments).getBytes(UTF_8);
        return new CatalogException(new Problem(this, new String(message, UTF_8)));
    }
}
