package io.fedcat.client;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The last cut of each table that a client has used lately, for the next to be a delta from. Among many tables, most are
 * not used again before they must make room. So a small one is kept as the bytes that it came as until its second use: a
 * table's fifty objects would cost the process something at every collection.
 */
final class HeldTables {
    private static final int FEW = 8;
    private static final int SMALL_BYTES = 16 << 10;

    private sealed interface Held {
        Table table(TableName name);
    }

    private record Decoded(Table table) implements Held {
        @Override
        public Table table(TableName name) {
            return table;
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record AsSent(byte[] part) implements Held {
        @Override
        public Table table(TableName name) {
            return requireNonNull(CutPart.decode(new ByteReader(part), TableDelta.blank(name)));
        }
    }

    private final int most;

    /** Least recently used first. */
    private final Map<TableName, Held> held = new LinkedHashMap<>(4, 0.75f, true);

    HeldTables(int most) {
        this.most = most;
    }

    /** What is held of a table, or else a {@link TableDelta#blank}. */
    Table get(TableName name) {
        Held found = held.get(name);
        return found == null ? TableDelta.blank(name) : found.table(name);
    }

    /**
     * Reads the next table of a reply, and holds it. Null if it is absent.
     *
     * @param base what {@link #get} gave for the request
     */
    @Nullable
    Table receive(ByteReader reply, Table base) {
        int before = reply.remaining();
        Table table = CutPart.decode(reply, base);
        if (table != null) {
            int bytes = before - reply.remaining();
            boolean asSent = base.changedAt() == 0 && bytes <= SMALL_BYTES && held.size() >= FEW;
            held.put(table.name(), asSent ? new AsSent(reply.last(bytes)) : new Decoded(table));
            if (held.size() > most) {
                held.remove(held.keySet().iterator().next());
            }
        }
        return table;
    }

    void remove(TableName name) {
        held.remove(name);
    }

    void clear() {
        held.clear();
    }
}
