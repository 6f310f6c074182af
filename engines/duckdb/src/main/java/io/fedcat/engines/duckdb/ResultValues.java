package io.fedcat.engines.duckdb;

import java.nio.ByteBuffer;
import java.sql.Array;
import java.sql.Blob;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.duckdb.DuckDBStruct;
import org.jspecify.annotations.Nullable;

/** Turns the driver's values into the ones that the stores use, so that callers meet no JDBC class. */
final class ResultValues {
    /** The Julian calendar of a {@link Timestamp} lacks the ten days before these, and moves them onto these. */
    private static final LocalDate FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15);

    private static final int SKIPPED_DAYS = 10;

    /** DuckDB keeps 'infinity' as the greatest number of its type and '-infinity' as the negation, and the driver takes them for times. */
    private static final Set<Object> INFINITIES = Stream.of(1, -1)
            .<Object>flatMap(sign -> Stream.concat(
                    Stream.of(LocalDate.ofEpochDay((long) sign * Integer.MAX_VALUE)),
                    Stream.of(ChronoUnit.MILLIS, ChronoUnit.MICROS, ChronoUnit.NANOS)
                            .map(unit -> Instant.EPOCH.plus(sign * Long.MAX_VALUE, unit))
                            .flatMap(time -> Stream.<Object>of(time, LocalDateTime.ofInstant(time, ZoneOffset.UTC)))))
            .collect(Collectors.toUnmodifiableSet());

    private ResultValues() {}

    /** Reads one column of the present row. */
    interface Reader {
        @Nullable
        Object read(ResultSet rows, int column) throws SQLException;
    }

    /** @param type DuckDB's name for the column's */
    static Reader readerOf(String type) {
        DriverDamage damage = new DriverDamage(type);
        // The driver's objects for timestamps have passed through the JVM's time zone, and may have changed on the way.
        // Inside a union or a variant, there is no way to the number behind one.
        return switch (type) {
            case "BOOLEAN", "INTEGER", "BIGINT", "FLOAT", "DOUBLE", "VARCHAR" -> ResultSet::getObject;
            case "TIMESTAMP WITH TIME ZONE" ->
                (rows, column) -> {
                    long micros = rows.getLong(column);
                    return rows.wasNull() ? null : finite(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
                };
            default ->
                type.contains("TIMESTAMP")
                        ? (rows, column) -> damage.requireIntact(read(DriverCell.of(rows, column)))
                        : (rows, column) -> damage.requireIntact(convert(rows.getObject(column)));
        };
    }

    private static @Nullable Object read(DriverCell cell) throws SQLException {
        if (cell.isNull()) {
            return null;
        }
        return switch (cell.type()) {
            case TIMESTAMP, TIMESTAMP_S, TIMESTAMP_MS, TIMESTAMP_NS -> finite(cell.timestamp());
            case TIMESTAMP_WITH_TIME_ZONE -> finite(Instant.EPOCH.plus(cell.micros(), ChronoUnit.MICROS));
            case LIST, ARRAY -> readAll(cell.elements());
            case STRUCT -> entries(cell.namesOfMembers(), readAll(cell.members()));
            case MAP -> entries(readAll(ofEachEntry(cell, 0)), readAll(ofEachEntry(cell, 1)));
            default -> convert(cell.value());
        };
    }

    private static List<DriverCell> ofEachEntry(DriverCell map, int member) {
        return map.elements().stream().map(entry -> entry.members().get(member)).toList();
    }

    private static List<@Nullable Object> readAll(List<DriverCell> cells) throws SQLException {
        List<@Nullable Object> values = new ArrayList<>(cells.size());
        for (DriverCell cell : cells) {
            values.add(read(cell));
        }
        return values;
    }

    private static Map<@Nullable Object, @Nullable Object> entries(List<?> keys, List<@Nullable Object> values)
            throws SQLException {
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        for (int i = 0; i < keys.size(); i++) {
            entries.put(keys.get(i), values.get(i));
        }
        if (entries.size() < keys.size()) {
            throw new SQLException("some keys of a map cannot be told apart; cast the column to varchar");
        }
        return entries;
    }

    private static List<@Nullable Object> convertAll(Object[] items) throws SQLException {
        List<@Nullable Object> values = new ArrayList<>(items.length);
        for (Object item : items) {
            values.add(convert(item));
        }
        return values;
    }

    private static @Nullable Object convert(@Nullable Object value) throws SQLException {
        if (value instanceof OffsetDateTime nested) {
            requireFixedOffset();
            return finite(nested.toInstant());
        }
        if (value instanceof Timestamp nested) {
            requireFixedOffset();
            return finite(requireUnambiguous(nested));
        }
        if (value instanceof LocalDate date) {
            return finite(date);
        }
        if (value instanceof Blob blob) {
            return ByteBuffer.wrap(blob.getBytes(1, (int) blob.length()));
        }
        if (value instanceof Array array) {
            return convertAll((Object[]) array.getArray());
        }
        if (value instanceof DuckDBStruct struct) {
            return convert(struct.getMap());
        }
        if (value instanceof Map<?, ?> map) {
            return entries(
                    convertAll(map.keySet().toArray()), convertAll(map.values().toArray()));
        }
        return value;
    }

    private static Object finite(Object time) throws SQLException {
        if (INFINITIES.contains(time)) {
            throw new SQLException("an infinite date or timestamp cannot be given as one; cast the column to varchar");
        }
        return time;
    }

    /** The driver gives such a timestamp only as local time, where clock changes skip some hours and repeat others. */
    private static void requireFixedOffset() throws SQLException {
        if (!ZoneId.systemDefault().getRules().isFixedOffset()) {
            throw new SQLException("a timestamp inside a union or variant cannot be read exactly in this JVM's time"
                    + " zone; start it with -Duser.timezone=UTC, or cast the column to varchar");
        }
    }

    private static LocalDateTime requireUnambiguous(Timestamp nested) throws SQLException {
        LocalDateTime time = nested.toLocalDateTime();
        long day = ChronoUnit.DAYS.between(FIRST_GREGORIAN_DAY, time.toLocalDate());
        // The driver drops the era, so a year before 1 does not convert back to the same timestamp.
        if ((day >= 0 && day < SKIPPED_DAYS) || !Timestamp.valueOf(time).equals(nested)) {
            throw new SQLException("a timestamp inside a union or variant cannot be read exactly if it is before the"
                    + " year 1 or in October 1582; cast the column to varchar");
        }
        return time;
    }
}
