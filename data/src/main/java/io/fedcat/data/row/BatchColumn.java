package io.fedcat.data.row;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link Batch}. Whoever fills it sets its rows in order, and may set the last one again, so a record
 * that fails halfway leaves nothing to undo. It does not change once its batch is built.
 */
public abstract sealed class BatchColumn permits NumberColumn, BytesColumn, NestedColumn {
    /** A decimal of up to this many digits fits a long. */
    public static final int MAX_SHORT_DECIMAL = 18;

    private static final long[] POWERS_OF_TEN = LongStream.iterate(1, power -> 10 * power)
            .limit(MAX_SHORT_DECIMAL + 1)
            .toArray();

    final ColumnType type;
    final boolean[] nulls;

    BatchColumn(ColumnType type, int capacity) {
        this.type = type;
        this.nulls = new boolean[capacity];
    }

    static BatchColumn of(ColumnType type, int capacity) {
        if (type instanceof NestedType nested) {
            return new NestedColumn(nested, capacity);
        }
        return holdsNumbers(type) ? new NumberColumn(type, capacity) : new BytesColumn(type, capacity);
    }

    /** Whether a column of this type is a {@link NumberColumn}. */
    public static boolean holdsNumbers(ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN, INT, LONG, FLOAT, DOUBLE, DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> true;
            case DECIMAL -> type.precision() <= MAX_SHORT_DECIMAL;
            case STRING, UUID, BINARY, NESTED -> false;
        };
    }

    public static BatchColumn ofNulls(ColumnType type, int rows) {
        BatchColumn column = of(type, rows);
        for (int row = 0; row < rows; row++) {
            column.setNull(row);
        }
        return column;
    }

    public final ColumnType type() {
        return type;
    }

    public final boolean isNull(int row) {
        return nulls[row];
    }

    /** A row's value in its type's {@link Values class}. It shares no memory with the batch. */
    public final @Nullable Object get(int row) {
        return nulls[row] ? null : valueAt(row);
    }

    /** @param value of the type's {@link Values class} */
    public final void set(int row, @Nullable Object value) {
        if (value == null) {
            setNull(row);
        } else {
            setValue(row, value);
        }
    }

    /** Sets a decimal to {@code digits}, with so many of them after the point, if it surely fits. Otherwise the row is still to be set. */
    public final boolean trySetDecimal(int row, long digits, int scale) {
        int zeros = type.scale() - scale;
        int mostDigits = type.precision() - zeros;
        if (scale < 0
                || zeros < 0
                || zeros > MAX_SHORT_DECIMAL
                || (mostDigits <= MAX_SHORT_DECIMAL
                        && (digits >= POWERS_OF_TEN[mostDigits] || digits <= -POWERS_OF_TEN[mostDigits]))) {
            return false;
        }
        long factor = POWERS_OF_TEN[zeros];
        if (this instanceof NumberColumn numbers) {
            numbers.setBits(row, digits * factor);
        } else {
            ((BytesColumn) this).setHalves(row, Math.multiplyHigh(digits, factor), digits * factor);
        }
        return true;
    }

    public abstract void setNull(int row);

    abstract Object valueAt(int row);

    abstract void setValue(int row, Object value);

    /** Sets a row to one of another column of the same type. */
    abstract void copy(int row, BatchColumn from, int theirs);

    /** Sets all rows to those that a {@link Gathering} names. It need not say which are null. */
    abstract void gather(BatchColumn[] byBatch, int[] references);

    final boolean hasNulls(int rows) {
        boolean any = false;
        for (int row = 0; row < rows; row++) {
            any |= nulls[row];
        }
        return any;
    }

    /** The bytes that some rows take beyond their fixed places. */
    abstract long lengthOf(int from, int to);

    abstract long heapBytes();

    /** Writes the first rows, which take no more than {@link #heapBytes}. */
    final void write(ByteBuffer out, int rows) {
        for (int row = 0; row < rows; row++) {
            out.put((byte) (nulls[row] ? 1 : 0));
        }
        writeValues(out, rows);
    }

    final void read(ByteBuffer in, int rows) {
        for (int row = 0; row < rows; row++) {
            nulls[row] = in.get() != 0;
        }
        readValues(in, rows);
    }

    abstract void writeValues(ByteBuffer out, int rows);

    abstract void readValues(ByteBuffer in, int rows);

    /** A view of a buffer's next bytes, which the buffer itself passes. */
    static ByteBuffer next(ByteBuffer buffer, int bytes) {
        int start = buffer.position();
        return buffer.position(start + bytes).slice(start, bytes).order(buffer.order());
    }

    /** The first rows in a column with more room. This one must not be used again. */
    BatchColumn grown(int rows, int capacity) {
        BatchColumn larger = of(type, capacity);
        for (int row = 0; row < rows; row++) {
            larger.copy(row, this, row);
        }
        return larger;
    }
}
