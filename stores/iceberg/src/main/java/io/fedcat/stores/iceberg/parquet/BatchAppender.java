package io.fedcat.stores.iceberg.parquet;

import io.fedcat.model.schema.ScalarType;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchColumn;
import io.fedcat.stores.row.BytesColumn;
import io.fedcat.stores.row.NumberColumn;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.duckdb.DuckDBAppender;

/** Appends batches to a table of DuckDB's, which has their columns and then their origins. */
final class BatchAppender {
    private static final int BYTES_PER_VALUE = 16;
    private static final int ORIGIN_VALUES = 3;

    /** Appends a value that is not null. */
    private interface Encoder {
        void append(BatchColumn column, int row) throws SQLException;
    }

    private final DuckDBAppender table;
    private final Encoder[] encoders;
    private long rows;
    private long bytes;

    BatchAppender(DuckDBAppender table, List<FileField> columns) {
        this.table = table;
        this.encoders = columns.stream().map(field -> encoderOf(field.type())).toArray(Encoder[]::new);
    }

    long rows() {
        return rows;
    }

    /** About how much memory the rows take in DuckDB. */
    long bytes() {
        return bytes;
    }

    void append(Batch batch) throws SQLException {
        BatchColumn[] columns = batch.columns().toArray(BatchColumn[]::new);
        for (int row = 0; row < batch.size(); row++) {
            table.beginRow();
            for (int i = 0; i < encoders.length; i++) {
                if (columns[i].isNull(row)) {
                    table.appendNull();
                } else {
                    encoders[i].append(columns[i], row);
                }
            }
            table.append(batch.originSource(row))
                    .append(batch.originLane(row))
                    .append(batch.originPosition(row))
                    .endRow();
        }
        rows += batch.size();
        bytes += (long) batch.size() * (encoders.length + ORIGIN_VALUES) * BYTES_PER_VALUE;
    }

    private Encoder encoderOf(ScalarType type) {
        return switch (type.kind()) {
            case BOOLEAN -> (column, row) -> table.append(bits(column, row) != 0);
            case INT -> (column, row) -> table.append((int) bits(column, row));
            case LONG -> (column, row) -> table.append(bits(column, row));
            case FLOAT -> (column, row) -> table.append(((NumberColumn) column).getFloat(row));
            case DOUBLE -> (column, row) -> table.append(((NumberColumn) column).getDouble(row));
            case DECIMAL -> (column, row) -> table.append((BigDecimal) column.get(row));
            case DATE -> (column, row) -> table.appendEpochDays((int) bits(column, row));
            case TIME -> (column, row) -> table.appendDayMicros(bits(column, row));
            case TIMESTAMP, TIMESTAMPTZ -> (column, row) -> table.appendEpochMicros(bits(column, row));
            case UUID -> (column, row) -> table.append((UUID) column.get(row));
            case STRING, BINARY ->
                (column, row) -> {
                    byte[] value = ((BytesColumn) column).copyOf(row);
                    table.append(value);
                    bytes += value.length;
                };
        };
    }

    private static long bits(BatchColumn column, int row) {
        return ((NumberColumn) column).bits(row);
    }
}
