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
import java.util.HashMap;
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
    private final List<Touched> touched = new ArrayList<>(1);

    /** All but the first. Nearly every commit touches one table. */
    private Map<TableName, Touched> others = Map.of();

    private Claims claims;
    private long lastTableId;
    private long definedBytes;
    private long comparedFields;

    private static final class Touched {
        private final TableName name;
        private final @Nullable TableState before;
        private final List<Note> notes = new ArrayList<>(1);
        private @Nullable TableState after;
        private boolean edited;

        Touched(TableName name, @Nullable TableState before) {
            // The table's own name, so that the request's copy of it is garbage.
            this.name = before == null ? name : before.name();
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

    /** Nothing is, below the level that records it. */
    boolean isInherited(Table table) {
        return table.id() <= rules.inheritedThrough();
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
        Touched known = !touched.isEmpty() && touched.get(0).name.equals(name) ? touched.get(0) : others.get(name);
        if (known == null) {
            known = new Touched(name, base.find(name));
            if (!touched.isEmpty()) {
                others = others.isEmpty() ? new HashMap<>() : others;
                others.put(name, known);
            }
            touched.add(known);
        }
        return known;
    }

    Committer.Result finish(long clockMs, String author, @Nullable String principal) {
        Tables tables = base;
        List<VersionEntry.Effect> effects = new ArrayList<>(touched.size());
        for (int i = 0; i < touched.size(); i++) {
            Touched change = touched.get(i);
            TableName name = change.name;
            Table before = change.before == null ? null : change.before.table();
            TableState after = change.after == null ? null : stamped(change.after);
            tables = tables.changed(name, change.before, after, version, level());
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
                touched.size() == 1
                        ? List.of(touched.get(0).name)
                        : touched.stream().map(each -> each.name).toList());
    }

    private TableState stamped(TableState state) {
        Table table = state.table();
        return state.with(table.with(version, table.schema(), table.sources()));
    }
}
