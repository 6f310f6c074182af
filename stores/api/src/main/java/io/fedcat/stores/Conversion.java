package io.fedcat.stores;

import io.fedcat.data.error.StoreException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Turns what another writer has stored into the number that Iceberg has for a value: microseconds, a signed number, or the bits of a
 * double. An engine's own reader of Parquet is shown such a field as plain numbers or bytes, since each has its own idea of them.
 */
public enum Conversion {
    MILLIS,
    NANOS,
    UNSIGNED_32,
    UNSIGNED_64,
    INT96,
    HALF_FLOAT;

    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
    private static final long MICROS_PER_DAY = 86_400_000_000L;

    /** Whether the field is shown as bytes of a fixed length. */
    public boolean isOfBytes() {
        return this == INT96 || this == HALF_FLOAT;
    }

    public long apply(long stored) {
        return switch (this) {
            case MILLIS -> Math.multiplyExact(stored, 1000);
            case NANOS -> stored / 1000;
            case UNSIGNED_32 -> Integer.toUnsignedLong((int) stored);
            case UNSIGNED_64 -> {
                if (stored < 0) {
                    throw tooLarge(Long.toUnsignedString(stored), "long");
                }
                yield stored;
            }
            case INT96, HALF_FLOAT -> throw new IllegalStateException("expected bytes for " + this);
        };
    }

    public long apply(byte[] stored) {
        ByteBuffer bytes = ByteBuffer.wrap(stored).order(ByteOrder.LITTLE_ENDIAN);
        if (this == HALF_FLOAT) {
            return Double.doubleToRawLongBits(halfFloat(bytes.getShort()));
        }
        long micros = bytes.getLong() / 1000;
        return Math.addExact(Math.multiplyExact(bytes.getInt() - JULIAN_DAY_OF_EPOCH, MICROS_PER_DAY), micros);
    }

    /** A converted number, for a column of ints. */
    public static int toInt(long number) {
        if (number != (int) number) {
            throw tooLarge(Long.toString(number), "int");
        }
        return (int) number;
    }

    private static double halfFloat(short bits) {
        int exponent = (bits >> 10) & 0x1f;
        int fraction = bits & 0x3ff;
        double size;
        if (exponent == 0x1f) {
            size = fraction == 0 ? Double.POSITIVE_INFINITY : Double.NaN;
        } else {
            size = exponent == 0 ? Math.scalb((double) fraction, -24) : Math.scalb(fraction + 1024.0, exponent - 25);
        }
        return bits < 0 ? -size : size;
    }

    private static StoreException tooLarge(String number, String type) {
        return new StoreException(
                "expected an attached file's unsigned numbers to fit their column's type, %s; found %s"
                        .formatted(type, number));
    }
}
