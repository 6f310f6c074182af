package io.fedcat.catalog.history;

import io.fedcat.model.codec.PackedList;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.History;
import io.fedcat.model.report.SchemaHistory;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The commits to one name, through drops and re-creations. They form a chain from the newest back to the horizon.
 *
 * @param current absent if the last commit was a drop
 */
public record Timeline(TableName name, @Nullable Table current, long lastChange, Versions versions, long horizon) {
    /** The table as a version from the horizon on had it. */
    public Table at(long version) {
        Table table = rewind(version, passed -> {});
        if (table == null) {
            throw ErrorCode.UNKNOWN_TABLE.exception("expected a table that version %d had; found %s", version, name);
        }
        return table;
    }

    /** Visits every value that the table has had since a version from the horizon on, newest first. */
    public void forEachSince(long version, Consumer<Table> visitor) {
        rewind(version, visitor);
    }

    /** Of one table, and not of others that had its name. */
    public SchemaHistory schemasOf(long tableId, LongConsumer gathered) {
        Map<Long, Schema> schemas = new LinkedHashMap<>();
        forEachSince(horizon, table -> {
            Schema schema = table.schema();
            if (table.id() == tableId
                    && schemas.size() < SchemaHistory.MAX_ENTRIES
                    && schemas.putIfAbsent(schema.id(), schema) == null) {
                gathered.accept(PackedList.of(Column.PACKING, schema.columns()).bytes());
            }
        });
        return new SchemaHistory(schemas.values().stream()
                .map(schema -> new SchemaHistory.Entry(
                        schema, isKept(schema.id()) ? part(schema.id()).report() : null))
                .toList());
    }

    private @Nullable Table rewind(long version, Consumer<Table> visitor) {
        Table table = current;
        long next = lastChange;
        while (true) {
            if (table != null) {
                visitor.accept(table);
            }
            if (next <= version) {
                return table;
            }
            VersionEntry.Part part = part(next);
            table = part.undo(table);
            next = part.previous();
        }
    }

    /** The last commits up to and including the version {@code through}. */
    public History upTo(long through, int limit) {
        Deque<History.Entry> entries = new ArrayDeque<>();
        long next = shortcutTo(through);
        while (isKept(next) && entries.size() < limit) {
            VersionEntry.Part part = part(next);
            if (next <= through) {
                entries.addFirst(part.report());
            }
            next = part.previous();
        }
        return new History(through, List.copyOf(entries));
    }

    /** Whoever pages backwards names a commit of this chain, so the walk can begin there and not at the newest. */
    private long shortcutTo(long through) {
        boolean onChain = through < lastChange
                && isKept(through + 1)
                && current != null
                && versions.entry(through + 1, name).touched(current);
        return onChain ? through + 1 : lastChange;
    }

    /** The first commits after a version. */
    public History after(long version, int limit) {
        Deque<History.Entry> entries = new ArrayDeque<>();
        long through = versions.last();
        long next = lastChange;
        while (next > version) {
            if (!isKept(next)) {
                throw ErrorCode.BELOW_HORIZON.exception(
                        "expected a version after which no commit to %s is forgotten, such as %d; found %d."
                                + " Read a cut, and go on from its version",
                        name, next, version);
            }
            VersionEntry.Part part = part(next);
            entries.addFirst(part.report());
            if (entries.size() > limit) {
                through = entries.removeLast().version() - 1;
            }
            next = part.previous();
        }
        return new History(through, List.copyOf(entries));
    }

    /** Version 0 is the empty catalog, which no commit made. */
    private boolean isKept(long version) {
        return version >= Math.max(horizon, 1);
    }

    private VersionEntry.Part part(long version) {
        return versions.entry(version, name).partFor(name);
    }
}
