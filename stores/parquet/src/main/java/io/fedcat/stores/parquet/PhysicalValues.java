package io.fedcat.stores.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.stores.ParquetFiles;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.UUID;
import org.apache.iceberg.util.UUIDUtil;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.MilliSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Gives the stored numbers and bytes of one Parquet field the meaning that its annotation says, and rounds nothing. */
final class PhysicalValues {
    static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

    private final SchemaElement leaf;
    private final @Nullable LogicalType logical;

    PhysicalValues(SchemaElement leaf) {
        this.leaf = leaf;
        this.logical = leaf.isSetLogicalType() || !leaf.isSetConverted_type() ? leaf.getLogicalType() : modern(leaf);
    }

    /** Null if the field has none. */
    @Nullable
    LogicalType annotation() {
        return logical;
    }

    /** The type of a field that fedcat wrote. */
    ScalarType type() {
        if (logical != null && logical.isSetDECIMAL()) {
            return ColumnType.decimal(logical.getDECIMAL().precision, logical.getDECIMAL().scale);
        }
        return ColumnType.of(logical == null || logical.isSetINTEGER() ? plainKind() : kindOf(logical));
    }

    /**
     * @param stored a boolean, a number or a byte array
     * @throws StoreException if it stands for nothing that a column can hold
     */
    Object valueOf(Object stored) {
        try {
            return logical == null ? plain(stored) : annotated(stored, logical);
        } catch (CharacterCodingException e) {
            throw new StoreException("expected UTF-8 in the column '%s'; found other bytes".formatted(leaf.getName()));
        } catch (DateTimeException | ArithmeticException | IllegalArgumentException | ClassCastException e) {
            throw new StoreException(
                    "the column '%s' has a value that its own type does not allow".formatted(leaf.getName()), e);
        }
    }

    private Object plain(Object stored) {
        if (!(stored instanceof byte[] bytes)) {
            return stored;
        }
        if (leaf.getType() != Type.INT96) {
            return ByteBuffer.wrap(bytes);
        }
        ByteBuffer time = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        long nanosOfDay = time.getLong();
        return new ParquetFiles.Int96(LocalDate.ofEpochDay(time.getInt() - JULIAN_DAY_OF_EPOCH)
                .atStartOfDay()
                .plusNanos(nanosOfDay));
    }

    private Object annotated(Object stored, LogicalType type) throws CharacterCodingException {
        if (type.isSetINTEGER()) {
            return type.getINTEGER().isSigned ? stored : unsigned((Number) stored);
        }
        if (type.isSetDECIMAL()) {
            BigInteger digits =
                    stored instanceof byte[] bytes ? new BigInteger(bytes) : BigInteger.valueOf(whole(stored));
            return new BigDecimal(digits, type.getDECIMAL().scale);
        }
        return switch (kindOf(type)) {
            case STRING ->
                UTF_8.newDecoder().decode(ByteBuffer.wrap((byte[]) stored)).toString();
            case UUID -> UUIDUtil.convert((byte[]) stored);
            case DATE -> LocalDate.ofEpochDay(whole(stored));
            case TIME ->
                LocalTime.ofNanoOfDay(
                        Duration.of(whole(stored), unitOf(type.getTIME().unit)).toNanos());
            case TIMESTAMP -> LocalDateTime.ofInstant(instantOf(stored, type), ZoneOffset.UTC);
            case TIMESTAMPTZ -> instantOf(stored, type);
            default -> plain(stored);
        };
    }

    private ColumnType.Kind plainKind() {
        return switch (leaf.getType()) {
            case BOOLEAN -> ColumnType.Kind.BOOLEAN;
            case INT32 -> ColumnType.Kind.INT;
            case INT64 -> ColumnType.Kind.LONG;
            case FLOAT -> ColumnType.Kind.FLOAT;
            case DOUBLE -> ColumnType.Kind.DOUBLE;
            case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> ColumnType.Kind.BINARY;
        };
    }

    private ColumnType.Kind kindOf(LogicalType type) {
        // An annotation that is newer than the library has no field.
        return switch (Objects.requireNonNullElse(type.getSetField(), LogicalType._Fields.UNKNOWN)) {
            case STRING, ENUM, JSON -> ColumnType.Kind.STRING;
            case UUID -> ColumnType.Kind.UUID;
            case DATE -> ColumnType.Kind.DATE;
            case TIME -> ColumnType.Kind.TIME;
            case TIMESTAMP ->
                type.getTIMESTAMP().isAdjustedToUTC ? ColumnType.Kind.TIMESTAMPTZ : ColumnType.Kind.TIMESTAMP;
            case BSON, GEOMETRY, GEOGRAPHY -> ColumnType.Kind.BINARY;
            default ->
                throw new StoreException("expected the column '%s' to have a type that a table can hold; found %s"
                        .formatted(
                                leaf.getName(),
                                leaf.isSetLogicalType() ? type.getSetField() : leaf.getConverted_type()));
        };
    }

    private static Object unsigned(Number bits) {
        if (bits instanceof Integer small) {
            return Integer.toUnsignedLong(small);
        }
        return bits.longValue() >= 0 ? bits : new BigDecimal(Long.toUnsignedString(bits.longValue()));
    }

    private static long whole(Object stored) {
        return ((Number) stored).longValue();
    }

    private static Instant instantOf(Object stored, LogicalType type) {
        return Instant.EPOCH.plus(whole(stored), unitOf(type.getTIMESTAMP().unit));
    }

    static ChronoUnit unitOf(TimeUnit unit) {
        if (unit.isSetMILLIS()) {
            return ChronoUnit.MILLIS;
        }
        return unit.isSetMICROS() ? ChronoUnit.MICROS : ChronoUnit.NANOS;
    }

    /** What the format says that an older writer's annotation means. */
    private static LogicalType modern(SchemaElement leaf) {
        TimeUnit millis = TimeUnit.MILLIS(new MilliSeconds());
        TimeUnit micros = TimeUnit.MICROS(new MicroSeconds());
        return switch (leaf.getConverted_type()) {
            case UTF8, ENUM, JSON -> LogicalType.STRING(new StringType());
            case DECIMAL -> LogicalType.DECIMAL(new DecimalType(leaf.getScale(), leaf.getPrecision()));
            case DATE -> LogicalType.DATE(new DateType());
            case TIME_MILLIS -> LogicalType.TIME(new TimeType(true, millis));
            case TIME_MICROS -> LogicalType.TIME(new TimeType(true, micros));
            case TIMESTAMP_MILLIS -> LogicalType.TIMESTAMP(new TimestampType(true, millis));
            case TIMESTAMP_MICROS -> LogicalType.TIMESTAMP(new TimestampType(true, micros));
            case INT_8, INT_16, INT_32, INT_64 -> LogicalType.INTEGER(new IntType((byte) Long.SIZE, true));
            case UINT_8, UINT_16, UINT_32, UINT_64 -> LogicalType.INTEGER(new IntType((byte) Long.SIZE, false));
            default -> new LogicalType();
        };
    }
}
