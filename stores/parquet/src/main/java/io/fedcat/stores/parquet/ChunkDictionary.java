package io.fedcat.stores.parquet;

import java.security.SecureRandom;
import java.util.Arrays;

/** The different values of one column chunk, each with a code. They are numbers or byte arrays, and it is used again for chunk after chunk. */
final class ChunkDictionary {
    /** What a value gets for a code once there are too many different ones for a dictionary to pay. */
    static final int FULL = -1;

    private static final int MAX_ENTRIES = 1 << 15;
    private static final int MAX_BYTES = 1 << 20;

    /** If nine in ten of this many first values differ, the rest are not tried. */
    private static final int SAMPLE = 2048;

    /** Random, so that a producer cannot choose values that collide. */
    private static final long MULTIPLIER = (new SecureRandom().nextLong() & ~0xFFFFL) ^ 0x7C15L;

    private final PageBuffer page = new PageBuffer();

    /** Each holds a code and one, or 0. */
    private int[] slots = {};

    /** By code, the number. For a byte array, where it begins in the page and, in the low half, its length. */
    private long[] entries = {};

    private int shift;
    private int most;
    private int size;
    private int seen;

    /** Begins a chunk of so many values. */
    void reset(int values) {
        most = Math.min(MAX_ENTRIES, values / 3);
        int bits = PageBuffer.widthOf(2L * most + 1);
        if (slots.length < 1 << bits) {
            slots = new int[1 << bits];
            entries = new long[1 << (bits - 1)];
        } else {
            Arrays.fill(slots, 0, 1 << bits, 0);
        }
        shift = Long.SIZE - bits;
        size = 0;
        seen = 0;
        page.cutTo(0);
    }

    int size() {
        return size;
    }

    int codeOf(long number) {
        seen++;
        int slot = (int) ((mix(number) * MULTIPLIER) >>> shift);
        for (; slots[slot] != 0; slot = after(slot)) {
            if (entries[slots[slot] - 1] == number) {
                return slots[slot] - 1;
            }
        }
        return add(slot, number);
    }

    /** @param withLength whether the page has each value's length before it */
    int codeOf(byte[] data, int from, int to, boolean withLength) {
        seen++;
        int slot = (int) ((hash(data, from, to) * MULTIPLIER) >>> shift);
        for (; slots[slot] != 0; slot = after(slot)) {
            int code = slots[slot] - 1;
            if (Arrays.equals(page.array(), startOf(code), endOf(code), data, from, to)) {
                return code;
            }
        }
        if (to - from > MAX_BYTES - page.size()) {
            return FULL;
        }
        if (withLength) {
            page.putInt(to - from);
        }
        long entry = (long) page.size() << Integer.SIZE | (to - from);
        page.put(data, from, to - from);
        return add(slot, entry);
    }

    PageBuffer pageOfNumbers(int bytesEach) {
        page.putPlain(entries, size, bytesEach);
        return page;
    }

    PageBuffer pageOfBytes() {
        return page;
    }

    /** Where a byte array lies in {@link #pageOfBytes}. */
    int startOf(int code) {
        return (int) (entries[code] >>> Integer.SIZE);
    }

    int endOf(int code) {
        return startOf(code) + (int) entries[code];
    }

    private int add(int slot, long entry) {
        if (size == most || (seen >= SAMPLE && size > seen / 10 * 9)) {
            return FULL;
        }
        entries[size] = entry;
        slots[slot] = ++size;
        return size - 1;
    }

    private int after(int slot) {
        return (slot + 1) & (int) (-1L >>> shift);
    }

    private static long hash(byte[] data, int from, int to) {
        long hash = (long) to - from;
        if (to - from < Long.BYTES) {
            for (int at = from; at < to; at++) {
                hash = hash << Byte.SIZE | Byte.toUnsignedInt(data[at]);
            }
            return mix(hash);
        }
        for (int at = from; at < to - Long.BYTES; at += Long.BYTES) {
            hash = mix(hash ^ (long) PageBuffer.LONGS.get(data, at));
        }
        return mix(hash ^ (long) PageBuffer.LONGS.get(data, to - Long.BYTES));
    }

    private static long mix(long value) {
        long product = value * MULTIPLIER;
        return product ^ product >>> Integer.SIZE;
    }
}
