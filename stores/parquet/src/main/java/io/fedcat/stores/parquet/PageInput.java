package io.fedcat.stores.parquet;

import static io.fedcat.stores.parquet.PageBuffer.INTS;
import static io.fedcat.stores.parquet.PageBuffer.LONGS;

import java.util.Arrays;
import java.util.Objects;

/** Reads Parquet's encodings. Other bytes end in an {@link IndexOutOfBoundsException}, or in wrong values. */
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

    /** Skips some bytes, and returns a reader that begins with them. */
    PageInput part(int length) {
        PageInput part = new PageInput(bytes);
        part.at = skip(length);
        return part;
    }

    /** The plain form of values whose first bytes all come first, then their second ones, and so on. */
    PageInput interleaved(int count, int bytesEach) {
        int start = skip(Math.multiplyExact(count, bytesEach));
        byte[] plain = new byte[count * bytesEach + Long.BYTES];
        for (int stream = 0; stream < bytesEach; stream++) {
            for (int i = 0; i < count; i++) {
                plain[i * bytesEach + stream] = bytes[start + stream * count + i];
            }
        }
        return new PageInput(plain);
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

    /** @param bytesEach of the type, in which sums wrap around */
    void getDeltas(long[] into, int count, int bytesEach) {
        int block = Math.toIntExact(getVarint());
        int parts = Math.toIntExact(getVarint());
        int partLength = block / parts;
        if (getVarint() != count || partLength < Byte.SIZE) {
            throw new IndexOutOfBoundsException("the differences do not fit their page");
        }
        into[0] = getZigzag();
        for (int start = 1; start < count; start += block) {
            int end = Math.min(start + block, count);
            long least = getZigzag();
            int widthAt = skip(parts);
            for (int from = start; from < end; from += partLength) {
                unpack(into, from, Math.min(partLength, end - from), partLength / Byte.SIZE, bytes[widthAt++]);
            }
            for (int i = start; i < end; i++) {
                into[i] += into[i - 1] + least;
            }
        }
        for (int i = 0; bytesEach == Integer.BYTES && i < count; i++) {
            into[i] = (int) into[i];
        }
    }

    /** @param groups of eight values, which the packed bits are padded to. Some writers do not pad a page's last. */
    private void unpack(long[] into, int from, int count, int groups, int width) {
        int start = skip(Math.toIntExact(((long) count * Objects.checkIndex(width, Long.SIZE + 1) + 7) >>> 3));
        at = start + groups * width;
        long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
        long bit = 0;
        for (int i = 0; i < count; i++, bit += width) {
            int first = start + (int) (bit >>> 3);
            int shift = (int) bit & 7;
            long value = (long) LONGS.get(bytes, first) >>> shift;
            if (width > PageBuffer.MAX_WIDTH && shift + width > Long.SIZE) {
                value |= (long) bytes[first + Long.BYTES] << (Long.SIZE - shift);
            }
            into[from + i] = value & mask;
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
