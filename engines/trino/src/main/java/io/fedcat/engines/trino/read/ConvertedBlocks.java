package io.fedcat.engines.trino.read;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarbinaryType.VARBINARY;

import io.fedcat.engines.trino.handles.Failures;
import io.fedcat.engines.trino.handles.TrinoTypes;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.Conversion;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.Type;

/** Applies a {@link Conversion} to what Trino has decoded. */
final class ConvertedBlocks {
    private static final int PICOS_PER_MICRO = 1_000_000;

    private ConvertedBlocks() {}

    static Type decodedAs(Conversion conversion) {
        return conversion.isOfBytes() ? VARBINARY : BIGINT;
    }

    static Block of(Block stored, Conversion conversion, ColumnType column) {
        Type type = TrinoTypes.of(column);
        BlockBuilder converted = type.createBlockBuilder(null, stored.getPositionCount());
        return Failures.coded(() -> {
            for (int row = 0; row < stored.getPositionCount(); row++) {
                if (stored.isNull(row)) {
                    converted.appendNull();
                } else if (conversion.isOfBytes()) {
                    write(conversion.apply(VARBINARY.getSlice(stored, row).getBytes()), column, type, converted);
                } else {
                    write(conversion.apply(BIGINT.getLong(stored, row)), column, type, converted);
                }
            }
            return converted.build();
        });
    }

    private static void write(long number, ColumnType column, Type type, BlockBuilder to) {
        switch (column.kind()) {
            case INT -> type.writeLong(to, Conversion.toInt(number));
            case LONG, TIMESTAMP -> type.writeLong(to, number);
            case FLOAT -> type.writeLong(to, Float.floatToIntBits((float) Double.longBitsToDouble(number)));
            case DOUBLE -> type.writeDouble(to, Double.longBitsToDouble(number));
            case TIME -> type.writeLong(to, number * PICOS_PER_MICRO);
            case TIMESTAMPTZ ->
                type.writeObject(
                        to,
                        LongTimestampWithTimeZone.fromEpochMillisAndFraction(
                                Math.floorDiv(number, 1000),
                                Math.floorMod(number, 1000) * PICOS_PER_MICRO,
                                TimeZoneKey.UTC_KEY));
            case BOOLEAN, DECIMAL, DATE, STRING, UUID, BINARY, NESTED ->
                throw new IllegalArgumentException("expected no conversion to " + column);
        }
    }
}
