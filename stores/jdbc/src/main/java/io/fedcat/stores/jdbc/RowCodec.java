package io.fedcat.stores.jdbc;

import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.RowLength;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.error.CatalogException;
import io.fedcat.stores.jdbc.sql.Dialect;
import io.fedcat.stores.jdbc.sql.Kind;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts versions of rows to and from the SQL table {@code versions}, and checks each one that it reads.
 *
 * <p>Each value that is not null has a checksum of its own, so that a query can check just the columns that it reads and a
 * column can be dropped without rewriting rows. {@code fedcat_value_checksums} lists them by field number, and {@code
 * fedcat_checksum} covers that list, the position, the revision and the origin. A deleted row is a version with no origin.
 *
 * <p>From format level 12 on, the list may be followed by <b>packed</b> values, each after its field's number and name. They are those
 * of a row that is too wide for its SQL columns, and of the fields that have none. The database can move one long value out of a row.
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

    static final List<Kind> HEAD_KINDS =
            List.of(Kind.WHOLE, Kind.WHOLE, Kind.TEXT, Kind.SHORT_WHOLE, Kind.WHOLE, Kind.BINARY, Kind.WHOLE);

    /** As many bits as fit in four bytes of a variable-length number. */
    static final long VALUE_CHECKSUM_MASK = (1 << 28) - 1;

    private static final long NULL_CHECKSUM = -1;

    private final Dialect dialect;
    private final Projection columns;
    private final List<String> expressions;
    private final int[] numbers;

    /** The columns whose values follow the head. */
    private final int[] selected;

    /** By a field's number, the first column that reads it, or -1. */
    private final int[] firstColumn;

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
        List<String> all = columns.fields().stream().map(fields::expression).toList();
        this.selected = IntStream.range(0, numbers.length)
                .filter(i -> numbers[i] > 0 && fields.hasColumn(columns.fields().get(i)))
                .toArray();
        this.expressions = Stream.concat(HEAD.stream(), Arrays.stream(selected).mapToObj(all::get))
                .toList();
        this.firstColumn = new int[fields.lastNumber() + 1];
        Arrays.fill(firstColumn, -1);
        for (int i = numbers.length - 1; i >= 0; i--) {
            firstColumn[numbers[i]] = i;
        }
    }

    /** The SQL for each value that {@link #decode} reads. */
    List<String> expressions() {
        return expressions;
    }

    Version decode(ResultSet row) throws SQLException {
        @Nullable Object[] stored = valuesOf(row, expressions.size(), dialect);
        long position = stored[0] instanceof Number number ? number.longValue() : 0;
        if (!hasSoundHead(stored, checksum)) {
            return new Version(position, null, "does not match its checksum");
        }
        if (!(stored[2] instanceof String source
                && stored[3] instanceof Number lane
                && stored[4] instanceof Number originPosition
                && stored[5] instanceof byte[] valueChecksums)) {
            return new Version(position, null, null);
        }
        @Nullable Object[] values = new Object[numbers.length];
        for (int i = 0; i < selected.length; i++) {
            values[selected[i]] = stored[HEAD.size() + i];
        }
        ByteReader in = new ByteReader(valueChecksums);
        long[] expected = expectedChecksums(in);
        if (in.remaining() > 0) {
            unpack(in, values);
        }
        for (int i = 0; i < values.length; i++) {
            if (checksumOf(values[i]) != expected[firstColumn[numbers[i]]]) {
                String column = columns.columns().get(i).name();
                return new Version(position, null, "has a value of '" + column + "' that does not match its checksum");
            }
        }
        Origin origin = new Origin(source, lane.intValue(), originPosition.longValue());
        return new Version(position, new StoredRow(origin, position, Arrays.asList(values)), null);
    }

    /** The packed values of a version whose head is sound, by their fields' names. */
    static Map<String, Object> packedIn(byte[] valueChecksums) {
        ByteReader in = new ByteReader(valueChecksums);
        for (long left = 2 * in.number(); left > 0; left--) {
            in.number();
        }
        Map<String, Object> values = new LinkedHashMap<>();
        while (in.remaining() > 0) {
            in.number();
            values.put(in.text(), Cell.unpack(in));
        }
        return values;
    }

    static @Nullable Object[] valuesOf(ResultSet row, int count, Dialect dialect) throws SQLException {
        @Nullable Object[] stored = new Object[count];
        long length = 0;
        for (int i = 0; i < count; i++) {
            Object value = row.getObject(i + 1);
            // SQLite bounds only each value.
            length += value instanceof String text ? text.length() : value instanceof byte[] binary ? binary.length : 0;
            if (length > RowLength.MAX_FETCHED_BYTES) {
                throw RowLength.tooLongToFetch();
            }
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

    /** For each column that is the first to read its field. */
    private long[] expectedChecksums(ByteReader in) {
        long[] expected = new long[numbers.length];
        Arrays.fill(expected, NULL_CHECKSUM);
        for (long left = in.number(); left > 0; left--) {
            int column = firstColumnOf(in.number());
            long value = in.number();
            if (column >= 0) {
                expected[column] = value;
            }
        }
        return expected;
    }

    private void unpack(ByteReader in, @Nullable Object[] values) {
        while (in.remaining() > 0) {
            int column = firstColumnOf(in.number());
            in.skipText();
            Object value = Cell.unpack(in);
            if (column >= 0 && values[column] == null) {
                values[column] = value;
            }
        }
        Arrays.setAll(values, i -> values[i] == null ? values[firstColumn[numbers[i]]] : values[i]);
    }

    private int firstColumnOf(long number) {
        return number < firstColumn.length ? firstColumn[(int) number] : -1;
    }

    private long checksumOf(@Nullable Object value) {
        return value == null ? NULL_CHECKSUM : checksum.add(value).finish() & VALUE_CHECKSUM_MASK;
    }
}
