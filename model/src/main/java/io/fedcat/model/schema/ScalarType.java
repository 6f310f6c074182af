package io.fedcat.model.schema;

import com.fasterxml.jackson.annotation.JsonCreator;
import io.fedcat.model.Limits;
import java.util.List;
import java.util.Locale;
import java.util.function.IntSupplier;

/** A type whose values have no parts. */
public sealed interface ScalarType extends ColumnType {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static ScalarType parse(String name) {
        return TypeText.parseScalar(name);
    }

    /** @throws io.fedcat.model.error.CatalogException {@code malformed} for a nested type */
    static ScalarType require(ColumnType type) {
        if (type instanceof ScalarType scalar) {
            return scalar;
        }
        throw TypeText.notAScalar(type.toString());
    }

    @Override
    default List<NestedType.Child> children() {
        return List.of();
    }

    /** These are Iceberg's promotions. */
    @Override
    default boolean widensTo(ColumnType wider) {
        return wider instanceof ScalarType other
                && switch (kind()) {
                    case INT -> other.kind() == Kind.LONG;
                    case FLOAT -> other.kind() == Kind.DOUBLE;
                    case DECIMAL ->
                        other.kind() == Kind.DECIMAL && other.scale() == scale() && other.precision() > precision();
                    case BOOLEAN, LONG, DOUBLE, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, STRING, UUID, BINARY, NESTED ->
                        false;
                };
    }

    @Override
    default <R> R accept(Visitor<R> visitor) {
        return visitor.scalar(this);
    }

    @Override
    default ScalarType numbered(IntSupplier ids) {
        return this;
    }

    /** Any scalar but a decimal. */
    record Plain(Kind kind) implements ScalarType {
        public Plain {
            if (kind == Kind.NESTED) {
                throw new IllegalArgumentException("expected the kind of a scalar; found " + kind);
            }
            if (kind == Kind.DECIMAL) {
                throw new IllegalArgumentException("expected a precision and a scale for a decimal; found none");
            }
        }

        @Override
        public String toString() {
            return kind.name().toLowerCase(Locale.ROOT);
        }
    }

    record Decimal(int precision, int scale) implements ScalarType {
        public Decimal {
            Limits.between("a precision", precision, 1, 38);
            Limits.between("a scale", scale, 0, precision);
        }

        @Override
        public Kind kind() {
            return Kind.DECIMAL;
        }

        @Override
        public String toString() {
            return "decimal(" + precision + "," + scale + ")";
        }
    }
}
