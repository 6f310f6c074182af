package io.fedcat.model.change;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.BadRecords;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.NewFields.Policy;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A source to attach. Its lanes start empty, and a publish shows what they hold.
 *
 * @param lanes how many lanes a log or row store has; 0 for a file store
 * @param start each lane's first position; empty for all 0
 * @param snapshot the history that a file store already holds
 * @param fieldOffset see {@link Source}
 * @param mapping the field of every column, by the column's name; empty for the {@link Source#freshField}s. A log's may name
 *     only the exceptions, from level 12 on. A field
 *     that is, or could become, another column's fresh field in a row or file store is refused.
 * @param identity of a log, if it is known; see {@link io.fedcat.model.table.LaneBounds}. For another store it is the
 *     {@linkplain Source#marker marker} that was left there.
 * @param move absent if no worker pool is to move the source's rows
 * @param badRecords of a log; absent for {@code stop}
 * @param newFields of a log; absent for {@code report}
 * @param knownFields see {@link NewFields#known}. Those that a column reads may be among them.
 */
public record SourceSpec(
        String name,
        SourceKind kind,
        String location,
        @Omittable int lanes,
        @Omittable LaneVector start,
        @Omittable @Nullable ExistingSnapshot snapshot,
        @Omittable int fieldOffset,
        @Omittable Map<String, String> mapping,
        @Omittable @Nullable String identity,
        @Omittable @Nullable MovePolicy move,
        @Omittable @Nullable BadRecords badRecords,
        @Omittable @Nullable Policy newFields,
        @Omittable List<String> knownFields) {
    /** What the marker of a row or file store looks like. */
    public static final Pattern MARKER = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    private static final int MAX_FIELD_OFFSET = 1 << 30;

    /** The look-ahead finds a parameter's {@code =} once, and not for each keyword in its name, so matching is linear. */
    private static final Pattern CREDENTIAL = Pattern.compile(
            "://[^/:@]*:[^/]*@|[?&;](?=[\\w.-]*+=)[\\w.-]*?(password|secret|token|signature|jaas)",
            Pattern.CASE_INSENSITIVE);

    /** See {@link Snapshot}. */
    public record ExistingSnapshot(long id, String metadata) {
        public ExistingSnapshot {
            Limits.text(
                    "a metadata file",
                    metadata,
                    Snapshot.describesFields(metadata) ? Limits.ATTACHED_SNAPSHOT_LENGTH : Limits.TEXT_LENGTH);
        }
    }

    public SourceSpec {
        Limits.identifier("a source name", name);
        requireLocation(name, location);
        boolean files = kind == SourceKind.FILES;
        Limits.atMost("lanes", lanes, Limits.LANES_PER_SOURCE);
        Limits.between("the lanes of '" + name + "'", lanes, files ? 0 : 1, files ? 0 : Limits.LANES_PER_SOURCE);
        if (start.size() != 0 && start.size() != lanes) {
            throw ErrorCode.MALFORMED.exception("expected a start for each of %d lanes; found %d", lanes, start.size());
        }
        Arrays.stream(start.toArray()).forEach(position -> Limits.notNegative("a position", position));
        if (snapshot != null && !files) {
            throw ErrorCode.MALFORMED.exception("expected a snapshot only on a file store; found one on %s", kind);
        }
        if (identity != null) {
            requireIdentity(kind, identity);
        }
        Limits.between("a field offset", fieldOffset, 0, MAX_FIELD_OFFSET);
        Limits.atMost("fields in a mapping", mapping.size(), Limits.COLUMNS_PER_TABLE);
        mapping.keySet().forEach(column -> Limits.identifier("a column name", column));
        mapping.values().forEach(field -> Limits.text("a field", field));
        knownFields = NewFields.requirePaths(knownFields);
        mapping = Collections.unmodifiableSortedMap(new TreeMap<>(mapping));
    }

    /** A source that sets no records aside. */
    public SourceSpec(
            String name,
            SourceKind kind,
            String location,
            int lanes,
            LaneVector start,
            @Nullable ExistingSnapshot snapshot,
            int fieldOffset,
            Map<String, String> mapping,
            @Nullable String identity,
            @Nullable MovePolicy move) {
        this(name, kind, location, lanes, start, snapshot, fieldOffset, mapping, identity, move, null, null, List.of());
    }

    /** A source with no identity and no move policy. */
    public SourceSpec(
            String name,
            SourceKind kind,
            String location,
            int lanes,
            LaneVector start,
            @Nullable ExistingSnapshot snapshot,
            int fieldOffset,
            Map<String, String> mapping) {
        this(name, kind, location, lanes, start, snapshot, fieldOffset, mapping, null, null);
    }

    /** See {@link io.fedcat.model.change.Change#level}. */
    public FormatLevel level() {
        if (newFields != null || !knownFields.isEmpty()) {
            return FormatLevel.LEVEL_18;
        }
        return badRecords == null ? FormatLevel.OLDEST : FormatLevel.LEVEL_12;
    }

    FormatLevel levelOfTexts() {
        return snapshot != null && Snapshot.describesFields(snapshot.metadata())
                ? FormatLevel.LEVEL_12
                : mapping.values().stream().map(LogField::levelOf).reduce(FormatLevel.OLDEST, FormatLevel::max);
    }

    public static SourceSpec log(String name, String location, int lanes) {
        return new SourceSpec(name, SourceKind.LOG, location, lanes, LaneVector.EMPTY, null, 0, Map.of());
    }

    public static SourceSpec rows(String name, String location, int lanes) {
        return new SourceSpec(name, SourceKind.ROWS, location, lanes, LaneVector.EMPTY, null, 0, Map.of());
    }

    public static SourceSpec files(String name, String location) {
        return new SourceSpec(name, SourceKind.FILES, location, 0, LaneVector.EMPTY, null, 0, Map.of());
    }

    /** With a lane for each of these positions. */
    public SourceSpec withLanesAt(LaneVector positions) {
        return new SourceSpec(
                name,
                kind,
                location,
                positions.size(),
                positions,
                null,
                fieldOffset,
                mapping,
                identity,
                move,
                badRecords,
                newFields,
                knownFields);
    }

    public SourceSpec startingAt(LaneVector positions) {
        return new SourceSpec(
                name,
                kind,
                location,
                lanes,
                positions,
                snapshot,
                fieldOffset,
                mapping,
                identity,
                move,
                badRecords,
                newFields,
                knownFields);
    }

    public SourceSpec identifiedAs(String newIdentity) {
        return new SourceSpec(
                name,
                kind,
                location,
                lanes,
                start,
                snapshot,
                fieldOffset,
                mapping,
                newIdentity,
                move,
                badRecords,
                newFields,
                knownFields);
    }

    public SourceSpec at(String newLocation) {
        return new SourceSpec(
                name,
                kind,
                newLocation,
                lanes,
                start,
                snapshot,
                fieldOffset,
                mapping,
                identity,
                move,
                badRecords,
                newFields,
                knownFields);
    }

    public SourceSpec moving(@Nullable MovePolicy newMove) {
        return new SourceSpec(
                name,
                kind,
                location,
                lanes,
                start,
                snapshot,
                fieldOffset,
                mapping,
                identity,
                newMove,
                badRecords,
                newFields,
                knownFields);
    }

    public SourceSpec with(@Nullable BadRecords newBadRecords) {
        return new SourceSpec(
                name,
                kind,
                location,
                lanes,
                start,
                snapshot,
                fieldOffset,
                mapping,
                identity,
                move,
                newBadRecords,
                newFields,
                knownFields);
    }

    /** A marker becomes part of a file's or a schema's name, so it can be nothing but a UUID. */
    public static void requireIdentity(SourceKind kind, String identity) {
        Limits.text("a store's identity", identity);
        if (kind != SourceKind.LOG && !MARKER.matcher(identity).matches()) {
            throw ErrorCode.MALFORMED.exception(
                    "expected the identity of a row or file store to be a UUID in lower case; found '%s'", identity);
        }
    }

    static void requireLocation(String name, String location) {
        Limits.text("a location", location);
        if (CREDENTIAL.matcher(location).find()) {
            throw ErrorCode.MALFORMED.exception(
                    "expected the location of '%s' to hold no password or secret, since every cut shows it."
                            + " Put those in the file that FEDCAT_STORES_FILE names",
                    name);
        }
    }

    public SourceSpec taking(NewFields.Policy policy, List<String> known) {
        return new SourceSpec(
                name,
                kind,
                location,
                lanes,
                start,
                snapshot,
                fieldOffset,
                mapping,
                identity,
                move,
                badRecords,
                policy,
                known);
    }
}
