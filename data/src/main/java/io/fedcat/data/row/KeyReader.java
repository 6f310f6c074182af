package io.fedcat.data.row;

import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.stream.Stream;

/** Finds the {@link Key} and the {@link Order} of rows. One thread at a time may use it. */
public final class KeyReader {
    private final int[] keyPlaces;
    private final int[] orderPlaces;
    private final MessageDigest sha256;
    private final ByteBuffer numbers = ByteBuffer.allocate(2 * Long.BYTES);

    /** @param columns those of the batches, which include the {@link #columnsOf} the schema */
    public KeyReader(Schema schema, List<Column> columns) {
        this.keyPlaces = schema.keyColumns().stream().mapToInt(columns::indexOf).toArray();
        this.orderPlaces =
                schema.orderColumns().stream().mapToInt(columns::indexOf).toArray();
        this.sha256 = sha256();
    }

    public static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    /** The columns that it reads. */
    public static List<Column> columnsOf(Schema schema) {
        return Stream.concat(schema.keyColumns().stream(), schema.orderColumns().stream())
                .toList();
    }

    /** Graves hold the result, so it must never change. Each value is hashed in its widest type, so widening a column changes no key. */
    public Key key(Batch batch, int row) {
        for (int place : keyPlaces) {
            BatchColumn column = batch.column(place);
            boolean isDecimal = column.type().kind() == ColumnType.Kind.DECIMAL;
            if (column instanceof BytesColumn bytes) {
                sha256.update(numbers.putInt(0, bytes.length(row)).array(), 0, isDecimal ? 0 : Integer.BYTES);
                sha256.update(bytes.data(), bytes.offset(row), bytes.length(row));
            } else {
                long bits = ((NumberColumn) column).bits(row);
                sha256.update(numbers.putLong(0, bits < 0 ? -1 : 0)
                        .putLong(Long.BYTES, bits)
                        .array());
            }
        }
        ByteBuffer hash = ByteBuffer.wrap(sha256.digest());
        return new Key(hash.getLong(), hash.getLong());
    }

    public Order order(Batch batch, int row) {
        long[] values = new long[orderPlaces.length];
        for (int i = 0; i < values.length; i++) {
            NumberColumn column = (NumberColumn) batch.column(orderPlaces[i]);
            if (column.isNull(row)) {
                return Order.NONE;
            }
            values[i] = column.bits(row);
        }
        return new Order(values);
    }

    public Version version(Batch batch, int row) {
        return new Version(batch.origin(row), order(batch, row));
    }
}
