package io.fedcat.server.http;

import io.fedcat.catalog.tables.FoundTable;
import io.fedcat.catalog.tables.PublishedTable;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.MemorySum;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Table;
import java.util.Arrays;
import java.util.concurrent.locks.StampedLock;

/**
 * The whole encodings of the small tables that a node has sent lately. A table is some fifty objects, and among many tables
 * each is a miss in the processor's cache, so copying an encoding is several times quicker than making it. An encoding outlasts
 * its table's publishes, since the version and the log's bounds are put in as it is copied.
 *
 * <p>They lie in a ring of pages, in which the newest overwrite the oldest. So the collector has nothing to trace or copy.
 *
 * <p>It is thread-safe, and no thread waits for another: one that meets a writer encodes its table itself.
 */
final class WholeTables {
    static final int MAX_TABLE_BYTES = 64 << 10;

    private static final int MAX_BYTES = 128 << 20;
    private static final int PAGE_BYTES = 128 << 10;
    private static final int RING_BYTES_PER_SLOT = 1024;

    // A slot's numbers. Tables whose ids share a slot displace each other.
    private static final int ID = 0;
    private static final int ONLY_PUBLISHED_SINCE = 1;
    private static final int CHANGED_AT = 2;
    private static final int START = 3;
    private static final int LENGTH = 4;
    private static final int LOG = 5;
    private static final int BOUNDS_FROM = 6;
    private static final int BOUNDS_TO = 7;
    private static final int VERSION_FROM = 8;
    private static final int VERSION_TO = 9;
    private static final int CHECKSUM = 10;
    private static final int SLOT = 11;

    private static final byte[] UNUSED = {};

    private final StampedLock lock = new StampedLock();
    private final byte[][] pages;
    private final long[] slots;

    /** How far the ring has been written, counting every lap. */
    private long written;

    WholeTables(long maxBytes) {
        int bytes = Integer.highestOneBit((int) Math.max(PAGE_BYTES, Math.min(MAX_BYTES, maxBytes)));
        pages = new byte[bytes / PAGE_BYTES][];
        Arrays.fill(pages, UNUSED);
        slots = new long[SLOT * (bytes / RING_BYTES_PER_SLOT)];
    }

    /** About the length of the table's encoding, or 0 if it is probably not here. */
    int likelyLengthOf(FoundTable table) {
        int slot = slotOf(table);
        return holds(slot, table) ? (int) slots[slot + LENGTH] : 0;
    }

    /** Writes the table's part of a cold cut if it can copy that, and says whether it did. */
    boolean copyTo(ByteWriter out, FoundTable table) {
        int slot = slotOf(table);
        long stamp = lock.tryOptimisticRead();
        boolean here = holds(slot, table);
        boolean same = slots[slot + CHANGED_AT] == table.changedAt();
        byte[] page = pages[pageOf(slots[slot + START])];
        int start = (int) (slots[slot + START] % PAGE_BYTES);
        int length = (int) slots[slot + LENGTH];
        int versionFrom = (int) slots[slot + VERSION_FROM];
        int versionTo = (int) slots[slot + VERSION_TO];
        int boundsFrom = (int) slots[slot + BOUNDS_FROM];
        int boundsTo = (int) slots[slot + BOUNDS_TO];
        long checksum = slots[slot + CHECKSUM];
        long numbers = sumOfNumbers(slot);
        if (!here || !lock.validate(stamp)) {
            return false;
        }
        int before = out.size();
        if (same) {
            out.raw(page, start, length);
        } else {
            out.raw(page, start, versionFrom).number(table.changedAt());
            out.raw(page, start + versionTo, boundsFrom - versionTo);
            TableDelta.writeBounds(out, LaneBounds.NONE, ((PublishedTable) table).bounds());
            out.raw(page, start + boundsTo, length - boundsTo);
        }
        long found = MemorySum.add(numbers, MemorySum.of(page, start, length));
        if (!lock.validate(stamp)) {
            out.truncate(before);
            return false;
        }
        MemorySum.require(checksum, found, "an encoded table");
        return true;
    }

    private long sumOfNumbers(int slot) {
        long sum = 0;
        for (int i = 0; i < CHECKSUM; i++) {
            sum += slots[slot + i];
        }
        return sum;
    }

    /** Encodes the table's part of a cold cut, and keeps it unless it is large. */
    void encodeTo(ByteWriter out, FoundTable found, Table table) {
        int start = out.size();
        int log = found instanceof PublishedTable published ? published.index() : 0;
        TableDelta.Places places = TableDelta.writeWhole(CutPart.WHOLE.writeKind(out), table, log);
        int length = out.size() - start;
        long stamp = length > MAX_TABLE_BYTES ? 0 : lock.tryWriteLock();
        if (stamp == 0) {
            return;
        }
        try {
            int slot = slotOf(found);
            slots[slot + START] = append(out.array(), start, length);
            slots[slot + ID] = found.id();
            slots[slot + ONLY_PUBLISHED_SINCE] = found.onlyPublishedSince();
            slots[slot + CHANGED_AT] = found.changedAt();
            slots[slot + LENGTH] = length;
            slots[slot + LOG] = log;
            slots[slot + BOUNDS_FROM] = (long) places.boundsFrom() - start;
            slots[slot + BOUNDS_TO] = (long) places.boundsTo() - start;
            slots[slot + VERSION_FROM] = (long) places.versionFrom() - start;
            slots[slot + VERSION_TO] = (long) places.versionTo() - start;
            slots[slot + CHECKSUM] = MemorySum.add(sumOfNumbers(slot), MemorySum.of(out.array(), start, length));
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    /** Returns where the bytes start. A page is made when it is first needed, so that a quiet node pays little. */
    private long append(byte[] bytes, int from, int length) {
        long leftInPage = PAGE_BYTES - written % PAGE_BYTES;
        long start = written + (length > leftInPage ? leftInPage : 0);
        if (pages[pageOf(start)].length == 0) {
            pages[pageOf(start)] = new byte[PAGE_BYTES];
        }
        System.arraycopy(bytes, from, pages[pageOf(start)], (int) (start % PAGE_BYTES), length);
        written = start + length;
        return start;
    }

    private boolean holds(int slot, FoundTable table) {
        return slots[slot + ID] == table.id()
                && slots[slot + START] >= written - (long) PAGE_BYTES * pages.length
                && (slots[slot + CHANGED_AT] == table.changedAt()
                        || (table instanceof PublishedTable published
                                && slots[slot + LOG] == published.index()
                                && slots[slot + ONLY_PUBLISHED_SINCE] == published.onlyPublishedSince()));
    }

    private int pageOf(long position) {
        return (int) (position / PAGE_BYTES) & (pages.length - 1);
    }

    private int slotOf(FoundTable table) {
        return SLOT * ((int) ((table.id() * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & (slots.length / SLOT - 1));
    }
}
