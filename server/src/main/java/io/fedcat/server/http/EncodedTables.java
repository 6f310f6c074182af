package io.fedcat.server.http;

import io.fedcat.catalog.tables.FoundTable;
import io.fedcat.catalog.tables.PackedCut;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.delta.Lineage;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes tables for one event loop, and keeps the encodings of those that are asked for again and again. Keeping the rest
 * would cost more, in the collector's pauses, than encoding them anew. The least recently used go, to stay within bounds.
 */
final class EncodedTables {
    private static final Table NOTHING = TableDelta.blank(new TableName("none", "none"));
    private static final byte[] ABSENT = CutPart.ABSENT.encode(NOTHING, NOTHING);
    private static final byte[] UNCHANGED = CutPart.UNCHANGED.encode(NOTHING, NOTHING);

    /** What all the caches of a node may take together. */
    private static final long HEAP_SHARE = Runtime.getRuntime().maxMemory() / 8;

    private static final long MAX_BYTES = 48 << 20;
    private static final int MAX_TABLES = 128;

    /** A table that takes less memory than this is encoded in about a microsecond. */
    private static final long MIN_TABLE_BYTES = 4096;

    /** So many tables are kept at first sight. */
    private static final int FEW = 32;

    private final Map<Long, EncodedTable> byId = new LinkedHashMap<>(64, 0.75f, true);

    /**
     * The ids of the last few tables that were asked for and not kept, each in a place that others share. A longer memory
     * would admit tables that soon go again, having lived just long enough to be copied by the collector.
     */
    private final long[] seenOnce = new long[7];

    private final WholeTables wholes;
    private final ByteWriter scratch = new ByteWriter();
    private final TableJson.Index sharedJson;
    private final long maxBytes;
    private long bytes;

    /** The encodings that all the event loops of a node use. */
    record Shared(WholeTables wholes, TableJson.Index json) {
        Shared() {
            this(new WholeTables(HEAP_SHARE / 4), new TableJson.Index());
        }
    }

    /** @param loops how many event loops have a cache */
    EncodedTables(int loops, Shared shared) {
        sharedJson = shared.json;
        wholes = shared.wholes;
        maxBytes = Math.min(MAX_BYTES, HEAP_SHARE * 3 / 4 / loops);
    }

    /** Writes the shortest {@link CutPart} for a client whose copy last changed at {@code held}. */
    void writeBinary(@Nullable FoundTable found, long held, ByteWriter out, ReplyMemory.Reservation memory) {
        if (found == null || found.changedAt() == held) {
            out.raw(found == null ? ABSENT : UNCHANGED);
            return;
        }
        PackedCut packed = found.packed();
        if (packed != null) {
            memory.growTo((long) out.size() + packed.cutBytes());
            packed.writeCut(held, out);
            return;
        }
        // Only a client that comes back gains by a lineage, and among many tables most do not.
        boolean passing = held == 0 && byId.size() >= FEW;
        if (held == 0 && wholes.copyTo(out, found)) {
            memory.growTo(out.size());
            return;
        }
        Table table = found.table();
        long tableBytes = Lineage.bytesOf(table);
        EncodedTable kept = passing && tableBytes <= WholeTables.MAX_TABLE_BYTES
                ? null
                : kept(table, tableBytes >= MIN_TABLE_BYTES);
        if (kept != null) {
            byte[] part = partOf(kept, held);
            memory.growTo((long) out.size() + part.length);
            out.raw(part);
            return;
        }
        memory.growTo(out.size() + tableBytes);
        if (held == 0) {
            wholes.encodeTo(out, found, table);
        } else {
            Lineage.of(table).forHolderOf(held).write(out);
        }
    }

    /** About how much {@link #writeBinary} would have to read. */
    long bytesFor(@Nullable FoundTable found, long held) {
        if (found == null || found.changedAt() == held) {
            return 0;
        }
        PackedCut packed = found.packed();
        int known = packed != null ? packed.cutBytes() : wholes.likelyLengthOf(found);
        return known > 0 ? known : Lineage.bytesOf(found.table());
    }

    /** Like {@link #writeBinary}, but as an array, which may be shared and must not be changed. */
    byte[] binary(@Nullable Table table, long held) {
        if (table == null || table.changedAt() == held) {
            return table == null ? ABSENT : UNCHANGED;
        }
        return partOf(keptOrNew(table, MIN_TABLE_BYTES), held);
    }

    private byte[] partOf(EncodedTable table, long held) {
        // A scratch buffer never shrinks, so a large table gets a buffer of its own.
        return table.forHolderOf(held, table.isSmall() ? scratch : new ByteWriter());
    }

    TableJson json(Table table) {
        return keptOrNew(table, 0).json(sharedJson);
    }

    /** The table's encodings: those that are kept, or else new ones for this request alone. */
    private EncodedTable keptOrNew(Table table, long minBytes) {
        EncodedTable kept = kept(table, Lineage.bytesOf(table) >= minBytes);
        return kept == null ? new EncodedTable(Lineage.of(table), unkept -> {}) : kept;
    }

    private @Nullable EncodedTable kept(Table table, boolean mayAdd) {
        EncodedTable known = byId.get(table.id());
        if (known == null) {
            boolean worthIt = mayAdd && (byId.size() < FEW || seenAgain(table.id()));
            return worthIt ? keep(Lineage.of(table)) : null;
        }
        if (known.lineage().table().changedAt() == table.changedAt()) {
            return known;
        }
        if (known.lineage().table().changedAt() > table.changedAt()) {
            // A cut of several steps was overtaken by another principal's. A lineage can only go forwards.
            return null;
        }
        bytes -= known.bytes();
        return keep(known.lineage().then(table));
    }

    private boolean seenAgain(long id) {
        int place = Math.floorMod(id, seenOnce.length);
        boolean again = seenOnce[place] == id;
        seenOnce[place] = id;
        return again;
    }

    private EncodedTable keep(Lineage lineage) {
        EncodedTable encoded = new EncodedTable(lineage, grown -> bytes += grown);
        byId.put(lineage.table().id(), encoded);
        for (Iterator<EncodedTable> oldest = byId.values().iterator();
                byId.size() > (bytes > maxBytes ? 1 : MAX_TABLES);
                oldest.remove()) {
            bytes -= oldest.next().bytes();
        }
        return encoded;
    }
}
