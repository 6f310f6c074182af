package io.fedcat.stores.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** The content of a page that is being written, and Parquet's encodings of numbers. {@link PageInput} reads them. */
final class PageBuffer {
    /** The widest value that can be packed. A long must hold it and seven bits more. */
    static final int MAX_WIDTH = 56;

    static final int DELTA_BLOCK = 128;
    static final int DELTA_MINIBLOCK = 32;
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
    static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);

    /** Values are packed eight at a time. */
    private static final int GROUP = 8;

    private static final int SHORTEST_RUN = 16;
    private static final int MAX_VARINT_BYTES = 10;

    private final long[] deltas = new long[DELTA_BLOCK];
    private byte[] bytes = new byte[1024];
    private int size;

    /** Valid up to {@link #size}, until more is put. */
    byte[] array() {
        return bytes;
    }

    int size() {
        return size;
    }

    /** Forgets what lies beyond. */
    void cutTo(int length) {
        size = length;
    }

    void putByte(int value) {
        makeRoom(1);
        bytes[size++] = (byte) value;
    }

    void putInt(int value) {
        makeRoom(Integer.BYTES);
        INTS.set(bytes, size, value);
        size += Integer.BYTES;
    }

    void setInt(int at, int value) {
        INTS.set(bytes, at, value);
    }

    void put(byte[] from, int offset, int length) {
        makeRoom(length);
        System.arraycopy(from, offset, bytes, size, length);
        size += length;
    }

    /** PLAIN, with the low bytes of each value. */
    void putPlain(long[] values, int count, int bytesEach) {
        makeRoom((long) count * bytesEach);
        for (int i = 0; i < count; i++) {
            // Each overwrites the unused high bytes of the one before it.
            LONGS.set(bytes, size + i * bytesEach, values[i]);
        }
        size += count * bytesEach;
    }

    /** PLAIN, for booleans. */
    void putBits(long[] values, int count) {
        pack(values, 0, count, groupsOf(count) * GROUP, 1);
    }

    /** The hybrid of runs and packed bits, in which levels and a dictionary's codes are kept. */
    void putHybrid(long[] values, int count, int width) {
        int unwritten = 0;
        for (int at = 0; at < count; ) {
            int end = at + 1;
            while (end < count && values[end] == values[at]) {
                end++;
            }
            if (end - at < SHORTEST_RUN) {
                at += GROUP;
                continue;
            }
            putPackedRun(values, unwritten, at - unwritten, width);
            putRun(values[at], end - at, width);
            at = end;
            unwritten = end;
        }
        putPackedRun(values, unwritten, count - unwritten, width);
    }

    /** One run of the hybrid. */
    void putRun(long value, int count, int width) {
        putVarint((long) count << 1);
        makeRoom(Long.BYTES);
        LONGS.set(bytes, size, value);
        size += groupsOf(width);
    }

    /** DELTA_BINARY_PACKED, for at least one value. No two may differ by more than {@link #MAX_WIDTH} less one bits hold. */
    void putDeltas(long[] values, int count) {
        putVarint(DELTA_BLOCK);
        putVarint(DELTA_BLOCK / DELTA_MINIBLOCK);
        putVarint(count);
        putZigzag(values[0]);
        for (int start = 1; start < count; start += DELTA_BLOCK) {
            int length = Math.min(DELTA_BLOCK, count - start);
            long least = Long.MAX_VALUE;
            for (int i = 0; i < length; i++) {
                deltas[i] = values[start + i] - values[start + i - 1];
                least = Math.min(least, deltas[i]);
            }
            putZigzag(least);
            int widthAt = size;
            putInt(0);
            for (int from = 0; from < length; from += DELTA_MINIBLOCK) {
                int some = Math.min(DELTA_MINIBLOCK, length - from);
                long all = 0;
                for (int i = from; i < from + some; i++) {
                    deltas[i] -= least;
                    all |= deltas[i];
                }
                bytes[widthAt++] = (byte) widthOf(all);
                pack(deltas, from, some, DELTA_MINIBLOCK, widthOf(all));
            }
        }
    }

    /** How many bits an unsigned number needs. */
    static int widthOf(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    static int groupsOf(int count) {
        return (count + GROUP - 1) / GROUP;
    }

    private void putPackedRun(long[] values, int from, int count, int width) {
        if (count > 0) {
            putVarint((long) groupsOf(count) << 1 | 1);
            pack(values, from, count, groupsOf(count) * GROUP, width);
        }
    }

    /** @param padded a multiple of eight. Zeros fill up to that many values. */
    private void pack(long[] values, int from, int count, int padded, int width) {
        int length = padded / GROUP * width;
        makeRoom(length);
        byte[] into = bytes;
        int at = size;
        long pending = 0;
        int bits = 0;
        for (int i = 0; i < padded && width > 0; i++) {
            pending |= (i < count ? values[from + i] : 0) << bits;
            bits += width;
            LONGS.set(into, at, pending);
            at += bits >>> 3;
            pending >>>= bits & ~7;
            bits &= 7;
        }
        size += length;
    }

    private void putZigzag(long value) {
        putVarint(value << 1 ^ value >> 63);
    }

    private void putVarint(long value) {
        makeRoom(MAX_VARINT_BYTES);
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[size++] = (byte) (rest | 0x80);
        }
        bytes[size++] = (byte) rest;
    }

    /** With room for a long beyond, since values are stored as whole longs. */
    private void makeRoom(long more) {
        long needed = size + more + Long.BYTES;
        if (needed > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.toIntExact(Math.max(needed, bytes.length * 3L / 2)));
        }
    }
}
