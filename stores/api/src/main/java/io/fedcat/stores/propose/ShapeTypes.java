package io.fedcat.stores.propose;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.LogField.Format;
import java.util.List;
import java.util.stream.Stream;

/** The type and the format with which one column reads a shape. */
final class ShapeTypes {
    /** What lies deeper is kept as JSON text. */
    private static final int DEEPEST = 16;

    private ShapeTypes() {}

    /** A format applies to all the times in a column, so they get one only if they agree. */
    static Format formatOf(Shape shape) {
        if (shape == Shape.Vague.MIXED) {
            return Format.JSON_TEXT;
        }
        if (scalarsIn(shape, 0).anyMatch(scalar -> scalar.format() == Format.DEBEZIUM_DECIMAL)
                && !typeOf(shape, Format.DEBEZIUM_DECIMAL).equals(typeOf(shape, Format.PLAIN))) {
            return Format.DEBEZIUM_DECIMAL;
        }
        List<Format> ofTimes = scalarsIn(shape, 0)
                .filter(scalar -> LogField.isTemporal(scalar.type().kind()))
                .map(Shape.Scalar::format)
                .distinct()
                .toList();
        Format format = ofTimes.size() == 1 ? ofTimes.get(0) : Format.PLAIN;
        return typeOf(shape, format).equals(typeOf(shape, Format.PLAIN)) ? Format.PLAIN : format;
    }

    static ColumnType typeOf(Shape shape, Format format) {
        return typeOf(shape, format, 0);
    }

    private static ColumnType typeOf(Shape shape, Format format, int depth) {
        if (shape instanceof Shape.Scalar scalar) {
            return scalar.format() == Format.PLAIN || scalar.format() == format ? scalar.type() : scalar.written();
        }
        List<Shape> parts = partsOf(shape);
        if (parts.isEmpty() || parts.contains(Shape.Vague.MIXED) || depth == DEEPEST) {
            return Shape.TEXT.type();
        }
        if (shape instanceof Shape.Fields fields) {
            return structOf(fields, format, depth);
        }
        ColumnType inner = typeOf(parts.get(0), format, depth + 1);
        return shape instanceof Shape.Entries entries
                ? new NestedType.MapOf(0, entries.key(), 0, inner)
                : new NestedType.ListOf(0, inner);
    }

    private static ColumnType structOf(Shape.Fields fields, Format format, int depth) {
        if (!areNamesOfAStruct(fields)) {
            return fields.declared() ? Shape.TEXT.type() : typeOf(fields.asEntries(), format, depth);
        }
        return new NestedType.Struct(fields.byName().entrySet().stream()
                .map(field -> new NestedType.Child(0, field.getKey(), typeOf(field.getValue(), format, depth + 1)))
                .toList());
    }

    private static boolean areNamesOfAStruct(Shape.Fields fields) {
        try {
            new NestedType.Struct(fields.byName().keySet().stream()
                    .map(name -> new NestedType.Child(0, name, Shape.TEXT.type()))
                    .toList());
            return true;
        } catch (CatalogException refused) {
            return false;
        }
    }

    private static Stream<Shape.Scalar> scalarsIn(Shape shape, int depth) {
        return shape instanceof Shape.Scalar scalar
                ? Stream.of(scalar)
                : partsOf(shape).stream().filter(part -> depth < DEEPEST).flatMap(part -> scalarsIn(part, depth + 1));
    }

    private static List<Shape> partsOf(Shape shape) {
        if (shape instanceof Shape.Fields fields) {
            return List.copyOf(fields.byName().values());
        }
        if (shape instanceof Shape.Entries entries) {
            return List.of(entries.value());
        }
        return shape instanceof Shape.Elements elements ? List.of(elements.element()) : List.of();
    }
}
