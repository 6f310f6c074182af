package io.fedcat.model.schema;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.function.IntSupplier;

/**
 * A type, under Iceberg's name for it: a {@link ScalarType}, or a {@link NestedType} of other types.
 *
 * <p>A table's columns are all scalar. {@link Column#type} says so, and whatever stores or reads values asks for a
 * {@link ScalarType}, so the compiler names each place that a nested column would reach.
 */
public sealed interface ColumnType permits ScalarType, NestedType {
    /** The kinds of scalar. Encodings go by their order. A switch on them has no default, which would hide a new one. */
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
        BINARY
    }

    /** A case for each shape of type. Java 17 has no switch over a sealed interface. */
    interface Visitor<R> {
        R scalar(ScalarType type);

        R struct(NestedType.Struct type);

        R list(NestedType.ListOf type);

        R map(NestedType.MapOf type);
    }

    /** For any kind but a decimal. */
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
    static ColumnType parse(String text) {
        return TypeText.parse(text);
    }

    /** A request can name only a type that a column can have. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    private static ColumnType ofRequest(String text) {
        return ScalarType.parse(text);
    }

    <R> R accept(Visitor<R> visitor);

    /** This type with a new id for each nested field. As in Iceberg, siblings get theirs before their children do. */
    ColumnType numbered(IntSupplier ids);

    /** The text from which {@link #parse} makes this type again, but for its ids. */
    @JsonValue
    @Override
    String toString();
}
