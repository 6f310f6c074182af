package io.fedcat.engines.trino.handles;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.stores.row.Values;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.Int128;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.RealType;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.UuidType;
import io.trino.spi.type.VarbinaryType;
import io.trino.spi.type.VarcharType;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Column types and values as Trino has them. */
public final class TrinoTypes {
    private static final LocalDateTime EPOCH = LocalDateTime.ofEpochSecond(0, 0, ZoneOffset.UTC);
    private static final long PICOS_PER_NANO = 1000;

    private TrinoTypes() {}

    public static Type of(ScalarType type) {
        return switch (type.kind()) {
            case BOOLEAN -> BooleanType.BOOLEAN;
            case INT -> IntegerType.INTEGER;
            case LONG -> BigintType.BIGINT;
            case FLOAT -> RealType.REAL;
            case DOUBLE -> DoubleType.DOUBLE;
            case DECIMAL -> DecimalType.createDecimalType(type.precision(), type.scale());
            case DATE -> DateType.DATE;
            case TIME -> TimeType.TIME_MICROS;
            case TIMESTAMP -> TimestampType.TIMESTAMP_MICROS;
            case TIMESTAMPTZ -> TimestampWithTimeZoneType.TIMESTAMP_TZ_MICROS;
            case STRING -> VarcharType.VARCHAR;
            case UUID -> UuidType.UUID;
            case BINARY -> VarbinaryType.VARBINARY;
        };
    }

    /** A row's value, in the class that Trino holds its type in. */
    public static Object toTrino(Object value, ScalarType type) {
        return switch (type.kind()) {
            case BOOLEAN, LONG, DOUBLE -> value;
            case INT -> ((Integer) value).longValue();
            case FLOAT -> (long) Float.floatToIntBits((Float) value);
            case DECIMAL ->
                type.precision() <= Decimals.MAX_SHORT_PRECISION
                        ? (Object) Decimals.encodeShortScaledValue((BigDecimal) value, type.scale())
                        : Decimals.encodeScaledValue((BigDecimal) value, type.scale());
            case DATE -> ((LocalDate) value).toEpochDay();
            case TIME -> ((LocalTime) value).toNanoOfDay() * PICOS_PER_NANO;
            case TIMESTAMP -> ChronoUnit.MICROS.between(EPOCH, (LocalDateTime) value);
            case TIMESTAMPTZ -> {
                Instant time = (Instant) value;
                yield LongTimestampWithTimeZone.fromEpochSecondsAndFraction(
                        time.getEpochSecond(), time.getNano() * PICOS_PER_NANO, TimeZoneKey.UTC_KEY);
            }
            case STRING -> Slices.utf8Slice((String) value);
            case UUID -> UuidType.javaUuidToTrinoUuid((UUID) value);
            case BINARY -> Slices.wrappedBuffer(Values.bytes((ByteBuffer) value));
        };
    }

    /** A query's constant as a value of a column, if files can be ruled out by it. */
    public static Optional<Object> fromTrino(Object constant, ScalarType type) {
        return Optional.ofNullable(
                switch (type.kind()) {
                    case BOOLEAN, INT, LONG -> constant;
                    case DECIMAL ->
                        constant instanceof Int128 wide
                                ? new BigDecimal(wide.toBigInteger(), type.scale())
                                : BigDecimal.valueOf((Long) constant, type.scale());
                    case DATE -> LocalDate.ofEpochDay((Long) constant);
                    case TIME -> LocalTime.ofNanoOfDay((Long) constant / PICOS_PER_NANO);
                    case TIMESTAMP -> EPOCH.plus((Long) constant, ChronoUnit.MICROS);
                    case TIMESTAMPTZ -> {
                        LongTimestampWithTimeZone time = (LongTimestampWithTimeZone) constant;
                        yield Instant.ofEpochMilli(time.getEpochMillis())
                                .plusNanos(time.getPicosOfMilli() / PICOS_PER_NANO);
                    }
                    case STRING -> wellFormed((Slice) constant);
                    case FLOAT, DOUBLE, UUID, BINARY -> null;
                });
    }

    /** Trino's strings may hold any bytes. */
    private static @Nullable String wellFormed(Slice bytes) {
        String text = bytes.toStringUtf8();
        return Slices.utf8Slice(text).equals(bytes) ? text : null;
    }
}
