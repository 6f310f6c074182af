package io.fedcat.model.schema;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A column's type, under Iceberg's name for it. Only decimals have a precision and a scale. */
public record ColumnType(Kind kind, int precision, int scale) {
    public enum Kind {
        BOOLEAN,
        INT,
        LONG,
        FLOAT,
        DOUBLE,
        DECIMAL,
        DATE,
        TIME,
        TIMESTAMP,
        TIMESTAMPTZ,
        STRING,
        UUID,
        BINARY
    }

    private static final Pattern DECIMAL = Pattern.compile("decimal\\(\\s*(\\d{1,3})\\s*,\\s*(\\d{1,3})\\s*\\)");

    private static final Map<String, ColumnType> PLAIN = Arrays.stream(Kind.values())
            .filter(kind -> kind != Kind.DECIMAL)
            .map(ColumnType::of)
            .collect(Collectors.toUnmodifiableMap(ColumnType::toString, type -> type));

    public ColumnType {
        boolean decimal = kind == Kind.DECIMAL;
        Limits.between("a precision", precision, decimal ? 1 : 0, decimal ? 38 : 0);
        Limits.between("a scale", scale, 0, precision);
    }

    public static ColumnType of(Kind kind) {
        return new ColumnType(kind, 0, 0);
    }

    public static ColumnType decimal(int precision, int scale) {
        return new ColumnType(Kind.DECIMAL, precision, scale);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static ColumnType parse(String name) {
        String lowerCase = name.toLowerCase(Locale.ROOT);
        ColumnType plain = PLAIN.get(lowerCase);
        if (plain != null) {
            return plain;
        }
        Matcher decimal = DECIMAL.matcher(lowerCase);
        if (!decimal.matches()) {
            throw ErrorCode.MALFORMED.exception(
                    "expected decimal(P,S) or one of %s; found '%.200s'", new TreeSet<>(PLAIN.keySet()), name);
        }
        return decimal(Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2)));
    }

    /** Whether {@code wider} is another type that holds every value of this one. These are Iceberg's promotions. */
    public boolean widensTo(ColumnType wider) {
        return switch (kind) {
            case INT -> wider.kind == Kind.LONG;
            case FLOAT -> wider.kind == Kind.DOUBLE;
            case DECIMAL -> wider.kind == Kind.DECIMAL && wider.scale == scale && wider.precision > precision;
            default -> false;
        };
    }

    @JsonValue
    @Override
    public String toString() {
        return kind == Kind.DECIMAL
                ? "decimal(" + precision + "," + scale + ")"
                : kind.name().toLowerCase(Locale.ROOT);
    }
}
