package io.fedcat.data.row;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Types in DuckDB's SQL, and nested values on their way into and out of it. The driver's vectors hold only scalars. So a nested value
 * crosses as JSON in which every scalar is a string in DuckDB's own spelling, which its casts read and write exactly.
 */
public final class DuckDbText {
    private static final HexFormat ESCAPED = HexFormat.of().withPrefix("\\x");
    private static final Map<String, String> NOT_FINITE =
            Map.of("nan", "NaN", "-nan", "NaN", "inf", "Infinity", "-inf", "-Infinity");

    private DuckDbText() {}

    public static String type(ColumnType type) {
        return switch (type.kind()) {
            case BOOLEAN, FLOAT, DOUBLE, DECIMAL, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, UUID -> type.toString();
            case INT -> "integer";
            case LONG -> "bigint";
            case STRING -> "varchar";
            case BINARY -> "blob";
            case NESTED -> shape(type, DuckDbText::type);
        };
    }

    /** As a query's result names it: in capitals, but for the names of a struct's fields. */
    public static String typeInResults(ColumnType type) {
        return type instanceof NestedType
                ? shape(type, DuckDbText::typeInResults)
                : type(type).toUpperCase(Locale.ROOT);
    }

    /** A nested value as {@link #fromText} takes it. */
    public static String text(Object value, ColumnType type) {
        return Values.text(
                NestedValues.fit(value, type, NestedValues.OtherFields.IGNORED, (scalar, any) -> spelled(scalar)));
    }

    /** SQL that a cast turns into a value of the type. */
    public static String fromText(String expression, ColumnType type) {
        return "CAST(CAST(%s AS json) AS %s)".formatted(expression, ofStrings(type));
    }

    /** SQL for the text that {@link #value} takes. */
    public static String toText(String expression, ColumnType type) {
        return "CAST(to_json(CAST(%s AS %s)) AS varchar)".formatted(expression, ofStrings(type));
    }

    /** SQL for a timestamp's microseconds. DuckDB takes the extremes for infinity, of which {@code epoch_us} is null. */
    public static String toMicros(String timestamp) {
        return "CASE WHEN %1$s = 'infinity' THEN %2$s WHEN %1$s = '-infinity' THEN -%2$s ELSE epoch_us(%1$s) END"
                .formatted(timestamp, Long.MAX_VALUE);
    }

    /** The opposite of {@link #toMicros}. */
    public static String fromMicros(String micros, ColumnType timestamp) {
        return "CASE %1$s WHEN %2$s THEN %3$s 'infinity' WHEN -%2$s THEN %3$s '-infinity' ELSE make_%3$s(%1$s) END"
                .formatted(micros, Long.MAX_VALUE, timestamp);
    }

    public static Object value(String text, ColumnType type) {
        return NestedValues.fit(
                text,
                type,
                NestedValues.OtherFields.IGNORED,
                (scalar, own) -> Values.fitStored(usual((String) scalar, own), own));
    }

    private static String spelled(Object scalar) {
        if (scalar instanceof ByteBuffer binary) {
            return ESCAPED.formatHex(Values.bytes(binary));
        }
        return scalar instanceof BigDecimal decimal ? decimal.toPlainString() : scalar.toString();
    }

    private static Object usual(String text, ColumnType type) {
        if (type.kind() == ColumnType.Kind.FLOAT || type.kind() == ColumnType.Kind.DOUBLE) {
            return NOT_FINITE.getOrDefault(text, text);
        }
        if (type.kind() != ColumnType.Kind.BINARY) {
            return text;
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (int at = 0; at < text.length(); ) {
            boolean isEscaped = text.charAt(at) == '\\';
            bytes.write(isEscaped ? HexFormat.fromHexDigits(text, at + 2, at + 4) : text.charAt(at));
            at += isEscaped ? 4 : 1;
        }
        return bytes.toByteArray();
    }

    private static String ofStrings(ColumnType type) {
        return type instanceof NestedType ? shape(type, DuckDbText::ofStrings) : "varchar";
    }

    private static String shape(ColumnType type, Function<ColumnType, String> inner) {
        if (type instanceof NestedType.ListOf list) {
            return inner.apply(list.element()) + "[]";
        }
        if (type instanceof NestedType.MapOf map) {
            return "MAP(%s, %s)".formatted(inner.apply(map.key()), inner.apply(map.value()));
        }
        return type.children().stream()
                .map(field -> "\"%s\" %s".formatted(field.name(), inner.apply(field.type())))
                .collect(Collectors.joining(", ", "STRUCT(", ")"));
    }
}
