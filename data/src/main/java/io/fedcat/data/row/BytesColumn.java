package io.fedcat.data.row;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.schema.ColumnType;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;

/**
 * A column whose values lie one after another in one array, as Parquet and the engines have their bytes.
 *
 * <pre>
 * string                        UTF-8
 * binary                        itself
 * uuid                          16 bytes, the most significant first
 * decimal of over 18 digits     its unscaled value in two's complement, likewise
 * </pre>
 */
public final class BytesColumn extends BatchColumn {
    /** A longer string is made as an object, whose length counts against the {@link RowLength}. */
    static final int MAX_SHORTCUT = 4096;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
    private static final int FIXED_LENGTH = 16;
    private static final int USUAL_LENGTH = 8;
    private static final byte[] NONE = new byte[0];

    /** Where each row begins, and then where the last one ends. */
    private final int[] offsets;

    private byte[] data = NONE;

    BytesColumn(ColumnType type, int capacity) {
        super(type, capacity);
        this.offsets = new int[capacity + 1];
    }

    /** It must not be changed. */
    public byte[] data() {
        return data;
    }

    public int offset(int row) {
        return offsets[row];
    }

    /** It is 0 for a null. */
    public int length(int row) {
        return offsets[row + 1] - offsets[row];
    }

    /** Some of a row's bytes, the first as the most significant, with zeros beyond its end. */
    public long eightBytes(int row, int from) {
        int start = offsets[row] + from;
        int count = Math.min(Long.BYTES, length(row) - from);
        if (count <= 0) {
            return 0;
        }
        long stored = start <= data.length - Long.BYTES
                ? (long) LONGS.get(data, start)
                : (long) LONGS.get(Arrays.copyOfRange(data, start, start + Long.BYTES), 0);
        return Long.reverseBytes(stored) & (-1L << (Long.SIZE - Byte.SIZE * count));
    }

    public byte[] copyOf(int row) {
        return Arrays.copyOfRange(data, offsets[row], offsets[row + 1]);
    }

    public void setBytes(int row, byte[] bytes, int offset, int length) {
        int start = reserve(row, length);
        System.arraycopy(bytes, offset, data, start, length);
    }

    /** Says that about so many bytes will be set from a row on, which spares growing step by step. */
    public void expect(int row, long bytes) {
        if (offsets[row] + bytes > data.length) {
            data = Arrays.copyOf(data, Math.toIntExact(Math.max(offsets[row] + bytes, data.length * 3L / 2)));
        }
    }

    /** Sets a UUID or a long decimal. */
    public void setHalves(int row, long high, long low) {
        int start = reserve(row, FIXED_LENGTH);
        LONGS.set(data, start, Long.reverseBytes(high));
        LONGS.set(data, start + Long.BYTES, Long.reverseBytes(low));
    }

    /** Sets a string without making one, if it is short and all ASCII. Otherwise the row is still to be set. */
    public boolean trySetAscii(int row, byte[] text, int offset, int length) {
        boolean fits = length <= MAX_SHORTCUT && isAscii(text, offset, length);
        if (fits) {
            setBytes(row, text, offset, length);
        }
        return fits;
    }

    static boolean isAscii(byte[] text, int offset, int length) {
        long all = 0;
        int at = offset;
        for (; at <= offset + length - Long.BYTES; at += Long.BYTES) {
            all |= (long) LONGS.get(text, at);
        }
        for (; at < offset + length; at++) {
            all |= text[at];
        }
        return (all & 0x8080808080808080L) == 0;
    }

    /** Sets a string without making one, if it is all ASCII. Otherwise the row is still to be set. */
    boolean trySetAscii(int row, char[] text, int offset, int length) {
        int start = reserve(row, length);
        int all = 0;
        for (int i = 0; i < length; i++) {
            all |= text[offset + i];
            data[start + i] = (byte) text[offset + i];
        }
        return all < 0x80;
    }

    /** Sets a string if it is all ASCII. Otherwise the row is still to be set. */
    boolean trySetAscii(int row, String text) {
        int start = reserve(row, text.length());
        int all = 0;
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            all |= c;
            data[start + i] = (byte) c;
        }
        return all < 0x80;
    }

    @Override
    public void setNull(int row) {
        offsets[row + 1] = offsets[row];
        nulls[row] = true;
    }

    @Override
    Object valueAt(int row) {
        return switch (type.kind()) {
            case STRING -> new String(data, offsets[row], length(row), UTF_8);
            case BINARY -> ByteBuffer.wrap(copyOf(row)).asReadOnlyBuffer();
            case UUID -> {
                ByteBuffer halves = ByteBuffer.wrap(data, offsets[row], FIXED_LENGTH);
                yield new UUID(halves.getLong(), halves.getLong());
            }
            case DECIMAL -> new BigDecimal(new BigInteger(data, offsets[row], FIXED_LENGTH), type.scale());
            case BOOLEAN, INT, LONG, FLOAT, DOUBLE, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, NESTED -> throw notBytes();
        };
    }

    @Override
    void setValue(int row, Object value) {
        ByteBuffer bytes = switch (type.kind()) {
            case STRING -> ByteBuffer.wrap(((String) value).getBytes(UTF_8));
            case BINARY -> (ByteBuffer) value;
            case UUID -> halves(((UUID) value).getMostSignificantBits(), ((UUID) value).getLeastSignificantBits());
            case DECIMAL -> {
                BigInteger unscaled =
                        ((BigDecimal) value).setScale(type.scale()).unscaledValue();
                yield halves(unscaled.shiftRight(Long.SIZE).longValueExact(), unscaled.longValue());
            }
            case BOOLEAN, INT, LONG, FLOAT, DOUBLE, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, NESTED -> throw notBytes();
        };
        int start = reserve(row, bytes.remaining());
        bytes.get(bytes.position(), data, start, bytes.remaining());
    }

    @Override
    void copy(int row, BatchColumn from, int theirs) {
        BytesColumn other = (BytesColumn) from;
        setBytes(row, other.data, other.offset(theirs), other.length(theirs));
        nulls[row] = other.nulls[theirs];
    }

    @Override
    void gather(BatchColumn[] byBatch, int[] references) {
        int[] starts = new int[references.length];
        for (int row = 0; row < references.length; row++) {
            BytesColumn from = (BytesColumn) Gathering.columnOf(byBatch, references[row]);
            starts[row] = from.offset(Gathering.rowOf(references[row]));
            offsets[row + 1] = Math.addExact(offsets[row], from.length(Gathering.rowOf(references[row])));
        }
        data = new byte[offsets[references.length]];
        for (int row = 0; row < references.length; row++) {
            System.arraycopy(
                    ((BytesColumn) Gathering.columnOf(byBatch, references[row])).data,
                    starts[row],
                    data,
                    offsets[row],
                    length(row));
        }
    }

    @Override
    long lengthOf(int from, int to) {
        return (long) offsets[to] - offsets[from];
    }

    @Override
    long heapBytes() {
        return (Integer.BYTES + 1L) * offsets.length + data.length;
    }

    @Override
    void writeValues(ByteBuffer out, int rows) {
        next(out, Integer.BYTES * rows).asIntBuffer().put(offsets, 1, rows);
        out.put(data, 0, offsets[rows]);
    }

    @Override
    void readValues(ByteBuffer in, int rows) {
        next(in, Integer.BYTES * rows).asIntBuffer().get(offsets, 1, rows);
        data = new byte[offsets[rows]];
        in.get(data);
    }

    /** Gives a row its length, and returns where it begins. It may replace {@link #data}. */
    private int reserve(int row, int length) {
        int end = Math.addExact(offsets[row], length);
        if (end > data.length) {
            data = Arrays.copyOf(data, Math.max(end, Math.max(2 * data.length, USUAL_LENGTH * nulls.length)));
        }
        offsets[row + 1] = end;
        nulls[row] = false;
        return offsets[row];
    }

    private static ByteBuffer halves(long high, long low) {
        return ByteBuffer.allocate(FIXED_LENGTH).putLong(high).putLong(low).flip();
    }

    private AssertionError notBytes() {
        return new AssertionError("expected a type of bytes; found " + type);
    }
}
