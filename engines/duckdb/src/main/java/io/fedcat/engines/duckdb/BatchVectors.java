package io.fedcat.engines.duckdb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BytesColumn;
import io.fedcat.data.row.DuckDbText;
import io.fedcat.data.row.NumberColumn;
import io.fedcat.data.row.Values;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.UUID;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBWritableVector;

/**
 * How the columns of the batches that we read cross into DuckDB. The driver cannot write times, UUIDs or bytes, so these cross as
 * {@link Values#text text}, and the view turns them back. It takes timestamps only as objects, which is slow, so they cross as microseconds.
 */
final class BatchVectors {
    /** Writes the first rows of a column into a vector, from one of its rows on. */
    interface Writer {
        void write(BatchColumn from, int rows, DuckDBWritableVector to, long at);
    }

    private interface ValueWriter {
        void write(BatchColumn from, int row, DuckDBWritableVector to, long at);
    }

    private interface Text {
        byte[] utf8(BatchColumn from, int row);
    }

    private BatchVectors() {}

    static DuckDBLogicalType typeOf(ColumnType type) throws SQLException {
        return switch (type.kind()) {
            case BOOLEAN -> DuckDBLogicalType.of(DuckDBColumnType.BOOLEAN);
            case INT -> DuckDBLogicalType.of(DuckDBColumnType.INTEGER);
            case LONG, TIMESTAMP, TIMESTAMPTZ -> DuckDBLogicalType.of(DuckDBColumnType.BIGINT);
            case FLOAT -> DuckDBLogicalType.of(DuckDBColumnType.FLOAT);
            case DOUBLE -> DuckDBLogicalType.of(DuckDBColumnType.DOUBLE);
            case DECIMAL -> DuckDBLogicalType.decimal(type.precision(), type.scale());
            case DATE -> DuckDBLogicalType.of(DuckDBColumnType.DATE);

            case STRING, TIME, UUID, BINARY, NESTED -> DuckDBLogicalType.of(DuckDBColumnType.VARCHAR);
        };
    }

    /** SQL that a cast turns into the column's value. */
    static String expression(Column column) {
        String name = Sql.name(column.name());
        return switch (column.type().kind()) {
            case BINARY -> "from_base64(" + name + ")";
            case TIMESTAMP, TIMESTAMPTZ -> DuckDbText.fromMicros(name, column.type());
            case NESTED -> DuckDbText.fromText(name, column.type());
            default -> name;
        };
    }

    static Writer writerOf(ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN -> each((from, row, to, at) -> to.setBoolean(at, ((NumberColumn) from).bits(row) != 0));
            case INT -> each((from, row, to, at) -> to.setInt(at, (int) ((NumberColumn) from).bits(row)));
            case LONG, TIMESTAMP, TIMESTAMPTZ ->
                each((from, row, to, at) -> to.setLong(at, ((NumberColumn) from).bits(row)));
            case FLOAT -> each((from, row, to, at) -> to.setFloat(at, ((NumberColumn) from).getFloat(row)));
            case DOUBLE -> each((from, row, to, at) -> to.setDouble(at, ((NumberColumn) from).getDouble(row)));
            // The driver takes these only as objects.
            case DECIMAL -> each((from, row, to, at) -> to.setBigDecimal(at, (BigDecimal) from.get(row)));
            case DATE -> each((from, row, to, at) -> to.setDate(at, (LocalDate) from.get(row)));
            case STRING -> texts((from, row) -> ((BytesColumn) from).copyOf(row));
            case NESTED ->
                texts((from, row) ->
                        DuckDbText.text(requireNonNull(from.get(row)), type).getBytes(UTF_8));
            case TIME, UUID, BINARY ->
                texts((from, row) -> Values.text(requireNonNull(from.get(row))).getBytes(UTF_8));
        };
    }

    private static Writer each(ValueWriter value) {
        return (from, rows, to, at) -> {
            for (int row = 0; row < rows; row++) {
                if (from.isNull(row)) {
                    to.setNull(at + row);
                } else {
                    value.write(from, row, to, at + row);
                }
            }
        };
    }

    /** Each call with a string is a call into native code, so one takes them all. */
    private static Writer texts(Text text) {
        return (from, rows, to, at) -> {
            byte[][] values = new byte[rows][];
            for (int row = 0; row < rows; row++) {
                if (!from.isNull(row)) {
                    values[row] = text.utf8(from, row);
                }
            }
            to.setStringUtf8Batch(at, values);
        };
    }
}
