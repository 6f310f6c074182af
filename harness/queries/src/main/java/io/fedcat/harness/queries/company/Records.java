package io.fedcat.harness.queries.company;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Timestamp;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/** A topic's columns, schema and records. Avro and Protobuf name their schema in a registry, as Confluent's serializers do. */
final class Records {
    private static final byte[] GARBAGE = "{not a record".getBytes(UTF_8);
    private static final int PROTOBUF_BUFFER = 128;
    private static final List<Field> USUAL = List.of(
            new Field("event_id", "long"),
            new Field("account", "long"),
            new Field("event_time", "timestamptz"),
            new Field("amount", "long"),
            new Field("status", "string"));

    /** @param type as Iceberg names it */
    record Field(String name, String type) {}

    private Records() {}

    static List<Field> fieldsOf(Topic topic) {
        return IntStream.range(0, width(topic)).mapToObj(Records::field).toList();
    }

    /** Each topic has a schema of its own. */
    static int schemaIdOf(Topic topic) {
        return topic.number + 1;
    }

    /** As a registry gives it. */
    static Map<String, String> schemaOf(Topic topic) {
        return topic.format == Workload.Format.protobuf
                ? Map.of(
                        "schemaType",
                        "PROTOBUF",
                        "schema",
                        Base64.getEncoder().encodeToString(protobufSchema(topic).toByteArray()))
                : Map.of("schema", avroSchema(topic).toString());
    }

    static byte[] keyOf(Topic topic, long event) {
        return Long.toString(topic.accountOf(event)).getBytes(UTF_8);
    }

    /** @param amount the event's, unless an error is planted */
    static byte @Nullable [] valueOf(Topic topic, long event, long amount) {
        if (topic.isBad(event)) {
            return GARBAGE;
        }
        if (topic.isTombstone(event)) {
            return null;
        }
        List<Object> values = new ArrayList<>(List.of(
                event,
                topic.accountOf(event),
                Instant.ofEpochMilli(System.currentTimeMillis()),
                amount,
                topic.statusOf(event)));
        for (int column = values.size(); column < width(topic); column++) {
            values.add(topic.remarkOf(event, column));
        }
        try {
            return switch (topic.format) {
                case json -> json(values);
                case avro -> avro(values, header(topic));
                case protobuf -> protobuf(values, header(topic));
            };
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int width(Topic topic) {
        return USUAL.size() + topic.group.extraColumns;
    }

    private static Field field(int column) {
        return column < USUAL.size() ? USUAL.get(column) : new Field("remark_" + column, "string");
    }

    private static ByteArrayOutputStream header(Topic topic) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.writeBytes(ByteBuffer.allocate(1 + Integer.BYTES)
                .put((byte) 0)
                .putInt(schemaIdOf(topic))
                .array());
        return bytes;
    }

    /** No value needs escaping. */
    private static byte[] json(List<Object> values) {
        StringBuilder text = new StringBuilder();
        for (int column = 0; column < values.size(); column++) {
            String quote = values.get(column) instanceof Long ? "" : "\"";
            text.append(column == 0 ? "{\"" : ",\"")
                    .append(field(column).name())
                    .append("\":");
            text.append(quote).append(values.get(column)).append(quote);
        }
        return text.append('}').toString().getBytes(UTF_8);
    }

    private static byte[] avro(List<Object> values, ByteArrayOutputStream bytes) throws IOException {
        BinaryEncoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
        for (Object value : values) {
            if (value instanceof String text) {
                out.writeString(text);
            } else {
                out.writeLong(value instanceof Instant time ? time.toEpochMilli() : (Long) value);
            }
        }
        return bytes.toByteArray();
    }

    private static byte[] protobuf(List<Object> values, ByteArrayOutputStream bytes) throws IOException {
        // It names the schema's first message.
        bytes.write(0);
        CodedOutputStream out = CodedOutputStream.newInstance(bytes, PROTOBUF_BUFFER);
        for (int tag = 1; tag <= values.size(); tag++) {
            Object value = values.get(tag - 1);
            if (value instanceof String text) {
                out.writeString(tag, text);
            } else if (value instanceof Instant time) {
                out.writeMessage(
                        tag,
                        Timestamp.newBuilder()
                                .setSeconds(time.getEpochSecond())
                                .setNanos(time.getNano())
                                .build());
            } else {
                out.writeInt64(tag, (Long) value);
            }
        }
        out.flush();
        return bytes.toByteArray();
    }

    private static Schema avroSchema(Topic topic) {
        List<Schema.Field> fields = fieldsOf(topic).stream()
                .map(field -> new Schema.Field(
                        field.name(),
                        switch (field.type()) {
                            case "timestamptz" ->
                                LogicalTypes.timestampMillis().addToSchema(Schema.create(Schema.Type.LONG));
                            case "long" -> Schema.create(Schema.Type.LONG);
                            default -> Schema.create(Schema.Type.STRING);
                        }))
                .toList();
        return Schema.createRecord("Event", null, topic.name(), false, fields);
    }

    private static FileDescriptorProto protobufSchema(Topic topic) {
        DescriptorProto.Builder message = DescriptorProto.newBuilder().setName("Event");
        for (Field field : fieldsOf(topic)) {
            FieldDescriptorProto.Builder described =
                    FieldDescriptorProto.newBuilder().setName(field.name()).setNumber(message.getFieldCount() + 1);
            message.addField(
                    switch (field.type()) {
                        case "timestamptz" ->
                            described
                                    .setType(FieldDescriptorProto.Type.TYPE_MESSAGE)
                                    .setTypeName(".google.protobuf.Timestamp");
                        case "long" -> described.setType(FieldDescriptorProto.Type.TYPE_INT64);
                        default -> described.setType(FieldDescriptorProto.Type.TYPE_STRING);
                    });
        }
        return FileDescriptorProto.newBuilder()
                .setSyntax("proto3")
                .setPackage(topic.name())
                .addDependency("google/protobuf/timestamp.proto")
                .addMessageType(message)
                .build();
    }
}
