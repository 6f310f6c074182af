package io.fedcat.stores.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BytesColumn;
import io.fedcat.data.row.NumberColumn;
import io.fedcat.data.row.Values;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.jdbc.sql.Kind;
import io.fedcat.stores.jdbc.sql.RowSink;
import java.util.Arrays;
import java.util.Objects;

/** One column's value on its way from a batch into the database. It is used again for each row, so most values need no object. */
final class Cell {
    /** The longest value that PostgreSQL cannot move out of its row, with its alignment. */
    private static final int MOST_BYTES_IN_ROW = 27;

    private static final int NUMBER_BYTES_IN_ROW = 15;
    private static final byte[] NONE = new byte[0];

    private final Kind kind;
    private final InstantText instant = new InstantText();
    private boolean isNull;
    private long bits;
    private byte[] data = NONE;
    private int offset;
    private int length;

    Cell(Kind kind) {
        this.kind = kind;
    }

    void load(BatchColumn column, int row) {
        isNull = column.isNull(row);
        length = 0;
        if (isNull) {
            return;
        }
        ColumnType.Kind type = column.type().kind();
        if (kind == Kind.WHOLE || kind == Kind.REAL) {
            NumberColumn numbers = (NumberColumn) column;
            bits = type == ColumnType.Kind.FLOAT ? Double.doubleToLongBits(numbers.getFloat(row)) : numbers.bits(row);
        } else if (type == ColumnType.Kind.STRING || type == ColumnType.Kind.BINARY) {
            BytesColumn bytes = (BytesColumn) column;
            data = bytes.data();
            offset = bytes.offset(row);
            length = bytes.length(row);
        } else if (type == ColumnType.Kind.TIMESTAMPTZ) {
            length = instant.write(((NumberColumn) column).bits(row));
            data = instant.bytes();
            offset = 0;
        } else {
            data = Values.text(Objects.requireNonNull(column.get(row))).getBytes(UTF_8);
            offset = 0;
            length = data.length;
        }
    }

    boolean isNull() {
        return isNull;
    }

    /** Of a text or a binary value. */
    int length() {
        return length;
    }

    /** The most that it can add to the part of a row that must fit one page of the database. */
    int bytesInRow() {
        if (isNull) {
            return 0;
        }
        // Each character of a text may be escaped.
        return kind == Kind.WHOLE || kind == Kind.REAL
                ? NUMBER_BYTES_IN_ROW
                : Math.min(2 * length + 1, MOST_BYTES_IN_ROW);
    }

    Checksum addTo(Checksum checksum) {
        return switch (kind) {
            case WHOLE, SHORT_WHOLE -> checksum.add(bits);
            case REAL -> checksum.addReal(Double.longBitsToDouble(bits));
            case TEXT -> checksum.addText(data, offset, length);
            case BINARY -> checksum.addBinary(data, offset, length);
        };
    }

    void writeTo(RowSink sink) {
        if (isNull) {
            sink.nothing();
            return;
        }
        switch (kind) {
            case WHOLE, SHORT_WHOLE -> sink.whole(bits);
            case REAL -> sink.real(Double.longBitsToDouble(bits));
            case TEXT -> sink.text(data, offset, length);
            case BINARY -> sink.binary(data, offset, length);
        }
    }

    /** Writes a value that is not null for {@link #unpack}. */
    void pack(ByteWriter out) {
        switch (kind) {
            case WHOLE, SHORT_WHOLE -> out.number('i').signed(bits);
            case REAL -> out.number('d').number(bits);
            case TEXT -> out.number('t').bytes(Arrays.copyOfRange(data, offset, offset + length));
            case BINARY -> out.number('b').bytes(Arrays.copyOfRange(data, offset, offset + length));
        }
    }

    /** Gives a value as the database would have. */
    static Object unpack(ByteReader in) {
        return switch ((int) in.number()) {
            case 'i' -> Long.valueOf(in.signed());
            case 'd' -> Double.valueOf(Double.longBitsToDouble(in.number()));
            case 't' -> new String(in.bytes(), UTF_8);
            default -> in.bytes();
        };
    }
}
