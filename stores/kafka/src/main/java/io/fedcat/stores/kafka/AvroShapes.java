package io.fedcat.stores.kafka;

import io.fedcat.model.Limits;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ColumnType.Kind;
import io.fedcat.stores.propose.Shape;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;

/** The shapes that {@link AvroColumns} reads a schema's values as. */
final class AvroShapes {
    private static final int MOST_DIGITS = 38;

    /** For a decimal whose values each have their own scale. */
    static final Shape ANY_DECIMAL = Shape.of(ColumnType.decimal(MOST_DIGITS, 18));

    private final Set<String> enclosing = new HashSet<>();

    /** A few records that name each other can stand for billions of fields. */
    private int fieldsLeft = Limits.COLUMNS_PER_TABLE / 4;

    private AvroShapes() {}

    /** A union has the fields of all its records. */
    static Map<String, Shape> fieldsOf(Schema schema) {
        AvroShapes shapes = new AvroShapes();
        return recordsOf(schema)
                .map(shapes::fields)
                .reduce(Shape::union)
                .orElseThrow(() -> new IllegalArgumentException("expected an Avro record; found " + schema.getName()));
    }

    /** The schema if it is a record, or the records among its branches. */
    static Stream<Schema> recordsOf(Schema schema) {
        return (schema.isUnion() ? schema.getTypes().stream() : Stream.of(schema))
                .filter(branch -> branch.getType() == Schema.Type.RECORD);
    }

    private Map<String, Shape> fields(Schema record) {
        Map<String, Shape> fields = new LinkedHashMap<>();
        fieldsLeft -= record.getFields().size();
        enclosing.add(record.getFullName());
        record.getFields().forEach(field -> fields.put(field.name(), of(field.schema())));
        enclosing.remove(record.getFullName());
        return fields;
    }

    private Shape of(Schema schema) {
        Kind meant = AvroColumns.kindNamedByDebezium(schema);
        if (meant != null) {
            return meant == Kind.DECIMAL ? ANY_DECIMAL : Shape.of(meant);
        }
        if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
            return decimal.getPrecision() <= MOST_DIGITS
                    ? Shape.of(ColumnType.decimal(decimal.getPrecision(), decimal.getScale()))
                    : Shape.Vague.MIXED;
        }
        return switch (schema.getLogicalType() == null
                ? ""
                : schema.getLogicalType().getName()) {
            case "big-decimal" -> ANY_DECIMAL;
            case "uuid" -> Shape.of(Kind.UUID);
            case "date" -> Shape.of(Kind.DATE);
            case "time-millis", "time-micros" -> Shape.of(Kind.TIME);
            case "timestamp-millis", "timestamp-micros", "timestamp-nanos" -> Shape.of(Kind.TIMESTAMPTZ);
            case "local-timestamp-millis", "local-timestamp-micros", "local-timestamp-nanos" ->
                Shape.of(Kind.TIMESTAMP);
            default -> plain(schema);
        };
    }

    private Shape plain(Schema schema) {
        return switch (schema.getType()) {
            case NULL -> Shape.Vague.ONLY_NULLS;
            case BOOLEAN -> Shape.of(Kind.BOOLEAN);
            case INT -> Shape.of(Kind.INT);
            case LONG -> Shape.of(Kind.LONG);
            case FLOAT -> Shape.of(Kind.FLOAT);
            case DOUBLE -> Shape.of(Kind.DOUBLE);
            case STRING, ENUM ->
                "io.debezium.time.ZonedTimestamp".equals(schema.getProp("connect.name"))
                        ? Shape.of(Kind.TIMESTAMPTZ)
                        : Shape.TEXT;
            case BYTES, FIXED -> Shape.of(Kind.BINARY);
            case ARRAY -> new Shape.Elements(of(schema.getElementType()));
            case MAP -> new Shape.Entries(Shape.TEXT.type(), of(schema.getValueType()));
            case UNION -> schema.getTypes().stream().map(this::of).reduce(Shape.Vague.ONLY_NULLS, Shape::or);
            case RECORD ->
                fieldsLeft <= 0 || enclosing.contains(schema.getFullName())
                        ? Shape.TEXT
                        : new Shape.Fields(fields(schema), true);
        };
    }
}
