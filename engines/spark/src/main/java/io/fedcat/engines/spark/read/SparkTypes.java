package io.fedcat.engines.spark.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.stores.row.Values;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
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
import org.jspecify.annotations.Nullable;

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

    public static DataType of(ScalarType type) {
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
        };
    }

    /** A query's constant as a value of a column, if Spark compares the two as the column's own values are compared. */
    public static Optional<Object> valueOf(Literal<?> constant, ScalarType type) {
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
                    case BOOLEAN, FLOAT, DOUBLE, TIME, UUID, BINARY -> null;
                });
    }

    static void put(WritableColumnVector vector, int row, ScalarType type, @Nullable Object value) {
        if (value == null) {
            vector.putNull(row);
            return;
        }
        switch (type.kind()) {
            case BOOLEAN -> vector.putBoolean(row, (Boolean) value);
            case INT -> vector.putInt(row, (Integer) value);
            case LONG -> vector.putLong(row, (Long) value);
            case FLOAT -> vector.putFloat(row, (Float) value);
            case DOUBLE -> vector.putDouble(row, (Double) value);
            case DECIMAL -> vector.putDecimal(row, Decimal.apply((BigDecimal) value), type.precision());
            case DATE -> vector.putInt(row, DateTimeUtils.localDateToDays((LocalDate) value));
            case TIMESTAMP -> vector.putLong(row, DateTimeUtils.localDateTimeToMicros((LocalDateTime) value));
            case TIMESTAMPTZ -> vector.putLong(row, DateTimeUtils.instantToMicros((Instant) value));
            case TIME -> vector.putByteArray(row, TIME.format((LocalTime) value).getBytes(UTF_8));
            case STRING, UUID -> vector.putByteArray(row, value.toString().getBytes(UTF_8));
            case BINARY -> vector.putByteArray(row, Values.bytes((ByteBuffer) value));
        }
    }
}
