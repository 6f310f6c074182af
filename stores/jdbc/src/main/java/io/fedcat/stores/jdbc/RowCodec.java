package io.fedcat.stores.jdbc;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.CatalogException;
import io.fedcat.stores.jdbc.sql.Dialect;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts versions of rows to and from the SQL table {@code versions}, and checks each one that it reads.
 *
 * <p>Each value that is not null has a checksum of its own, so that a query can check just the columns that it reads and a
 * column can be dropped without rewriting rows. {@code fedcat_value_checksums} lists them by field number, and {@code
 * fedcat_checksum} covers that list, the position, the revision and the origin. A deleted row is a version with no origin.
 */
final class RowCodec {
    static final List<String> HEAD = List.of(
            "fedcat_position",
            "fedcat_since",
            "fedcat_origin_source",
            "fedcat_origin_lane",
            "fedcat_origin_position",
            "fedcat_value_checksums",
            "fedcat_checksum");

    /** As many bits as fit in four bytes of a variable-length number. */
    private static final long VALUE_CHECKSUM_MASK = (1 << 28) - 1;

    private static final long NULL_CHECKSUM = -1;

    private final Dialect dialect;
    private final Projection columns;
    private final List<String> expressions;
    private final int[] numbers;
    private final Map<Long, Integer> firstColumnByNumber = new HashMap<>();
    private final Checksum checksum = new Checksum();

    /**
     * A version as it was read.
     *
     * @param row null if the row is deleted or damaged
     * @param damage what is wrong with the version; null if it is sound
     */
    record Version(
            long position,
            @Nullable StoredRow row,
            @Nullable String damage) {}

    RowCodec(Dialect dialect, Fields fields, Projection columns) {
        this.dialect = dialect;
        this.columns = columns;
        this.numbers = fields.numbers(columns);
        this.expressions = Stream.concat(
                        HEAD.stream(), columns.fields().stream().map(fields::expression))
                .toList();
        for (int i = 0; i < numbers.length; i++) {
            firstColumnByNumber.putIfAbsent((long) numbers[i], i);
        }
    }

    /** The SQL for each value that {@link #decode} reads and {@link #encode} returns. */
    List<String> expressions() {
        return expressions;
    }

    @Nullable
    Object[] encode(StoredRow row, long since) {
        ByteWriter valueChecksums = new ByteWriter();
        valueChecksums.number(
                row.values().stream().filter(value -> value != null).count());
        for (int i = 0; i < numbers.length; i++) {
            if (row.values().get(i) != null) {
                valueChecksums.number(numbers[i]).number(checksumOf(row.values().get(i)));
            }
        }
        Origin origin = row.origin();
        List<@Nullable Object> all = head(
                row.position(), since, origin.source(), origin.lane(), origin.position(), valueChecksums.toArray());
        all.addAll(row.values());
        return all.toArray();
    }

    @Nullable
    Object[] encodeDeleted(long position, long since) {
        return Arrays.copyOf(head(position, since, null, null, null, null).toArray(), expressions.size());
    }

    Version decode(ResultSet row) throws SQLException {
        @Nullable Object[] stored = valuesOf(row, expressions.size(), dialect);
        long position = row.getLong(1);
        if (!hasSoundHead(stored, checksum)) {
            return new Version(position, null, "does not match its checksum");
        }
        if (!(stored[2] instanceof String source && stored[5] instanceof byte[] valueChecksums)) {
            return new Version(position, null, null);
        }
        List<@Nullable Object> values = Arrays.asList(stored).subList(HEAD.size(), stored.length);
        long[] expected = expectedChecksums(valueChecksums);
        for (int i = 0; i < expected.length; i++) {
            if (checksumOf(values.get(i)) != expected[i]) {
                String column = columns.columns().get(i).name();
                return new Version(position, null, "has a value of '" + column + "' that does not match its checksum");
            }
        }
        return new Version(
                position, new StoredRow(new Origin(source, row.getInt(4), row.getLong(5)), position, values), null);
    }

    static @Nullable Object[] valuesOf(ResultSet row, int count, Dialect dialect) throws SQLException {
        @Nullable Object[] stored = new Object[count];
        for (int i = 0; i < count; i++) {
            Object value = row.getObject(i + 1);
            stored[i] = value == null ? null : dialect.decode(value);
        }
        return stored;
    }

    private static boolean hasSoundHead(@Nullable Object[] stored, Checksum checksum) {
        for (int i = 0; i < HEAD.size() - 1; i++) {
            checksum.add(stored[i]);
        }
        long found = checksum.finish();
        return stored[HEAD.size() - 1] instanceof Number expected && expected.longValue() == found;
    }

    /**
     * Checks a row's version with all of its SQL columns, for a copy whose fields the lane may have forgotten since. So it cannot tell
     * which checksum is whose, nor a value that was erased from one whose field was collected.
     */
    static boolean isSound(@Nullable Object[] stored) {
        Checksum checksum = new Checksum();
        if (!hasSoundHead(stored, checksum) || !(stored[5] instanceof byte[] valueChecksums)) {
            return false;
        }
        Set<Long> listed = new HashSet<>();
        ByteReader in = new ByteReader(valueChecksums);
        for (long left = in.number(); left > 0; left--) {
            in.number();
            listed.add(in.number());
        }
        return Arrays.stream(stored, HEAD.size(), stored.length)
                .allMatch(value ->
                        value == null || listed.contains(checksum.add(value).finish() & VALUE_CHECKSUM_MASK));
    }

    /** The numbers of the fields in which a version has a value. Bytes that are damaged name some of them, or none. */
    static List<Long> fieldsIn(byte @Nullable [] valueChecksums) {
        List<Long> fields = new ArrayList<>();
        try {
            ByteReader in = new ByteReader(valueChecksums == null ? new byte[1] : valueChecksums);
            for (long left = in.number(); left > 0; left--) {
                fields.add(in.number());
                in.number();
            }
        } catch (CatalogException damaged) {
            // Whoever reads that version is told.
        }
        return fields;
    }

    private long[] expectedChecksums(byte[] valueChecksums) {
        long[] expected = new long[numbers.length];
        Arrays.fill(expected, NULL_CHECKSUM);
        ByteReader in = new ByteReader(valueChecksums);
        for (long left = in.number(); left > 0; left--) {
            Integer column = firstColumnByNumber.get(in.number());
            long value = in.number();
            if (column != null) {
                expected[column] = value;
            }
        }
        if (firstColumnByNumber.size() < numbers.length) {
            // Several columns read one field.
            Arrays.setAll(expected, i -> expected[firstColumnByNumber.getOrDefault((long) numbers[i], i)]);
        }
        return expected;
    }

    /** The values, followed by their checksum. */
    private List<@Nullable Object> head(@Nullable Object... values) {
        List<@Nullable Object> head = new ArrayList<>(Arrays.asList(values));
        head.forEach(checksum::add);
        head.add(checksum.finish());
        return head;
    }

    private long checksumOf(@Nullable Object value) {
        return value == null ? NULL_CHECKSUM : checksum.add(value).finish() & VALUE_CHECKSUM_MASK;
    }
}
