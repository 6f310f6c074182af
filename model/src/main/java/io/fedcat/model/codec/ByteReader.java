package io.fedcat.model.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads what a {@link ByteWriter} wrote. Input that ends early or overstates a length is {@code malformed}. */
public final class ByteReader {
    private final byte[] bytes;
    private final int end;
    private int position;
    private FormatLevel level = FormatLevel.NEWEST;

    public ByteReader(byte[] bytes) {
        this(bytes, 0);
    }

    public ByteReader(byte[] bytes, int position) {
        this(bytes, position, bytes.length);
    }

    public ByteReader(byte[] bytes, int position, int end) {
        this.bytes = bytes;
        this.end = end;
        this.position = position;
    }

    /** Says at which level the remaining bytes were written. */
    public ByteReader at(FormatLevel written) {
        level = written;
        return this;
    }

    /** Whether the bytes come from a backup of format 8. If so, a decoder must not read what was added since. */
    public boolean isFormat8() {
        return !level.has(FormatLevel.OLDEST);
    }

    /** In a snapshot or a backup, a decoder must not read what later levels added. */
    public FormatLevel level() {
        return level;
    }

    public long number() {
        return position < end && bytes[position] >= 0 ? bytes[position++] : longNumber();
    }

    private long longNumber() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && position < end; shift += 7) {
            byte next = bytes[position++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw ErrorCode.MALFORMED.exception("expected a number to end by byte %d; found that it goes on", position);
    }

    /** A number from 0 to {@code most}. */
    public int upTo(int most) {
        return (int) Limits.between("an encoded number", number(), 0, most);
    }

    public long signed() {
        long value = number();
        return (value >>> 1) ^ -(value & 1);
    }

    public boolean flag() {
        return upTo(1) == 1;
    }

    public String text() {
        int length = length();
        position += length;
        return new String(bytes, position - length, length, UTF_8);
    }

    /**
     * A text that thousands of values repeat, such as the name of a namespace or a source. They then mostly share one string, which
     * stays in the processor's cache.
     */
    public String commonText() {
        int length = length();
        position += length;
        return CommonTexts.of(bytes, position - length, position);
    }

    /** Reads a client's text, which is {@code malformed} unless it is valid UTF-8. */
    public String strictText() {
        int length = length();
        position += length;
        return Utf8.decode(bytes, position - length, position);
    }

    public void skipText() {
        skip(number());
    }

    public void skip(long count) {
        position += (int) Limits.between("an encoded length", count, 0, remaining());
    }

    /** Reads numbers of {@code width} bytes, and raises each of {@code values} in a range by one of them and {@code least}. */
    public void raise(long[] values, int from, int to, long least, int width) {
        int at = position;
        skip((long) (to - from) * width);
        // Each number is read as eight bytes, of which the last may lie beyond the input.
        boolean roomy = position + Long.BYTES <= bytes.length;
        byte[] source = roomy ? bytes : Arrays.copyOfRange(bytes, at, position + Long.BYTES);
        long mask = width == Long.BYTES ? -1 : (1L << (Byte.SIZE * width)) - 1;
        for (int i = from, next = roomy ? at : 0; i < to; i++, next += width) {
            values[i] += least + ((long) ByteWriter.EIGHT_BYTES.get(source, next) & mask);
        }
    }

    /** The last {@code count} bytes that were read. */
    public byte[] last(int count) {
        return Arrays.copyOfRange(bytes, position - count, position);
    }

    public void copyTo(byte[] target, int offset, int count) {
        skip(count);
        System.arraycopy(bytes, position - count, target, offset, count);
    }

    public byte[] bytes() {
        int length = length();
        position += length;
        return Arrays.copyOfRange(bytes, position - length, position);
    }

    public <T> List<T> list(Function<ByteReader, T> item) {
        int size = length();
        List<T> items = new ArrayList<>();
        while (items.size() < size) {
            items.add(item.apply(this));
        }
        return items;
    }

    /** One of {@code values}, by its index. */
    public <T> T oneOf(List<T> values) {
        return values.get(upTo(values.size() - 1));
    }

    /** All the bytes that are left. */
    public byte[] rest() {
        int from = position;
        position = end;
        return Arrays.copyOfRange(bytes, from, end);
    }

    public int remaining() {
        return end - position;
    }

    private int length() {
        long length = number();
        return (int) Limits.between("an encoded length", length, 0, remaining());
    }
}
