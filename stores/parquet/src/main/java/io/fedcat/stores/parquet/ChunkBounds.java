package io.fedcat.stores.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.BatchColumn;
import io.fedcat.model.schema.ColumnType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiFunction;
import org.apache.iceberg.util.UnicodeUtil;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * The least and the greatest value of a column chunk, as a footer has them. Only types that {@linkplain IcebergTypes#hasRange have a
 * range} get any, since other engines misread the rest.
 *
 * <ul>
 *   <li>Parquet orders UUIDs as unsigned bytes, but Iceberg's Java reader compares their bounds as signed numbers
 *       (apache/iceberg#14216). Spark would skip row groups that have the wanted UUID, and return too few rows without an error.
 *   <li>Once a float column has been widened to double, Trino 483 takes its old bounds for corrupt, and fails each filter on it.
 *   <li>Iceberg takes -0.0 to differ from 0.0, where SQL takes them to be equal.
 * </ul>
 */
final class ChunkBounds {
    private static final int MAX_CHARACTERS = 64;

    /** More than so many characters have. The rest of a string cannot change a bound that is cut to them. */
    private static final int COMPARED_BYTES = 4 * (MAX_CHARACTERS + 2);

    private final boolean isDecimal;
    private byte @Nullable [] least;
    private byte @Nullable [] most;

    /** For strings, whose bytes are in the order of their code points, or for decimals of one length. */
    ChunkBounds(FileField field) {
        this.isDecimal = field.type().kind() == ColumnType.Kind.DECIMAL;
    }

    void include(byte[] data, int from, int end) {
        int to = from + Math.min(end - from, COMPARED_BYTES);
        if (least == null || compare(data, from, to, least) < 0) {
            least = Arrays.copyOfRange(data, from, to);
        }
        if (most == null || compare(data, from, to, most) > 0) {
            most = Arrays.copyOfRange(data, from, to);
        }
    }

    void addTo(Statistics statistics) {
        if (least == null || most == null) {
            return;
        }
        byte[] lower = isDecimal ? least : cut(least, UnicodeUtil::truncateStringMin);
        byte[] upper = isDecimal ? most : cut(most, UnicodeUtil::truncateStringMax);
        // No short string is above one that begins with many of the last character.
        if (lower != null && upper != null) {
            statistics
                    .setMin_value(lower)
                    .setIs_min_value_exact(Arrays.equals(lower, least))
                    .setMax_value(upper)
                    .setIs_max_value_exact(Arrays.equals(upper, most));
        }
    }

    static void addTo(Statistics statistics, long least, long most, int bytesEach) {
        statistics
                .setMin_value(plain(least, bytesEach))
                .setIs_min_value_exact(true)
                .setMax_value(plain(most, bytesEach))
                .setIs_max_value_exact(true);
    }

    /** A bound as Iceberg holds it. */
    static Object valueOf(byte[] bound, FileField field) {
        ColumnType type = field.type();
        if (type.kind() == ColumnType.Kind.STRING) {
            return new String(bound, UTF_8);
        }
        if (!BatchColumn.holdsNumbers(type)) {
            return new BigDecimal(new BigInteger(bound), type.scale());
        }
        ByteBuffer bytes = ByteBuffer.wrap(bound).order(LITTLE_ENDIAN);
        Number number = bound.length == Integer.BYTES ? (Number) bytes.getInt() : (Number) bytes.getLong();
        return type.kind() == ColumnType.Kind.DECIMAL ? BigDecimal.valueOf(number.longValue(), type.scale()) : number;
    }

    private int compare(byte[] data, int from, int to, byte[] bound) {
        return isDecimal && data[from] != bound[0]
                ? Byte.compare(data[from], bound[0])
                : Arrays.compareUnsigned(data, from, to, bound, 0, bound.length);
    }

    private static byte @Nullable [] cut(byte[] text, BiFunction<String, Integer, @Nullable String> toLength) {
        String bound = toLength.apply(new String(text, UTF_8), MAX_CHARACTERS);
        return bound == null ? null : bound.getBytes(UTF_8);
    }

    private static byte[] plain(long number, int bytesEach) {
        return Arrays.copyOf(
                ByteBuffer.allocate(Long.BYTES)
                        .order(LITTLE_ENDIAN)
                        .putLong(number)
                        .array(),
                bytesEach);
    }
}
