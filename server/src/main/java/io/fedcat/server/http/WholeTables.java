package io.fedcat.server.http;

import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.Table;

/**
 * The whole encodings of the small tables that one event loop has sent lately. A table is some fifty objects, and among many
 * tables each is a miss in the processor's cache, so copying an encoding is several times quicker than making it.
 *
 * <p>They lie in one ring of bytes, in which the newest overwrite the oldest. So the collector has nothing to trace or copy.
 */
final class WholeTables {
    static final int MAX_TABLE_BYTES = 16 << 10;

    private static final int RING_BYTES_PER_SLOT = 512;

    // A slot's four numbers. Tables whose ids share a slot displace each other.
    private static final int ID = 0;
    private static final int CHANGED_AT = 1;
    private static final int START = 2;
    private static final int LENGTH = 3;
    private static final int SLOT = 4;

    private final int maxBytes;
    private byte[] ring = {};
    private long[] slots = new long[SLOT];

    /** How far the ring has been written, counting every lap. */
    private long written;

    WholeTables(long maxBytes) {
        this.maxBytes = Integer.highestOneBit((int) Math.max(MAX_TABLE_BYTES, maxBytes));
    }

    /** The length of the encoding of that very version, or 0 if it is not here. */
    int lengthOf(Table table) {
        int slot = slotOf(table);
        boolean here = slots[slot + ID] == table.id()
                && slots[slot + CHANGED_AT] == table.changedAt()
                && slots[slot + START] >= written - ring.length;
        return here ? (int) slots[slot + LENGTH] : 0;
    }

    /** Writes that encoding, and says whether it had it. */
    boolean copyTo(ByteWriter out, Table table) {
        int length = lengthOf(table);
        if (length > 0) {
            out.raw(ring, (int) slots[slotOf(table) + START] & (ring.length - 1), length);
        }
        return length > 0;
    }

    /** Keeps what {@code out} holds from {@code start} on, unless that is large. */
    void keep(Table table, ByteWriter out, int start) {
        int length = out.size() - start;
        if (length > MAX_TABLE_BYTES) {
            return;
        }
        // It starts small and empty, and grows whenever it is full, so that a quiet node pays nothing.
        if (written + length > ring.length && ring.length < maxBytes) {
            ring = new byte[Math.min(maxBytes, Math.max(MAX_TABLE_BYTES, 4 * ring.length))];
            slots = new long[SLOT * ring.length / RING_BYTES_PER_SLOT];
            written = 0;
        }
        int leftInLap = ring.length - ((int) written & (ring.length - 1));
        written += length > leftInLap ? leftInLap : 0;
        System.arraycopy(out.array(), start, ring, (int) written & (ring.length - 1), length);
        int slot = slotOf(table);
        slots[slot + ID] = table.id();
        slots[slot + CHANGED_AT] = table.changedAt();
        slots[slot + START] = written;
        slots[slot + LENGTH] = length;
        written += length;
    }

    private int slotOf(Table table) {
        return SLOT * ((int) ((table.id() * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & (slots.length / SLOT - 1));
    }
}
