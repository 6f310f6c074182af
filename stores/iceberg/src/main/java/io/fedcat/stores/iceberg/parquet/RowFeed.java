package io.fedcat.stores.iceberg.parquet;

import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import io.fedcat.stores.row.Values;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.List;
import org.apache.iceberg.util.DateTimeUtil;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionBuilder;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/** The rows of one file, as a table function that DuckDB pulls from while it writes. */
final class RowFeed implements DuckDBTableFunction<Object, Object, Object> {
    /** Rows beyond this, counted before compression, go to another file. */
    private static final long MOST_BYTES = 512 << 20;

    private static final int BYTES_PER_VALUE = 8;

    private final List<FileField> fields;
    private final RowReader rows;

    private @Nullable Row next;
    private long count;
    private long bytes;
    private @Nullable RuntimeException failure;

    RowFeed(List<FileField> fields, Row first, RowReader rest) {
        this.fields = fields;
        this.next = first;
        this.rows = rest;
    }

    /** Returns the query that reads it. */
    String register(Connection database) throws SQLException {
        try (DuckDBTableFunctionBuilder function = DuckDBFunctions.tableFunction()) {
            function.withName("feed").withFunction(this).register(database);
        }
        // The driver would list every function ever registered, for the life of the process.
        DuckDBDriver.clearFunctionsRegistry();
        return "SELECT %s FROM feed()"
                .formatted(Sql.each(fields, field -> fromPassed(field) + " AS " + Sql.name(field)));
    }

    long count() {
        return count;
    }

    /** The first row that did not fit in this file. */
    @Nullable
    Row next() {
        return next;
    }

    /** DuckDB keeps only the text of what the reader threw, and callers need its type. */
    void rethrowFailure() {
        if (failure != null) {
            throw failure;
        }
    }

    @Override
    public Object bind(DuckDBTableFunctionBindInfo result) throws SQLException {
        for (FileField field : fields) {
            try (DuckDBLogicalType type = passedAs(field)) {
                result.addResultColumn(field.name(), type);
            }
        }
        return "";
    }

    @Override
    public Object init(DuckDBTableFunctionInitInfo scan) {
        return "";
    }

    @Override
    public long apply(DuckDBTableFunctionCallInfo call, DuckDBDataChunkWriter chunk) {
        DuckDBWritableVector[] vectors = new DuckDBWritableVector[fields.size()];
        Arrays.setAll(vectors, chunk::vector);
        int filled = 0;
        try {
            for (; next != null && filled < chunk.capacity() && bytes < MOST_BYTES; next = rows.next()) {
                put(vectors, filled++, next);
            }
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        }
        count += filled;
        return filled;
    }

    private void put(DuckDBWritableVector[] vectors, int index, Row row) {
        int columns = row.values().size();
        for (int i = 0; i < columns; i++) {
            put(vectors[i], index, fields.get(i), row.get(i));
        }
        vectors[columns].setString(index, row.origin().source());
        vectors[columns + 1].setInt(index, row.origin().lane());
        vectors[columns + 2].setLong(index, row.origin().position());
        bytes += (long) vectors.length * BYTES_PER_VALUE;
    }

    private void put(DuckDBWritableVector vector, int index, FileField field, @Nullable Object value) {
        if (value == null) {
            vector.setNull(index);
            return;
        }
        switch (field.type().kind()) {
            case BOOLEAN -> vector.setBoolean(index, (Boolean) value);
            case INT -> vector.setInt(index, (Integer) value);
            case LONG -> vector.setLong(index, (Long) value);
            case FLOAT -> vector.setFloat(index, (Float) value);
            case DOUBLE -> vector.setDouble(index, (Double) value);
            case DECIMAL -> vector.setBigDecimal(index, (BigDecimal) value);
            case DATE -> vector.setInt(index, DateTimeUtil.daysFromDate((LocalDate) value));
            case TIME -> vector.setLong(index, DateTimeUtil.microsFromTime((LocalTime) value));
            case TIMESTAMP -> vector.setLong(index, DateTimeUtil.microsFromTimestamp((LocalDateTime) value));
            case TIMESTAMPTZ -> vector.setLong(index, DateTimeUtil.microsFromInstant((Instant) value));
            case STRING, UUID, BINARY -> {
                String text = Values.text(value);
                vector.setString(index, text);
                bytes += text.length();
            }
        }
    }

    /** The driver's vectors take only some types, so the others pass as numbers or text. */
    private static DuckDBLogicalType passedAs(FileField field) throws SQLException {
        return switch (field.type().kind()) {
            case BOOLEAN -> DuckDBLogicalType.of(DuckDBColumnType.BOOLEAN);
            case INT, DATE -> DuckDBLogicalType.of(DuckDBColumnType.INTEGER);
            case LONG, TIME, TIMESTAMP, TIMESTAMPTZ -> DuckDBLogicalType.of(DuckDBColumnType.BIGINT);
            case FLOAT -> DuckDBLogicalType.of(DuckDBColumnType.FLOAT);
            case DOUBLE -> DuckDBLogicalType.of(DuckDBColumnType.DOUBLE);
            case DECIMAL ->
                DuckDBLogicalType.decimal(field.type().precision(), field.type().scale());
            case STRING, UUID, BINARY -> DuckDBLogicalType.of(DuckDBColumnType.VARCHAR);
        };
    }

    private static String fromPassed(FileField field) {
        String passed = Sql.name(field);
        return switch (field.type().kind()) {
            case DATE -> "DATE '1970-01-01' + " + passed;
            case TIME -> "TIME '00:00' + to_microseconds(" + passed + ")";
            case TIMESTAMP -> "make_timestamp(" + passed + ")";
            case TIMESTAMPTZ -> "make_timestamptz(" + passed + ")";
            case UUID -> "CAST(" + passed + " AS UUID)";
            case BINARY -> "from_base64(" + passed + ")";
            default -> passed;
        };
    }
}
