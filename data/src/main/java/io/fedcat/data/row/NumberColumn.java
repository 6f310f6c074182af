package io.fedcat.data.row;

import io.fedcat.model.schema.ColumnType;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.UUID;

/**
 * A column whose values each fit 64 bits, in the units of Parquet and of the engines.
 *
 * <pre>
 * boolean                       0 or 1
 * int, long                     the number
 * float, double                 its raw bits
 * decimal of up to 18 digits    its unscaled value
 * date                          days since 1970
 * time                          microseconds since midnight
 * timestamp, timestamptz        microseconds since 1970
 * </pre>
 */
public final class NumberColumn extends BatchColumn {
    public static final long MICROS_PER_DAY = 86_400_000_000L;

    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final int NANOS_PER_MICRO = 1000;
    public static final long FIRST_MICROS = microsOf(Values.FIRST_INSTANT);
    public static final long LAST_MICROS = microsOf(Values.LAST_INSTANT);

    private final long[] bits;

    NumberColumn(ColumnType type, int capacity) {
        super(type, capacity);
        this.bits = new long[capacity];
    }

    /** A view of numbers of which none is null. */
    NumberColumn(ColumnType type, long[] bits) {
        super(type, bits.length);
        this.bits = bits;
    }

    /** It is 0 for a null. */
    public long bits(int row) {
        return bits[row];
    }

    public float getFloat(int row) {
        return Float.intBitsToFloat((int) bits[row]);
    }

    public double getDouble(int row) {
        return Double.longBitsToDouble(bits[row]);
    }

    /** Copies the first rows, but for nulls, to an array from an index on. Returns the index after the last. */
    public int copyPresent(int rows, long[] into, int from) {
        int next = from;
        for (int row = 0; row < rows; row++) {
            if (!nulls[row]) {
                into[next++] = bits[row];
            }
        }
        return next;
    }

    public void setBits(int row, long value) {
        bits[row] = value;
        nulls[row] = false;
    }

    /** Sets a timestamp, if it lies in the years that a column can have, or a time, if it lies in a day. */
    public boolean trySetMicros(int row, long micros) {
        setBits(row, micros);
        return type.kind() == ColumnType.Kind.TIME
                ? micros >= 0 && micros < MICROS_PER_DAY
                : micros >= FIRST_MICROS && micros <= LAST_MICROS;
    }

    @Override
    public void setNull(int row) {
        bits[row] = 0;
        nulls[row] = true;
    }

    @Override
    Object valueAt(int row) {
        long value = bits[row];
        return switch (type.kind()) {
            case BOOLEAN -> Boolean.valueOf(value != 0);
            case INT -> Integer.valueOf((int) value);
            case LONG -> Long.valueOf(value);
            case FLOAT -> Float.valueOf(getFloat(row));
            case DOUBLE -> Double.valueOf(getDouble(row));
            case DECIMAL -> BigDecimal.valueOf(value, type.scale());
            case DATE -> LocalDate.ofEpochDay(value);
            case TIME -> LocalTime.ofNanoOfDay(value * NANOS_PER_MICRO);
            case TIMESTAMP -> LocalDateTime.ofEpochSecond(secondsOf(value), nanosOf(value), ZoneOffset.UTC);
            case TIMESTAMPTZ -> Instant.ofEpochSecond(secondsOf(value), nanosOf(value));
            case STRING, UUID, BINARY, NESTED -> throw notANumber();
        };
    }

    @Override
    void setValue(int row, Object value) {
        setBits(row, bitsOf(value));
    }

    @Override
    void copy(int row, BatchColumn from, int theirs) {
        bits[row] = ((NumberColumn) from).bits[theirs];
        nulls[row] = from.nulls[theirs];
    }

    @Override
    void gather(BatchColumn[] byBatch, int[] references) {
        for (int row = 0; row < references.length; row++) {
            bits[row] = ((NumberColumn) Gathering.columnOf(byBatch, references[row]))
                    .bits[Gathering.rowOf(references[row])];
        }
    }

    @Override
    long lengthOf(int from, int to) {
        return 0;
    }

    @Override
    long heapBytes() {
        return (Long.BYTES + 1L) * bits.length;
    }

    @Override
    void writeValues(ByteBuffer out, int rows) {
        next(out, Long.BYTES * rows).asLongBuffer().put(bits, 0, rows);
    }

    @Override
    void readValues(ByteBuffer in, int rows) {
        next(in, Long.BYTES * rows).asLongBuffer().get(bits, 0, rows);
    }

    private long bitsOf(Object value) {
        return switch (type.kind()) {
            case BOOLEAN -> (Boolean) value ? 1 : 0;
            case INT -> (Integer) value;
            case LONG -> (Long) value;
            case FLOAT -> Float.floatToRawIntBits((Float) value);
            case DOUBLE -> Double.doubleToRawLongBits((Double) value);
            case DECIMAL -> ((BigDecimal) value).scaleByPowerOfTen(type.scale()).longValueExact();
            case DATE -> ((LocalDate) value).toEpochDay();
            case TIME -> ((LocalTime) value).toNanoOfDay() / NANOS_PER_MICRO;
            case TIMESTAMP -> microsOf(((LocalDateTime) value).toInstant(ZoneOffset.UTC));
            case TIMESTAMPTZ -> microsOf((Instant) value);
            case STRING, UUID, BINARY, NESTED -> throw notANumber();
        };
    }

    private static long microsOf(Instant time) {
        return time.getEpochSecond() * MICROS_PER_SECOND + time.getNano() / NANOS_PER_MICRO;
    }

    private static long secondsOf(long micros) {
        return Math.floorDiv(micros, MICROS_PER_SECOND);
    }

    private static int nanosOf(long micros) {
        return (int) Math.floorMod(micros, MICROS_PER_SECOND) * NANOS_PER_MICRO;
    }

    private AssertionError notANumber() {
        return new AssertionError("expected a type of numbers; found " + type);
    }
}
