package io.fedcat.data.row;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the doubles and whole numbers that a {@code float} would round. A text or a decimal stands for its nearest float. */
public final class Floats {
    private Floats() {}

    public static boolean areIn(ColumnType type) {
        return type.kind() == ColumnType.Kind.FLOAT || type.children().stream().anyMatch(child -> areIn(child.type()));
    }

    /** @param value as {@link Values#fitStored} takes it */
    static Optional<Number> firstRounded(@Nullable Object value, ColumnType type) {
        if (type.kind() == ColumnType.Kind.FLOAT) {
            return value instanceof Number number && isRounded(number) ? Optional.of(number) : Optional.empty();
        }
        if (type instanceof NestedType.ListOf list && value instanceof Collection<?> elements) {
            return firstRoundedOf(elements.stream(), list.element());
        }
        if (type instanceof NestedType.MapOf map && value instanceof Map<?, ?> entries) {
            return firstRoundedOf(entries.values().stream(), map.value());
        }
        if (type instanceof NestedType.MapOf map && value instanceof Collection<?> pairs) {
            return firstRoundedOf(
                    pairs.stream().map(pair -> pair instanceof Map<?, ?> parts ? parts.get("value") : null),
                    map.value());
        }
        if (type instanceof NestedType.Struct && value instanceof Map<?, ?> fields) {
            return type.children().stream()
                    .flatMap(field -> firstRounded(fields.get(field.name()), field.type()).stream())
                    .findFirst();
        }
        return Optional.empty();
    }

    private static Optional<Number> firstRoundedOf(Stream<?> values, ColumnType type) {
        return values.filter(Objects::nonNull)
                .flatMap(value -> firstRounded(value, type).stream())
                .findFirst();
    }

    private static boolean isRounded(Number number) {
        if (number instanceof Double wide) {
            return !wide.isNaN() && (double) wide.floatValue() != wide.doubleValue();
        }
        boolean isWhole = number instanceof Integer || number instanceof Long || number instanceof BigInteger;
        return isWhole
                && (Float.isInfinite(number.floatValue())
                        || new BigDecimal(number.floatValue()).compareTo(new BigDecimal(number.toString())) != 0);
    }
}
