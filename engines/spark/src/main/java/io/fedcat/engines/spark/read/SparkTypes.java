package io.fedcat.engines.spark.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BytesColumn;
import io.fedcat.data.row.NumberColumn;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.connector.expressions.Literal;
import org.apache.spark.sql.execution.vectorized.WritableColumnVector;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;

/** Column types and values as Spark has them. It has no UUIDs, and its times are not yet switched on, so both are strings. */
public final class SparkTypes {
    /** Of one width, so that equal times are equal strings. */
    private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("HH:mm:ss.SSSSSS", Locale.ROOT);

    private SparkTypes() {}

    public static StructType of(List<Column> columns) {
        return DataTypes.createStructType(columns.stream()
                .map(column -> DataTypes.createStructField(column.name(), of(column.type()), true))
                .toList());
    }

    public static DataType of(ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN -> DataTypes.BooleanType;
            case INT -> DataTypes.IntegerType;
            case LONG -> DataTypes.LongType;
            case FLOAT -> DataTypes.FloatType;
            case DOUBLE -> DataTypes.DoubleType;
            case DECIMAL -> DataTypes.createDecimalType(type.precision(), type.scale());
            case DATE -> DataTypes.DateType;
            case TIMESTAMP -> DataTypes.TimestampNTZType;
            case TIMESTAMPTZ -> DataTypes.TimestampType;
            case STRING, TIME, UUID -> DataTypes.StringType;
            case BINARY -> DataTypes.BinaryType;
            case NESTED -> NestedVectors.typeOf(type);
        };
    }

    /** A query's constant as a value of a column, if Spark compares the two as the column's own values are compared. */
    public static Optional<Object> valueOf(Literal<?> constant, ColumnType type) {
        Object value = constant.value();
        if (value == null || !constant.dataType().equals(of(type))) {
            return Optional.empty();
        }
        return Optional.ofNullable(
                switch (type.kind()) {
                    case INT, LONG -> value;
                    case DECIMAL -> ((Decimal) value).toJavaBigDecimal();
                    case DATE -> LocalDate.ofEpochDay((Integer) value);
                    case TIMESTAMP -> DateTimeUtils.microsToLocalDateTime((Long) value);
                    case TIMESTAMPTZ -> DateTimeUtils.microsToInstant((Long) value);
                    case STRING -> ((UTF8String) value).isValid() ? value.toString() : null;
                    case BOOLEAN, FLOAT, DOUBLE, TIME, UUID, BINARY, NESTED -> null;
                });
    }

    /** Writes a value that is not null. */
    interface Writer {
        void write(BatchColumn from, int row, WritableColumnVector to, int at);
    }

    static Writer writerOf(ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN -> (from, row, to, at) -> to.putBoolean(at, ((NumberColumn) from).bits(row) != 0);
            case INT, DATE -> (from, row, to, at) -> to.putInt(at, (int) ((NumberColumn) from).bits(row));
            case LONG, TIMESTAMP, TIMESTAMPTZ -> (from, row, to, at) -> to.putLong(at, ((NumberColumn) from).bits(row));
            case FLOAT -> (from, row, to, at) -> to.putFloat(at, ((NumberColumn) from).getFloat(row));
            case DOUBLE -> (from, row, to, at) -> to.putDouble(at, ((NumberColumn) from).getDouble(row));
            case DECIMAL ->
                (from, row, to, at) -> to.putDecimal(at, Decimal.apply((BigDecimal) from.get(row)), type.precision());
            case NESTED -> NestedVectors.writerOf(type);
            case TIME, UUID -> (from, row, to, at) -> to.putByteArray(at, textOf(requireNonNull(from.get(row))));
            case STRING, BINARY ->
                (from, row, to, at) -> {
                    BytesColumn bytes = (BytesColumn) from;
                    to.putByteArray(at, bytes.data(), bytes.offset(row), bytes.length(row));
                };
        };
    }

    static byte[] textOf(Object timeOrUuid) {
        return (timeOrUuid instanceof LocalTime time ? TIME.format(time) : timeOrUuid.toString()).getBytes(UTF_8);
    }
}
