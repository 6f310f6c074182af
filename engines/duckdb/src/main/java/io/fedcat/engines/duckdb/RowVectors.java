package io.fedcat.engines.duckdb;

import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.Values;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.UUID;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/**
 * How the values of rows that we read cross into DuckDB. The driver cannot write times, UUIDs or bytes, so these cross as
 * {@link Values#text text}, and the view turns them back.
 */
final class RowVectors {
    private RowVectors() {}

    static DuckDBLogicalType typeOf(ScalarType type) throws SQLException {
        return switch (type.kind()) {
            case BOOLEAN -> DuckDBLogicalType.of(DuckDBColumnType.BOOLEAN);
            case INT -> DuckDBLogicalType.of(DuckDBColumnType.INTEGER);
            case LONG -> DuckDBLogicalType.of(DuckDBColumnType.BIGINT);
            case FLOAT -> DuckDBLogicalType.of(DuckDBColumnType.FLOAT);
            case DOUBLE -> DuckDBLogicalType.of(DuckDBColumnType.DOUBLE);
            case DECIMAL -> DuckDBLogicalType.decimal(type.precision(), type.scale());
            case DATE -> DuckDBLogicalType.of(DuckDBColumnType.DATE);
            case TIMESTAMP -> DuckDBLogicalType.of(DuckDBColumnType.TIMESTAMP);
            case TIMESTAMPTZ -> DuckDBLogicalType.of(DuckDBColumnType.TIMESTAMP_WITH_TIME_ZONE);
            case STRING, TIME, UUID, BINARY -> DuckDBLogicalType.of(DuckDBColumnType.VARCHAR);
        };
    }

    /** SQL that a cast turns into the column's value. */
    static String expression(Column column) {
        String name = Sql.name(column.name());
        return column.type().kind() == ColumnType.Kind.BINARY ? "from_base64(" + name + ")" : name;
    }

    /** Writes one column of some rows. */
    static void write(DuckDBWritableVector vector, ScalarType type, List<Row> rows, int column) {
        if (vector.getType() == DuckDBColumnType.VARCHAR) {
            // Each call with a string is a call into native code.
            vector.setStrings(
                    0, rows.stream().map(row -> textOf(row.get(column))).toArray(String[]::new));
            return;
        }
        for (int row = 0; row < rows.size(); row++) {
            Object value = rows.get(row).get(column);
            if (value == null) {
                vector.setNull(row);
                continue;
            }
            switch (type.kind()) {
                case BOOLEAN -> vector.setBoolean(row, (Boolean) value);
                case INT -> vector.setInt(row, (Integer) value);
                case LONG -> vector.setLong(row, (Long) value);
                case FLOAT -> vector.setFloat(row, (Float) value);
                case DOUBLE -> vector.setDouble(row, (Double) value);
                case DECIMAL -> vector.setBigDecimal(row, (BigDecimal) value);
                case DATE -> vector.setDate(row, (LocalDate) value);
                case TIMESTAMP -> vector.setTimestamp(row, (LocalDateTime) value);
                case TIMESTAMPTZ -> vector.setOffsetDateTime(row, ((Instant) value).atOffset(ZoneOffset.UTC));
                case TIME, STRING, UUID, BINARY ->
                    throw new IllegalArgumentException("expected %s to cross as text".formatted(type));
            }
        }
    }

    private static @Nullable String textOf(@Nullable Object value) {
        return value == null ? null : Values.text(value);
    }
}
