package io.fedcat.stores.iceberg.parquet;

import static io.fedcat.stores.iceberg.parquet.PageBuffer.DELTA_BLOCK;
import static io.fedcat.stores.iceberg.parquet.PageBuffer.DELTA_MINIBLOCK;
import static io.fedcat.stores.iceberg.parquet.PageBuffer.INTS;
import static io.fedcat.stores.iceberg.parquet.PageBuffer.LONGS;

import java.util.Arrays;
import java.util.Objects;

/** Reads what a {@link PageBuffer} wrote. Other bytes end in an {@link IndexOutOfBoundsException}, or in wrong values. */
final class PageInput {
    private final byte[] bytes;
    private int at;

    /** @param bytes with eight spare ones at the end, since values are loaded as whole longs */
    PageInput(byte[] bytes) {
        this.bytes = bytes;
    }

    byte[] array() {
        return bytes;
    }

    int getByte() {
        return Byte.toUnsignedInt(bytes[at++]);
    }

    int getInt() {
        return (int) INTS.get(bytes, skip(Integer.BYTES));
    }

    /** Returns where the skipped bytes begin. */
    int skip(int length) {
        int start = Objects.checkFromIndexSize(at, length, bytes.length - Long.BYTES);
        at += length;
        return start;
    }

    void getPlain(long[] into, int count, int bytesEach) {
        int start = skip(count * bytesEach);
        int unused = Long.SIZE - Byte.SIZE * bytesEach;
        for (int i = 0; i < count; i++) {
            into[i] = (long) LONGS.get(bytes, start + i * bytesEach) << unused >> unused;
        }
    }

    void getBits(long[] into, int count) {
        unpack(into, 0, count, PageBuffer.groupsOf(count), 1);
    }

    void getHybrid(long[] into, int count, int width) {
        for (int done = 0; done < count; ) {
            long header = getVarint();
            int length = Objects.checkIndex((int) (header >>> 1), Integer.MAX_VALUE / Long.SIZE);
            int some = Math.min((header & 1) == 0 ? length : length * Byte.SIZE, count - done);
            if ((header & 1) == 0) {
                long value = (long) LONGS.get(bytes, skip(PageBuffer.groupsOf(width))) & ((1L << width) - 1);
                Arrays.fill(into, done, done + some, value);
            } else {
                unpack(into, done, some, length, width);
            }
            done += some;
        }
    }

    void getDeltas(long[] into, int count) {
        // The sizes of a block and of its parts, and the count.
        getVarint();
        getVarint();
        getVarint();
        into[0] = getZigzag();
        for (int start = 1; start < count; start += DELTA_BLOCK) {
            int end = Math.min(start + DELTA_BLOCK, count);
            long least = getZigzag();
            int widthAt = skip(DELTA_BLOCK / DELTA_MINIBLOCK);
            for (int from = start; from < end; from += DELTA_MINIBLOCK) {
                unpack(
                        into,
                        from,
                        Math.min(DELTA_MINIBLOCK, end - from),
                        DELTA_MINIBLOCK / Byte.SIZE,
                        bytes[widthAt++]);
            }
            for (int i = start; i < end; i++) {
                into[i] += into[i - 1] + least;
            }
        }
    }

    /** @param groups of eight values, which the packed bits are padded to */
    private void unpack(long[] into, int from, int count, int groups, int width) {
        int start = skip(groups * Objects.checkIndex(width, PageBuffer.MAX_WIDTH + 1));
        long mask = (1L << width) - 1;
        for (int i = 0, bit = 0; i < count; i++, bit += width) {
            into[from + i] = (long) LONGS.get(bytes, start + (bit >>> 3)) >>> (bit & 7) & mask;
        }
    }

    private long getZigzag() {
        long zigzag = getVarint();
        return zigzag >>> 1 ^ -(zigzag & 1);
    }

    private long getVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            int next = getByte();
            value |= (next & 0x7FL) << shift;
            if (next < 0x80) {
                return value;
            }
        }
    }
}
