package io.fedcat.client;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.PackedList;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The last cut of each table that a client has used lately, for the next to be a delta from. Among many tables, most are
 * not used again before they must make room. So a small one is kept as the bytes that it came as until its second use: a
 * table's fifty objects would cost the process something at every collection.
 *
 * <p>They are bounded in bytes as well as in number, since nothing tells a client that a table which it no longer asks for was dropped.
 */
final class HeldTables {
    private static final int FEW = 8;
    private static final int MANIFEST_BYTES = 64;
    private static final int LANE_BYTES = 16;
    private static final int SMALL_BYTES = 16 << 10;

    private sealed interface Held {
        Table table(TableName name);

        long bytes();
    }

    private record Decoded(Table table, long bytes) implements Held {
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

        @Override
        public long bytes() {
            return part.length;
        }
    }

    private final int most;
    private final long mostBytes;
    private long heldBytes;

    /** Least recently used first. */
    private final Map<TableName, Held> held = new LinkedHashMap<>(4, 0.75f, true);

    HeldTables(int most, long mostBytes) {
        this.most = most;
        this.mostBytes = mostBytes;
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
            Held fresh = asSent ? new AsSent(reply.last(bytes)) : new Decoded(table, bytesOf(table));
            heldBytes += fresh.bytes();
            release(held.put(table.name(), fresh));
            while (held.size() > most || (heldBytes > mostBytes && held.size() > 1)) {
                remove(held.keySet().iterator().next());
            }
        }
        return table;
    }

    void remove(TableName name) {
        release(held.remove(name));
    }

    void clear() {
        held.clear();
        heldBytes = 0;
    }

    private void release(@Nullable Held gone) {
        heldBytes -= gone == null ? 0 : gone.bytes();
    }

    /** An estimate that reads no list. */
    private static long bytesOf(Table table) {
        long bytes = PackedList.of(Column.PACKING, table.schema().columns()).bytes();
        for (Source source : table.sources()) {
            bytes += PackedList.of(Field.PACKING, source.mapping()).bytes()
                    + source.marks().bytes();
            bytes += source.kind() == SourceKind.FILES
                    ? (long) MANIFEST_BYTES * source.files().manifests().size()
                            + source.files().bytesOfNames()
                    : (long) LANE_BYTES * source.lanes().count();
        }
        return bytes;
    }
}
