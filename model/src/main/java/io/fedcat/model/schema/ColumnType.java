package io.fedcat.model.schema;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.FormatLevel;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * A type, under Iceberg's name for it: a {@link ScalarType}, or a {@link NestedType} of other types.
 *
 * <p>A switch on its {@link #kind} has no default, so the compiler names each place that a new kind reaches.
 */
public sealed interface ColumnType permits ScalarType, NestedType {
    /** Encodings go by their order. */
    enum Kind {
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
        BINARY,
        /** A struct, a list or a map. A {@link Visitor} tells them apart. */
        NESTED;

        public static List<Kind> scalars() {
            return Stream.of(values()).filter(kind -> kind != NESTED).toList();
        }
    }

    /** A case for each shape of type. Java 17 has no switch over a sealed interface. */
    interface Visitor<R> {
        R scalar(ScalarType type);

        R struct(NestedType.Struct type);

        R list(NestedType.ListOf type);

        R map(NestedType.MapOf type);
    }

    /** For any scalar kind but a decimal. */
    static ScalarType of(Kind kind) {
        return new ScalarType.Plain(kind);
    }

    static ScalarType decimal(int precision, int scale) {
        return new ScalarType.Decimal(precision, scale);
    }

    /**
     * Reads a scalar's name, {@code list<T>}, {@code map<K, V>} or {@code struct<name: T, ...>}. The text has no ids, so
     * the nested fields are {@linkplain #numbered numbered} from 1.
     */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static ColumnType parse(String text) {
        return TypeText.parse(text);
    }

    Kind kind();

    /** The level that brought this type. */
    default FormatLevel level() {
        return kind() == Kind.NESTED ? FormatLevel.LEVEL_12 : FormatLevel.OLDEST;
    }

    /** A decimal's digits, or else 0. */
    default int precision() {
        return 0;
    }

    /** A decimal's digits after the point, or else 0. */
    default int scale() {
        return 0;
    }

    /** Whether {@code wider} is another type that holds every value of this one. */
    boolean widensTo(ColumnType wider);

    /** A struct's fields, a list's element, or a map's key and value. A scalar has none. */
    List<NestedType.Child> children();

    /** The children at every depth, each before its own. */
    default Stream<NestedType.Child> descendants() {
        return children().stream()
                .flatMap(child -> Stream.concat(Stream.of(child), child.type().descendants()));
    }

    <R> R accept(Visitor<R> visitor);

    /** This type with a new id for each nested field. As in Iceberg, siblings get theirs before their children do. */
    ColumnType numbered(IntSupplier ids);

    /** The text from which {@link #parse} makes this type again, but for its ids. */
    @JsonValue
    @Override
    String toString();
}
