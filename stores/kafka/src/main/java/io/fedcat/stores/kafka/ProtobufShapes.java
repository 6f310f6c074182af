package io.fedcat.stores.kafka;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.fedcat.model.Limits;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ColumnType.Kind;
import io.fedcat.stores.propose.Shape;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** The shapes of what {@link ProtobufValues} gives for a message. */
final class ProtobufShapes {
    private final Set<Descriptor> enclosing = new HashSet<>();

    /** A few messages that name each other can stand for billions of fields. */
    private int fieldsLeft = Limits.COLUMNS_PER_TABLE / 4;

    private ProtobufShapes() {}

    static Map<String, Shape> fieldsOf(Descriptor message) {
        return new ProtobufShapes().fields(message);
    }

    private Map<String, Shape> fields(Descriptor message) {
        Map<String, Shape> fields = new LinkedHashMap<>();
        fieldsLeft -= message.getFields().size();
        enclosing.add(message);
        message.getFields().forEach(field -> fields.put(field.getName(), of(field)));
        enclosing.remove(message);
        return fields;
    }

    private Shape of(FieldDescriptor field) {
        if (field.isMapField()) {
            Descriptor entry = field.getMessageType();
            Shape.Scalar key = (Shape.Scalar) single(entry.findFieldByNumber(1));
            return new Shape.Entries(key.type(), single(entry.findFieldByNumber(2)));
        }
        return field.isRepeated() ? new Shape.Elements(single(field)) : single(field);
    }

    private Shape single(FieldDescriptor field) {
        return switch (ProtobufDialects.typeOf(field)) {
            case BOOL -> Shape.of(Kind.BOOLEAN);
            case INT32, SINT32, SFIXED32 -> Shape.of(Kind.INT);
            case INT64, SINT64, SFIXED64, UINT32, FIXED32 -> Shape.of(Kind.LONG);
            case UINT64, FIXED64 -> Shape.of(ColumnType.decimal(20, 0));
            case FLOAT -> Shape.of(Kind.FLOAT);
            case DOUBLE -> Shape.of(Kind.DOUBLE);
            case STRING, ENUM -> Shape.TEXT;
            case BYTES -> Shape.of(Kind.BINARY);
            case MESSAGE, GROUP -> of(field.getMessageType());
        };
    }

    private Shape of(Descriptor message) {
        if (ProtobufValues.isWrapper(message)) {
            return single(message.findFieldByNumber(1));
        }
        return switch (message.getFullName()) {
            case "google.protobuf.Timestamp" -> Shape.of(Kind.TIMESTAMPTZ);
            case "google.type.Date" -> Shape.of(Kind.DATE);
            case "google.type.TimeOfDay" -> Shape.of(Kind.TIME);
            case "confluent.type.Decimal" -> AvroShapes.ANY_DECIMAL;
            case "google.protobuf.Struct", "google.protobuf.ListValue" -> Shape.TEXT;
            case "google.protobuf.Value" -> Shape.Vague.MIXED;
            default ->
                fieldsLeft <= 0 || enclosing.contains(message) ? Shape.TEXT : new Shape.Fields(fields(message), true);
        };
    }
}
