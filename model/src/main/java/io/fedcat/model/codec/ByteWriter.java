package io.fedcat.model.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.FormatLevel;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Builds the compact binary forms. {@link ByteReader} reads them. */
public final class ByteWriter {
    static final VarHandle EIGHT_BYTES = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int LONGEST_NUMBER = 10;
    private static final int SHORT_TEXT = 24;

    private byte[] bytes;
    private int size;
    private FormatLevel level = FormatLevel.NEWEST;

    public ByteWriter() {
        this(128);
    }

    public ByteWriter(int expectedSize) {
        bytes = new byte[expectedSize];
    }

    /** Says at which level to write from now on. */
    public ByteWriter at(FormatLevel wanted) {
        level = wanted;
        return this;
    }

    /** In a snapshot or a backup, an encoder must not write what later levels added. */
    public FormatLevel level() {
        return level;
    }

    /** Seven bits a byte, lowest first. Small numbers are short; negative ones take ten bytes. */
    public ByteWriter number(long value) {
        reserve(LONGEST_NUMBER);
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            bytes[size++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[size++] = (byte) rest;
        return this;
    }

    /** A number that is short when it is near 0, on either side. */
    public ByteWriter signed(long value) {
        return number((value << 1) ^ (value >> 63));
    }

    /** How much each of the first numbers exceeds {@code least}, in {@code width} bytes, lowest first. */
    public void fixed(long[] numbers, int count, long least, int width) {
        reserve(count * width + Long.BYTES);
        for (int i = 0; i < count; i++) {
            EIGHT_BYTES.set(bytes, size + i * width, numbers[i] - least);
        }
        size += count * width;
    }

    public ByteWriter flag(boolean value) {
        return number(value ? 1 : 0);
    }

    public ByteWriter text(String value) {
        return value.length() <= SHORT_TEXT && appendIfAscii(value) ? this : bytes(value.getBytes(UTF_8));
    }

    /** It spares a name the array that encoding it would make. */
    private boolean appendIfAscii(String text) {
        reserve(1 + text.length());
        int all = 0;
        for (int i = 0; i < text.length(); i++) {
            all |= text.charAt(i);
            bytes[size + 1 + i] = (byte) text.charAt(i);
        }
        if (all > Byte.MAX_VALUE) {
            return false;
        }
        bytes[size] = (byte) text.length();
        size += 1 + text.length();
        return true;
    }

    /** The length, then the bytes. */
    public ByteWriter bytes(byte[] value) {
        return number(value.length).raw(value);
    }

    public ByteWriter raw(byte[] value) {
        return raw(value, 0, value.length);
    }

    /** The first so many bytes. */
    public ByteWriter raw(byte[] value, int length) {
        return raw(value, 0, length);
    }

    public ByteWriter raw(byte[] value, int from, int length) {
        reserve(length);
        System.arraycopy(value, from, bytes, size, length);
        size += length;
        return this;
    }

    public <T> ByteWriter list(Collection<T> items, BiConsumer<ByteWriter, T> item) {
        number(items.size());
        items.forEach(each -> item.accept(this, each));
        return this;
    }

    /** What {@code content} writes, after its length in four bytes, highest first. If it throws, nothing is written. */
    public ByteWriter frame(Consumer<ByteWriter> content) {
        int start = size;
        reserve(Integer.BYTES);
        size += Integer.BYTES;
        try {
            content.accept(this);
        } catch (RuntimeException e) {
            size = start;
            throw e;
        }
        ByteBuffer.wrap(bytes).putInt(start, size - start - Integer.BYTES);
        return this;
    }

    /** Takes back all but the first so many bytes. */
    public void truncate(int kept) {
        size = Math.min(size, kept);
    }

    public ByteWriter clear() {
        size = 0;
        return this;
    }

    /** The writer's own array, to be copied from at once. Only its first {@link #size} bytes count. */
    public byte[] array() {
        return bytes;
    }

    public int size() {
        return size;
    }

    public byte[] toArray() {
        return Arrays.copyOf(bytes, size);
    }

    private void reserve(int more) {
        if (more > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + more));
        }
    }
}
