package io.fedcat.engines.jdbc;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link ResultSetMetaData}. The server sends dates and times as ISO text, since Arrow's driver would shift or cut them. */
final class Columns {
    private static final Facade<ResultSetMetaData> FACADE = new Facade<>(ResultSetMetaData.class, Columns.class);

    record TimeType(int code, Function<String, Object> parser) {}

    private static final TimeType TIMESTAMP = new TimeType(Types.TIMESTAMP, LocalDateTime::parse);
    private static final TimeType TIMESTAMPTZ = new TimeType(
            Types.TIMESTAMP_WITH_TIMEZONE, text -> Instant.parse(text).atOffset(ZoneOffset.UTC));

    final ResultSetMetaData facade;
    private final ResultSetMetaData arrow;

    Columns(ResultSetMetaData arrow) {
        this.arrow = arrow;
        this.facade = FACADE.over(this, Facade.passingTo(arrow));
    }

    /** DuckDB's name for a column's type. Arrow's driver drops that, so the server also sends it as the name of the column's table. */
    static String typeOf(ResultSetMetaData arrow, int column) throws SQLException {
        return requireNonNullElse(arrow.getTableName(column), "");
    }

    @Nullable
    TimeType timeTypeOf(int column) throws SQLException {
        return timeTypeNamed(getColumnTypeName(column));
    }

    static @Nullable TimeType timeTypeNamed(String type) {
        return switch (type) {
            case "DATE" -> new TimeType(Types.DATE, LocalDate::parse);
            case "TIME" -> new TimeType(Types.TIME, LocalTime::parse);
            case "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS" -> TIMESTAMP;
            case "TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ" -> TIMESTAMPTZ;
            default -> null;
        };
    }

    public String getColumnTypeName(int column) throws SQLException {
        return typeOf(arrow, column);
    }

    public String getTableName(int column) {
        return "";
    }

    public int getColumnType(int column) throws SQLException {
        TimeType time = timeTypeOf(column);
        return time == null ? arrow.getColumnType(column) : time.code();
    }

    public int isNullable(int column) {
        return ResultSetMetaData.columnNullable;
    }

    public String getColumnClassName(int column) throws SQLException {
        return classOf(getColumnType(column)).getName();
    }

    static Class<?> classOf(int type) {
        return switch (type) {
            case Types.BOOLEAN -> Boolean.class;
            case Types.TINYINT -> Byte.class;
            case Types.SMALLINT -> Short.class;
            case Types.INTEGER -> Integer.class;
            case Types.BIGINT -> Long.class;
            case Types.FLOAT, Types.REAL -> Float.class;
            case Types.DOUBLE -> Double.class;
            case Types.DECIMAL -> BigDecimal.class;
            case Types.VARCHAR -> String.class;
            case Types.VARBINARY -> byte[].class;
            case Types.DATE -> LocalDate.class;
            case Types.TIME -> LocalTime.class;
            case Types.TIMESTAMP -> LocalDateTime.class;
            case Types.TIMESTAMP_WITH_TIMEZONE -> OffsetDateTime.class;
            case Types.ARRAY -> List.class;
            default -> Map.class;
        };
    }
}
