package io.fedcat.model.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * All that the collector needs to know about one table, read at one version: what the versions from the horizon to
 * that one use. It covers dropped tables of the same name and detached sources for as long as the horizon does.
 *
 * @param lastToken the highest token issued so far
 * @param liveTokens those of the live claims on the table
 * @param departed the sources that tables of this name had before the horizon, and whose data nobody needs
 * @param catalogId of the catalog that gave it out. It says nothing about the data of any other.
 * @param sharers the other tables that have published from one of this table's logs
 * @param paused whether the horizon has passed the newest backup, which may name what this does not. Nothing but the cache may be
 *     freed by it then, and no hold moved.
 */
public record Retention(
        long version,
        long horizon,
        long lastToken,
        List<Long> liveTokens,
        List<Store> stores,
        @Omittable List<Departed> departed,
        @Omittable CatalogId catalogId,
        @Omittable List<Sharer> sharers,
        @Omittable boolean paused) {
    /** What every report of a pause says. */
    public static final String PAUSE =
            "Nothing is freed, because the newest backup is older than the retention. Take one with"
                    + " 'fedcat backup create FILE', or give it up with 'fedcat backup release --yes'.";

    public Retention {
        liveTokens = List.copyOf(liveTokens);
        stores = List.copyOf(stores);
        departed = List.copyOf(departed);
        sharers = List.copyOf(sharers);
    }

    /** The retention of a table that shares no log. */
    public Retention(
            long version,
            long horizon,
            long lastToken,
            List<Long> liveTokens,
            List<Store> stores,
            List<Departed> departed,
            CatalogId catalogId) {
        this(version, horizon, lastToken, liveTokens, stores, departed, catalogId, List.of(), false);
    }

    /**
     * Another table that reads a log. Its hold is kept beside the log, and may be lost with it, so a collector must find that hold
     * before it trims.
     *
     * @param identity of the log
     * @param nameDigest see {@link #digestOf}. Whoever may read this table need not be allowed to see the other's name.
     * @param start from where it shows each lane now
     * @param placeDigest see {@link #placeOf}. It tells a log from its copies, which have the same identity. An earlier release gives none.
     */
    public record Sharer(
            String identity,
            String nameDigest,
            LaneVector start,
            @Omittable @Nullable String placeDigest) {
        public static String placeOf(String location, TableName table) {
            return digestOf(location, table);
        }

        public static String digestOf(String identity, TableName table) {
            return UUID.nameUUIDFromBytes((identity + "/" + table).getBytes(UTF_8))
                    .toString();
        }
    }

    /**
     * A source that was detached, or dropped with its table.
     *
     * @param version of the commit that did it
     * @param lastToken every claim on the table up to this one had ended by then, so no later source has their files
     * @param shown absent for a log, an attached table, and a source that left before the catalog recorded it
     * @param freed whether a collector has found nothing left to free, or an operator has given the store up. It may be gone.
     */
    public record Departed(
            long version,
            long lastToken,
            long tableId,
            String source,
            SourceKind kind,
            String location,
            @Omittable @Nullable Shown shown,
            @Omittable boolean freed) {
        public Departed(
                long version,
                long lastToken,
                long tableId,
                String source,
                SourceKind kind,
                String location,
                @Nullable Shown shown) {
            this(version, lastToken, tableId, source, kind, location, shown, false);
        }

        public Departed(long version, long lastToken, long tableId, String source, SourceKind kind, String location) {
            this(version, lastToken, tableId, source, kind, location, null);
        }

        public Departed asFreed() {
            return new Departed(version, lastToken, tableId, source, kind, location, shown, true);
        }
    }

    /**
     * How far a row or file store had got when it departed, as the catalog knew it. If the store knows of more, the catalog had gone
     * back to an older state, and whoever dropped the table was not shown all that would go.
     *
     * @param token a row store's highest revision, or the token of a file store's snapshot. It is 0 if there is none.
     * @param manifestRows the rows of a file store that its snapshot lacks, plus its count of edits
     * @param start for each lane of a row store, the position below which its rows had been handed off. An earlier release recorded none.
     */
    public record Shown(
            long token, long manifestRows, @Omittable LaneVector start) {
        public static @Nullable Shown by(Source source) {
            if (source.kind() == SourceKind.ROWS) {
                return new Shown(
                        LongStream.of(source.lanes().revision().toArray()).max().orElse(0),
                        0,
                        source.lanes().start());
            }
            if (source.kind() == SourceKind.LOG || source.showsAttachedTable()) {
                return null;
            }
            Snapshot snapshot = source.files().snapshot();
            // A client may name counts near the largest number.
            long rows = source.files().manifests().stream()
                    .mapToLong(Manifest::rows)
                    .reduce(source.files().edits().count(), (sum, more) -> sum + Math.min(more, Long.MAX_VALUE - sum));
            return new Shown(snapshot == null ? 0 : Snapshot.tokenIn(snapshot.metadata()), rows, LaneVector.EMPTY);
        }
    }

    /**
     * What those versions use of one source of one table, while it had this location and identity. Several tables of one name may
     * have used a location, and only a log is shared between them.
     *
     * @param identity of a log, if those versions have recorded one
     * @param start each lane's lowest {@code start}; empty for a file store
     * @param revision each lane's lowest revision; empty but for a row store
     * @param fields the name of every field that is mapped
     * @param attachedAt for a log that the table has now, the position at which each lane was attached. The table never
     *     took the records below it. It is empty for any other store.
     * @param deadFiles the paths of the dead files that they list
     */
    public record Store(
            long tableId,
            String source,
            SourceKind kind,
            String location,
            @Omittable @Nullable String identity,
            LaneVector start,
            LaneVector revision,
            List<String> fields,
            List<Snapshot> snapshots,
            List<String> manifests,
            @Omittable LaneVector attachedAt,
            @Omittable List<String> deadFiles) {
        public Store {
            fields = List.copyOf(fields);
            snapshots = List.copyOf(snapshots);
            manifests = List.copyOf(manifests);
            deadFiles = List.copyOf(deadFiles);
        }

        /** One without dead files. */
        public Store(
                long tableId,
                String source,
                SourceKind kind,
                String location,
                @Nullable String identity,
                LaneVector start,
                LaneVector revision,
                List<String> fields,
                List<Snapshot> snapshots,
                List<String> manifests,
                LaneVector attachedAt) {
            this(
                    tableId,
                    source,
                    kind,
                    location,
                    identity,
                    start,
                    revision,
                    fields,
                    snapshots,
                    manifests,
                    attachedAt,
                    List.of());
        }
    }

    public Retention withSharers(List<Sharer> others) {
        return new Retention(version, horizon, lastToken, liveTokens, stores, departed, catalogId, others, paused);
    }

    /** Whether the token has been issued and has ended, so that no later commit can add a file that carries it. */
    public boolean hasEnded(long token) {
        return token <= lastToken && !liveTokens.contains(token);
    }
}
