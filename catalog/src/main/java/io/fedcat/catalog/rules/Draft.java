package io.fedcat.catalog.rules;

import io.fedcat.catalog.claims.Claims;
import io.fedcat.catalog.history.Note;
import io.fedcat.catalog.history.VersionEntry;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.catalog.tables.Tables;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The catalog as the changes of one commit have left it so far. It is the only mutable state, and nobody else sees it. */
final class Draft {
    private final long version;
    private final Committer.RuleSet rules;
    private final RequestId id;
    private final Tables base;
    private final long roomBytes;
    private final Map<TableName, Touched> touched = new LinkedHashMap<>(2);
    private Claims claims;
    private long lastTableId;
    private long definedBytes;
    private long comparedFields;

    private static final class Touched {
        private final @Nullable TableState before;
        private final List<Note> notes = new ArrayList<>(1);
        private @Nullable TableState after;
        private boolean edited;

        Touched(@Nullable TableState before) {
            this.before = before;
            this.after = before;
        }
    }

    /** @param roomBytes how much of the voters' heaps the tables that the commit defines may take */
    Draft(long version, RequestId id, Tables base, Claims claims, long roomBytes, Committer.RuleSet rules) {
        this.rules = rules;
        this.id = id;
        this.roomBytes = roomBytes;
        this.version = version;
        this.base = base;
        this.claims = claims;
        this.lastTableId = base.lastId();
    }

    /** The version that the commit makes if it is saved. */
    long version() {
        return version;
    }

    /** A number on which all replicas agree, and which nobody could know before the commit was sent. */
    long salt() {
        return id.digestIn(catalogId().toString());
    }

    FormatLevel level() {
        return rules.level();
    }

    boolean isBackedUp() {
        return rules.backedUp();
    }

    Claims claims() {
        return claims;
    }

    boolean has(TableName name) {
        return touch(name).after != null;
    }

    TableState get(TableName name) {
        TableState state = touch(name).after;
        if (state == null) {
            throw Tables.unknown(name);
        }
        return state;
    }

    void put(TableState state) {
        touch(state.table().name()).after = state;
    }

    /**
     * Puts a table that has a new schema or new lanes. A few bytes of a request can ask for a million lanes, or for a number in each
     * of them, so without a limit on the result one commit could exhaust the memory of every replica.
     */
    void define(TableState state) {
        long bytes = state.estimatedBytes();
        requireRoomFor(state.table().name(), bytes);
        definedBytes += bytes;
        put(state);
    }

    /** Fails if a table of this size cannot be defined too. One table that does not grow always can, so that it can shrink. */
    void requireRoomFor(TableName name, long bytes) {
        long all = definedBytes + bytes;
        Limits.atMost(
                "bytes of mappings and lanes in the tables that a commit defines",
                all,
                Limits.DEFINED_BYTES_PER_COMMIT);
        TableState old = touch(name).after;
        if (all > roomBytes && (old == null || all > old.estimatedBytes())) {
            throw ErrorCode.OVER_BUDGET.exception(
                    "expected the mappings and lanes of the tables that one commit defines to fit in %d KiB; found more."
                            + " Define fewer tables at once, or give the voters larger heaps",
                    roomBytes >> 10);
        }
    }

    /** A small change under an old schema reads every field that was set since, and all other commits wait meanwhile. */
    void compared(long fields) {
        comparedFields += fields;
        if (comparedFields > Limits.NEWER_FIELDS_PER_COMMIT) {
            throw ErrorCode.SCHEMA_CHANGED.exception(
                    "expected the changes of a commit to be at most %d fields behind their schemas in all; found more."
                            + " Send fewer at once, or do them again from a new cut",
                    Limits.NEWER_FIELDS_PER_COMMIT);
        }
    }

    void remove(TableName name) {
        touch(name).after = null;
    }

    CatalogId catalogId() {
        return base.catalogId();
    }

    long newTableId() {
        return ++lastTableId;
    }

    void endClaims(TableName table, Predicate<Claim> which) {
        claims = claims.end(table, which);
    }

    void note(TableName name, Note note) {
        touch(name).notes.add(note);
    }

    void edited(TableName name) {
        touch(name).edited = true;
    }

    /** Whether an earlier change of this commit was an edit under the edit claim. */
    boolean hasEdited(TableName name) {
        return touch(name).edited;
    }

    /** Whether the table's last change in this commit was a publish under this token. */
    boolean hasPublished(TableName name, long token) {
        List<Note> notes = touch(name).notes;
        return !notes.isEmpty()
                && notes.get(notes.size() - 1) instanceof Note.Published published
                && published.token() == token;
    }

    private Touched touch(TableName name) {
        return touched.computeIfAbsent(name, unused -> new Touched(base.find(name)));
    }

    Committer.Result finish(long clockMs, String author, @Nullable String principal) {
        Tables tables = base;
        List<VersionEntry.Effect> effects = new ArrayList<>(touched.size());
        for (Map.Entry<TableName, Touched> each : touched.entrySet()) {
            TableName name = each.getKey();
            Touched change = each.getValue();
            Table before = change.before == null ? null : change.before.table();
            TableState after = change.after == null ? null : stamped(change.after);
            // The table's own name, so that the request's copy of it is garbage.
            tables = tables.changed(after == null ? name : after.name(), change.before, after, version, level());
            if (before != null && (after == null || after.table().schema().id() == version)) {
                Table left = after == null ? null : after.table();
                // A mover whose claim lives on may yet write to a file store that is attached in the same place.
                LongSupplier lastToken = () -> claims.endedThrough(name);
                tables = tables.with(tables.departures().plus(before, left, version, lastToken, clockMs, level()));
            }
            long previous = before == null ? base.lastChangeOfFree(name) : before.changedAt();
            effects.add(new VersionEntry.Effect(
                    name, previous, change.notes, before, after == null ? null : after.table()));
        }
        return new Committer.Result(
                tables,
                claims,
                VersionEntry.encode(version, clockMs, author, principal, effects),
                List.copyOf(touched.keySet()));
    }

    private TableState stamped(TableState state) {
        Table table = state.table();
        return state.with(table.with(version, table.schema(), table.sources()));
    }
}
