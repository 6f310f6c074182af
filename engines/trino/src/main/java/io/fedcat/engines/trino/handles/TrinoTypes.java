package io.fedcat.engines.trino.handles;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BytesColumn;
import io.fedcat.data.row.NumberColumn;
import io.fedcat.model.schema.ColumnType;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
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
    private static final int PICOS_PER_MICRO = 1_000_000;
    private static final int MICROS_PER_MILLI = 1000;

    private TrinoTypes() {}

    public static Type of(ColumnType type) {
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
            case NESTED -> NestedBlocks.typeOf(type);
        };
    }

    /** Writes a value that is not null. */
    public interface Writer {
        void write(BatchColumn from, int row, BlockBuilder to);
    }

    public static Writer writerOf(ColumnType type) {
        Type theirs = of(type);
        Writer asLong = (from, row, to) -> theirs.writeLong(to, bits(from, row));
        return switch (type.kind()) {
            case BOOLEAN -> (from, row, to) -> theirs.writeBoolean(to, bits(from, row) != 0);
            case INT, LONG, DATE, TIMESTAMP -> asLong;
            case NESTED -> NestedBlocks.writerOf(type);
            case FLOAT ->
                (from, row, to) -> theirs.writeLong(to, Float.floatToIntBits(((NumberColumn) from).getFloat(row)));
            case DOUBLE -> (from, row, to) -> theirs.writeDouble(to, ((NumberColumn) from).getDouble(row));
            case DECIMAL ->
                BatchColumn.holdsNumbers(type)
                        ? asLong
                        : (from, row, to) ->
                                theirs.writeObject(to, Int128.fromBigEndian(((BytesColumn) from).copyOf(row)));
            case TIME -> (from, row, to) -> theirs.writeLong(to, bits(from, row) * PICOS_PER_MICRO);
            case TIMESTAMPTZ ->
                (from, row, to) -> theirs.writeObject(
                        to,
                        LongTimestampWithTimeZone.fromEpochMillisAndFraction(
                                Math.floorDiv(bits(from, row), MICROS_PER_MILLI),
                                Math.floorMod(bits(from, row), MICROS_PER_MILLI) * PICOS_PER_MICRO,
                                TimeZoneKey.UTC_KEY));
            case STRING, UUID, BINARY ->
                (from, row, to) -> {
                    BytesColumn bytes = (BytesColumn) from;
                    theirs.writeSlice(to, Slices.wrappedBuffer(bytes.data(), bytes.offset(row), bytes.length(row)));
                };
        };
    }

    private static long bits(BatchColumn column, int row) {
        return ((NumberColumn) column).bits(row);
    }

    /** A query's constant as a value of a column, if files can be ruled out by it. */
    public static Optional<Object> fromTrino(Object constant, ColumnType type) {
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
                    case FLOAT, DOUBLE, UUID, BINARY, NESTED -> null;
                });
    }

    /** Trino's strings may hold any bytes. */
    private static @Nullable String wellFormed(Slice bytes) {
        String text = bytes.toStringUtf8();
        return Slices.utf8Slice(text).equals(bytes) ? text : null;
    }
}
