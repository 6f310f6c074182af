package io.fedcat.client;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Lineage;
import io.fedcat.model.codec.TableDelta;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The last cut of each table that a client has used lately, for the next to be a delta from. A client with many tables
 * keeps each small one as a single array. Decoding that takes microseconds, while a table's fifty objects would cost the
 * process something at every collection.
 */
final class HeldTables {
    private static final int FEW = 8;
    private static final long SMALL_BYTES = 16 << 10;
    private static final ThreadLocal<ByteWriter> SCRATCH = ThreadLocal.withInitial(ByteWriter::new);

    private sealed interface Held {
        long changedAt();

        Table table(TableName name);
    }

    private record Decoded(long changedAt, Table table) implements Held {
        @Override
        public Table table(TableName name) {
            return table;
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Encoded(long changedAt, byte[] whole) implements Held {
        @Override
        public Table table(TableName name) {
            return TableDelta.read(new ByteReader(whole), TableDelta.blank(name));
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

    void put(Table table) {
        Held before = held.get(table.name());
        if (before == null || before.changedAt() != table.changedAt()) {
            held.put(table.name(), formOf(table));
        }
        if (held.size() > most) {
            held.remove(held.keySet().iterator().next());
        }
    }

    void remove(TableName name) {
        held.remove(name);
    }

    void clear() {
        held.clear();
    }

    private Held formOf(Table table) {
        if (held.size() <= FEW || Lineage.bytesOf(table) > SMALL_BYTES) {
            return new Decoded(table.changedAt(), table);
        }
        byte[] whole = SCRATCH.get().refill(out -> TableDelta.write(out, TableDelta.blank(table.name()), table));
        return new Encoded(table.changedAt(), whole);
    }
}
