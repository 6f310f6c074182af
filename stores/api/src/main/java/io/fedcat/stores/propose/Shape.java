package io.fedcat.stores.propose;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ColumnType.Kind;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.model.table.LogField.Format;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What records hold in one place, as far as their schemas or some of their values show. */
public sealed interface Shape {
    /** A string. Such a column also takes an object or an array, as its JSON text. */
    Scalar TEXT = of(Kind.STRING);

    /** A number of JSON that has a fraction. It is kept exactly or refused, where a double would round it. */
    Scalar FRACTION = of(ColumnType.decimal(38, 18));

    /** An object that keeps gaining keys beyond so many is taken for a map. */
    int MOST_UNDECLARED_FIELDS = 200;

    enum Vague implements Shape {
        ONLY_NULLS,
        /** No one type takes all its values. */
        MIXED
    }

    /**
     * @param written the type that takes the value as it stands, if {@code type} is only a guess at what it means
     * @param outgrowsADouble whether it has, or its schema allows, whole numbers that a double would round
     */
    record Scalar(ScalarType type, Format format, ScalarType written, boolean outgrowsADouble) implements Shape {}

    /** @param declared whether a schema names them, so that they cannot be a map's keys */
    record Fields(Map<String, Shape> byName, boolean declared) implements Shape {
        Entries asEntries() {
            return new Entries(TEXT.type(), byName.values().stream().reduce(Vague.ONLY_NULLS, Shape::or));
        }
    }

    record Elements(Shape element) implements Shape {}

    record Entries(ScalarType key, Shape value) implements Shape {}

    static Scalar of(Kind kind) {
        return of(ColumnType.of(kind));
    }

    static Scalar of(ScalarType type) {
        return new Scalar(type, Format.PLAIN, type, type.kind() == Kind.LONG);
    }

    /** The narrowest shape that takes the values of both. */
    static Shape or(Shape one, Shape other) {
        if (one == Vague.ONLY_NULLS || one.equals(other)) {
            return other;
        }
        if (other == Vague.ONLY_NULLS) {
            return one;
        }
        if (one instanceof Scalar first && other instanceof Scalar second) {
            if (first.format() == Format.DEBEZIUM_DECIMAL && second.format() == Format.DEBEZIUM_DECIMAL) {
                return first.type().scale() > second.type().scale() ? first : second;
            }
            return wider(first.written(), second.written(), first.outgrowsADouble() || second.outgrowsADouble());
        }
        if (one instanceof Elements first && other instanceof Elements second) {
            return new Elements(or(first.element(), second.element()));
        }
        if (one instanceof Fields first && other instanceof Fields second) {
            Fields all = new Fields(union(first.byName(), second.byName()), first.declared() || second.declared());
            boolean keepsGrowing = all.byName().size() > Math.max(first.byName().size(), MOST_UNDECLARED_FIELDS)
                    && all.byName().size() > 2 * second.byName().size();
            return keepsGrowing && !all.declared() ? all.asEntries() : all;
        }
        if (asMap(one) instanceof Entries first
                && asMap(other) instanceof Entries second
                && first.key().equals(second.key())) {
            return new Entries(first.key(), or(first.value(), second.value()));
        }
        return Vague.MIXED;
    }

    /** The fields of both, in the order in which they first appear. */
    static Map<String, Shape> union(Map<String, Shape> one, Map<String, Shape> other) {
        Map<String, Shape> all = new LinkedHashMap<>(one);
        other.forEach((name, shape) -> all.merge(name, shape, Shape::or));
        return all;
    }

    private static Shape asMap(Shape shape) {
        return shape instanceof Fields fields && !fields.declared() ? fields.asEntries() : shape;
    }

    private static Shape wider(ScalarType one, ScalarType other, boolean outgrowsADouble) {
        if (one.equals(other) || other.widensTo(one)) {
            return new Scalar(one, Format.PLAIN, one, outgrowsADouble);
        }
        if (one.widensTo(other)) {
            return new Scalar(other, Format.PLAIN, other, outgrowsADouble);
        }
        if ((one.equals(FRACTION.type()) && other.kind() == Kind.LONG)
                || (other.equals(FRACTION.type()) && one.kind() == Kind.LONG)) {
            return FRACTION;
        }
        List<Kind> numbers = List.of(Kind.INT, Kind.LONG, Kind.FLOAT, Kind.DOUBLE);
        return numbers.contains(one.kind()) && numbers.contains(other.kind()) && !outgrowsADouble
                ? of(Kind.DOUBLE)
                : Vague.MIXED;
    }
}
