package io.fedcat.stores.parquet;

import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BytesColumn;
import io.fedcat.data.row.NumberColumn;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ColumnType.Kind;
import java.math.BigInteger;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Type;

/** Sets a column's row from another writer's value without making an object, if that surely gives what fitting the object would. */
interface StoredShortcut {
    StoredShortcut NONE = (chunk, column, row) -> false;

    boolean trySet(ChunkDecoder chunk, BatchColumn column, int row);

    /** See {@link FieldDecoder.Setter#setMany}. */
    default int setMany(ChunkDecoder chunk, BatchColumn column, int from, int to) {
        return from;
    }

    /** For numbers that a column holds as they are stored, if they lie in a range. */
    record Within(long least, long most) implements StoredShortcut {
        @Override
        public boolean trySet(ChunkDecoder chunk, BatchColumn column, int row) {
            return chunk.number() >= least && chunk.number() <= most && set(column, row, chunk.number());
        }

        @Override
        public int setMany(ChunkDecoder chunk, BatchColumn column, int from, int to) {
            return chunk.copyNumbers((NumberColumn) column, from, to, least, most);
        }
    }

    record Text() implements StoredShortcut {
        @Override
        public boolean trySet(ChunkDecoder chunk, BatchColumn column, int row) {
            return ((BytesColumn) column).trySetAscii(row, chunk.array(), chunk.start(), chunk.length());
        }

        @Override
        public int setMany(ChunkDecoder chunk, BatchColumn column, int from, int to) {
            return chunk.copyAscii((BytesColumn) column, from, to);
        }
    }

    static StoredShortcut of(SchemaElement leaf, ColumnType type) {
        LogicalType logical = new PhysicalValues(leaf).annotation();
        Type stored = leaf.getType();
        Kind kind = type.kind();
        boolean isWhole = stored == Type.INT32 || stored == Type.INT64;
        boolean isBytes = stored == Type.BYTE_ARRAY || stored == Type.FIXED_LEN_BYTE_ARRAY;
        if (logical == null) {
            return ofPlain(stored, kind);
        }
        if (isWhole && logical.isSetINTEGER()) {
            return ofWhole(kind, logical.getINTEGER().isSigned);
        }
        if (isWhole && logical.isSetDATE() && kind == Kind.DATE) {
            return new Within(
                    NumberColumn.FIRST_MICROS / NumberColumn.MICROS_PER_DAY,
                    NumberColumn.LAST_MICROS / NumberColumn.MICROS_PER_DAY);
        }
        if (isWhole && logical.isSetTIME() && kind == Kind.TIME) {
            return ofTime(logical.getTIME().unit, kind);
        }
        if (isWhole
                && logical.isSetTIMESTAMP()
                && kind == (logical.getTIMESTAMP().isAdjustedToUTC ? Kind.TIMESTAMPTZ : Kind.TIMESTAMP)) {
            return ofTime(logical.getTIMESTAMP().unit, kind);
        }
        if (logical.isSetDECIMAL() && kind == Kind.DECIMAL && (isWhole || isBytes)) {
            int scale = logical.getDECIMAL().scale;
            if (isWhole && scale == type.scale() && BatchColumn.holdsNumbers(type)) {
                long most = BigInteger.TEN.pow(type.precision()).longValueExact() - 1;
                return new Within(-most, most);
            }
            return isWhole
                    ? (chunk, column, row) -> column.trySetDecimal(row, chunk.number(), scale)
                    : ofDecimalBytes(scale, type);
        }
        if (isBytes && kind == Kind.STRING && (logical.isSetSTRING() || logical.isSetENUM() || logical.isSetJSON())) {
            return new Text();
        }
        return isBytes && kind == Kind.UUID && logical.isSetUUID()
                ? (chunk, column, row) -> chunk.length() == 2 * Long.BYTES && setBytes(chunk, column, row)
                : NONE;
    }

    private static StoredShortcut ofPlain(Type stored, Kind kind) {
        StoredShortcut same = new Within(Long.MIN_VALUE, Long.MAX_VALUE);
        StoredShortcut widened = (chunk, column, row) ->
                set(column, row, Double.doubleToRawLongBits(Float.intBitsToFloat((int) chunk.number())));
        return switch (stored) {
            case BOOLEAN -> kind == Kind.BOOLEAN ? new Within(0, 1) : NONE;
            case INT32, INT64 -> ofWhole(kind, true);
            case FLOAT -> kind == Kind.FLOAT ? same : kind == Kind.DOUBLE ? widened : NONE;
            case DOUBLE -> kind == Kind.DOUBLE ? same : NONE;
            case INT96 -> kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ ? StoredShortcut::trySetInt96 : NONE;
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> kind == Kind.BINARY ? StoredShortcut::setBytes : NONE;
        };
    }

    private static StoredShortcut ofWhole(Kind kind, boolean isSigned) {
        if (kind != Kind.INT && kind != Kind.LONG) {
            return NONE;
        }
        long most = kind == Kind.INT ? Integer.MAX_VALUE : Long.MAX_VALUE;
        long least = isSigned ? -most - 1 : 0;
        return new Within(least, most);
    }

    private static StoredShortcut ofTime(TimeUnit unit, Kind kind) {
        return switch (PhysicalValues.unitOf(unit)) {
            case MILLIS ->
                (chunk, column, row) -> chunk.number() * 1000 / 1000 == chunk.number()
                        && ((NumberColumn) column).trySetMicros(row, chunk.number() * 1000);
            case MICROS ->
                kind == Kind.TIME
                        ? new Within(0, NumberColumn.MICROS_PER_DAY - 1)
                        : new Within(NumberColumn.FIRST_MICROS, NumberColumn.LAST_MICROS);
            default ->
                (chunk, column, row) ->
                        chunk.number() % 1000 == 0 && ((NumberColumn) column).trySetMicros(row, chunk.number() / 1000);
        };
    }

    private static boolean trySetInt96(ChunkDecoder chunk, BatchColumn column, int row) {
        long nanos = (long) PageBuffer.LONGS.get(chunk.array(), chunk.start());
        long days = (int) PageBuffer.INTS.get(chunk.array(), chunk.start() + Long.BYTES)
                - PhysicalValues.JULIAN_DAY_OF_EPOCH;
        // More days than any column allows, and too few for an overflow.
        return nanos % 1000 == 0
                && Math.abs(days) < 10_000_000
                && ((NumberColumn) column).trySetMicros(row, days * NumberColumn.MICROS_PER_DAY + nanos / 1000);
    }

    private static StoredShortcut ofDecimalBytes(int scale, ColumnType type) {
        long highLimit = scale == type.scale()
                ? BigInteger.TEN.pow(type.precision()).shiftRight(Long.SIZE).longValueExact()
                : 0;
        return (chunk, column, row) -> {
            if (chunk.length() == 0 || chunk.length() > 2 * Long.BYTES) {
                return false;
            }
            byte[] bytes = chunk.array();
            long high = bytes[chunk.start()] >> 7;
            long low = high;
            for (int at = chunk.start(); at < chunk.start() + chunk.length(); at++) {
                high = high << Byte.SIZE | low >>> (Long.SIZE - Byte.SIZE);
                low = low << Byte.SIZE | Byte.toUnsignedLong(bytes[at]);
            }
            if (high == low >> (Long.SIZE - 1)) {
                return column.trySetDecimal(row, low, scale);
            }
            boolean fits = high > -highLimit && high < highLimit;
            if (fits) {
                ((BytesColumn) column).setHalves(row, high, low);
            }
            return fits;
        };
    }

    private static boolean set(BatchColumn column, int row, long bits) {
        ((NumberColumn) column).setBits(row, bits);
        return true;
    }

    private static boolean setBytes(ChunkDecoder chunk, BatchColumn column, int row) {
        ((BytesColumn) column).setBytes(row, chunk.array(), chunk.start(), chunk.length());
        return true;
    }
}
