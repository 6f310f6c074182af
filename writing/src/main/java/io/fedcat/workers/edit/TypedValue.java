package io.fedcat.workers.edit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.NestedValues;
import io.fedcat.data.row.Values;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.ParquetFiles;
import java.math.BigDecimal;
import java.time.ZoneOffset;

/**
 * A value that came with a type of its own. Text such as 0.1 stands for the nearest value of its column, but this stands for one number,
 * so it fits only a column that can hold that number.
 */
public record TypedValue(Object value) {
    /** @throws IllegalArgumentException if the type has no such value */
    public Object fit(ColumnType type) {
        if (type.kind() == ColumnType.Kind.NESTED) {
            return NestedValues.fit(
                    value,
                    type,
                    NestedValues.OtherFields.REFUSED,
                    value instanceof String ? Spellings::fit : (scalar, own) -> new TypedValue(scalar).fit(own));
        }
        if (type.kind() == ColumnType.Kind.BINARY && value instanceof String text) {
            return Values.fit(text.getBytes(UTF_8), type);
        }
        if (value instanceof ParquetFiles.Int96 time) {
            return Values.fit(
                    type.kind() == ColumnType.Kind.TIMESTAMP
                            ? time.utc()
                            : time.utc().toInstant(ZoneOffset.UTC),
                    type);
        }
        if (!(value instanceof Number number) || !isFinite(number)) {
            return Values.fit(value, type);
        }
        try {
            return switch (type.kind()) {
                case INT, LONG ->
                    Values.fit(
                            number instanceof Long
                                    ? number
                                    : Long.valueOf(exact(number).longValueExact()),
                            type);
                case FLOAT, DOUBLE -> unrounded(number, (Number) Values.fit(number, type));
                case DECIMAL -> Values.fit(isBinary(number) ? exact(number).setScale(type.scale()) : number, type);
                default -> Values.fit(number, type);
            };
        } catch (ArithmeticException e) {
            throw new IllegalArgumentException(
                    "expected %s; found %.100s, which it cannot hold exactly".formatted(type, number), e);
        }
    }

    /** For digests, which must be the same on every JDK. */
    @Override
    public String toString() {
        return isBinary(value) ? Double.toHexString(((Number) value).doubleValue()) : Values.text(value);
    }

    private static Number unrounded(Number given, Number fitted) {
        boolean isSame = isBinary(given)
                ? Double.compare(given.doubleValue(), fitted.doubleValue()) == 0
                : exact(given).compareTo(exact(fitted)) == 0;
        if (!isSame) {
            throw new ArithmeticException("rounded");
        }
        return fitted;
    }

    private static BigDecimal exact(Number number) {
        if (number instanceof BigDecimal decimal) {
            return decimal;
        }
        return isBinary(number) ? new BigDecimal(number.doubleValue()) : BigDecimal.valueOf(number.longValue());
    }

    private static boolean isFinite(Number number) {
        return !isBinary(number) || Double.isFinite(number.doubleValue());
    }

    private static boolean isBinary(Object value) {
        return value instanceof Float || value instanceof Double;
    }
}
