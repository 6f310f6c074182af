package io.fedcat.data.file;

import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.RowLayout;
import java.util.HexFormat;
import java.util.Map;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file of a file store. Its columns go by field id, which is a mapping's field name read as a number. A field
 * that the file lacks is null, and one may have a narrower type than its column has now.
 *
 * @param path absolute: a plain path on the local disk, or else a URL
 * @param ranges by column id. A column that has none may hold any value.
 * @param digest of what a worker has signed in a cached file, or else empty. Whatever reads such a file takes any other byte for damage.
 */
public record DataFile(String path, long rows, long bytes, Map<Integer, Range> ranges, String digest)
        implements ColumnRanges {
    /** The field ids that keep each row's {@link io.fedcat.data.row.Origin}. Attached files lack them. */
    public static final int ORIGIN_SOURCE = 2_000_000_001;

    public static final int ORIGIN_LANE = 2_000_000_002;
    public static final int ORIGIN_POSITION = 2_000_000_003;

    /** The field ids that say where a cached row is in its log or row store. They are checked and copied along with any column. */
    public static final int CACHED_LANE = 2_000_000_011;

    public static final int CACHED_POSITION = 2_000_000_012;

    /**
     * Every value of a column in the file, but for nulls, lies between these two, inclusive. They are of the column's
     * {@link io.fedcat.data.row.Values class}. Strings are ordered by code point.
     */
    public record Range(Object least, Object most) {
        /** Engines and file writers differ on where NaN and -0.0 go, and on whether bytes have a sign. */
        public static boolean canRuleOut(ColumnType type) {
            return switch (type.kind()) {
                case FLOAT, DOUBLE, UUID, BINARY, NESTED -> false;
                case BOOLEAN, INT, LONG, DECIMAL, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, STRING -> true;
            };
        }

        /** Compares two values of one column. */
        @SuppressWarnings("unchecked") // Both are of the column's class.
        public static int compare(Object left, Object right) {
            return left instanceof String text
                    ? byCodePoint(text, (String) right)
                    : ((Comparable<Object>) left).compareTo(right);
        }

        /** The narrowest range that includes this one and another of the same column. */
        public Range span(Range other) {
            return new Range(
                    compare(least, other.least) <= 0 ? least : other.least,
                    compare(most, other.most) >= 0 ? most : other.most);
        }

        /** String.compareTo goes by UTF-16 units, which puts some characters in another order. */
        private static int byCodePoint(String left, String right) {
            for (int i = 0; i < Math.min(left.length(), right.length()); i++) {
                if (left.codePointAt(i) != right.codePointAt(i)) {
                    return Integer.compare(left.codePointAt(i), right.codePointAt(i));
                }
            }
            return Integer.compare(left.length(), right.length());
        }
    }

    public DataFile {
        ranges = Map.copyOf(ranges);
    }

    public DataFile(String path, long rows, long bytes, Map<Integer, Range> ranges) {
        this(path, rows, bytes, ranges, "");
    }

    /** What to remember a file's contents by. Whoever may write to the cache can put another file at its path. */
    public String key() {
        return digest.isEmpty() ? path : path + "#" + digest;
    }

    /** Whether its rows were arranged so when it was written. */
    public boolean isArranged(RowLayout layout) {
        return path.indexOf(labelOf(layout), path.lastIndexOf('/')) >= 0;
    }

    /** The part of a file's name that says so. */
    public static String labelOf(RowLayout layout) {
        ByteWriter bytes = new ByteWriter();
        layout.write(bytes);
        CRC32C sum = new CRC32C();
        sum.update(bytes.toArray());
        return ".by-" + HexFormat.of().toHexDigits((int) sum.getValue());
    }

    @Override
    public @Nullable Range rangeOf(int columnId) {
        return ranges.get(columnId);
    }
}
