package io.fedcat.data.row;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.LogField.Format;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Kafka Connect may send a schema beside each JSON value. It tells that record's scales and units, which change with the source's columns,
 * so they go before the mapping's. It is safe for any number of threads.
 */
public final class ConnectSchemas {
    static final String PAYLOAD = "payload";

    private static final String CONNECTS = "org.apache.kafka.connect.data.";

    /** Debezium names these where Avro has logical types. Its timestamps have no zone. */
    private static final Map<String, Meaning> OF_DEBEZIUM = Map.of(
            "io.debezium.time.Date", new Meaning(ColumnType.Kind.DATE, Format.EPOCH_DAYS),
            "io.debezium.time.Time", new Meaning(ColumnType.Kind.TIME, Format.EPOCH_MILLIS),
            "io.debezium.time.MicroTime", new Meaning(ColumnType.Kind.TIME, Format.EPOCH_MICROS),
            "io.debezium.time.NanoTime", new Meaning(ColumnType.Kind.TIME, Format.EPOCH_NANOS),
            "io.debezium.time.Timestamp", new Meaning(ColumnType.Kind.TIMESTAMP, Format.EPOCH_MILLIS),
            "io.debezium.time.MicroTimestamp", new Meaning(ColumnType.Kind.TIMESTAMP, Format.EPOCH_MICROS),
            "io.debezium.time.NanoTimestamp", new Meaning(ColumnType.Kind.TIMESTAMP, Format.EPOCH_NANOS),
            "io.debezium.data.VariableScaleDecimal", new Meaning(ColumnType.Kind.DECIMAL, Format.DEBEZIUM_DECIMAL));

    private static final Map<String, Format> UNITS_OF_CONNECT = Map.of(
            CONNECTS + "Date",
            Format.EPOCH_DAYS,
            CONNECTS + "Time",
            Format.EPOCH_MILLIS,
            CONNECTS + "Timestamp",
            Format.EPOCH_MILLIS);

    private static final JsonMapper TREES = new JsonMapper(JsonRecords.JSON.copy());

    public record Meaning(ColumnType.Kind kind, Format format) {}

    /** @param ofColumns for each of the {@link #places}, its part of the schema */
    private record Parsed(
            ByteBuffer text,
            List<JsonNode> ofColumns,
            JsonNode root,
            @Nullable StatedFields stated) {}

    private record Envelope(JsonNode root) implements StatedFields.Written {
        @Override
        public boolean isScalar(String path) {
            JsonNode type = fieldAt(root, path).path("type");
            return type.isTextual() && !type.asText().equals("array");
        }

        @Override
        public boolean hasDefault(String path) {
            JsonNode field = fieldAt(root, path);
            return field.path("optional").asBoolean() && field.hasNonNull("default");
        }

        @Override
        public boolean lacksADefault(String path) {
            JsonNode field = fieldAt(root, path);
            return !field.isMissingNode() && !field.hasNonNull("default");
        }
    }

    private record Payload(JsonNode schema, JsonNode payload) implements StatedFields.Sent {
        @Override
        public boolean holdsItsDefault(String path) {
            return fieldAt(schema, path).path("default").equals(valueAt(path));
        }

        @Override
        public @Nullable Object valueAt(String path) {
            JsonNode value = payload.at("/" + path.replace('.', '/'));
            return value.isNull() || value.isMissingNode() ? null : value;
        }
    }

    private final List<LogField> fields;
    private final @Nullable ChangeRecords changes;

    /** The columns whose formats assume a scale or a unit. */
    private final int[] places;

    /** One record after the other repeats the same schema. */
    private volatile @Nullable Parsed last;

    ConnectSchemas(List<LogField> fields, @Nullable ChangeRecords changes) {
        this.changes = changes != null && changes.heedsSchemas() ? changes : null;
        this.fields = fields;
        this.places = IntStream.range(0, fields.size())
                .filter(place -> fields.get(place).part() == LogField.Part.VALUE)
                .filter(place ->
                        isAUnit(fields.get(place).format()) || fields.get(place).format() == Format.DEBEZIUM_DECIMAL)
                .toArray();
    }

    /** That of a type which Debezium names. */
    public static @Nullable Meaning meaningOf(String name) {
        return OF_DEBEZIUM.get(name);
    }

    /** The unit of a named type, if both it and the mapping have one. Otherwise it is the mapping's format. */
    public static Format formatOf(String name, Format mapped) {
        Meaning meaning = meaningOf(name);
        Format stated = meaning == null ? UNITS_OF_CONNECT.getOrDefault(name, mapped) : meaning.format();
        return isAUnit(mapped) && isAUnit(stated) ? stated : mapped;
    }

    static String withinPayload(String path) {
        return path.startsWith(PAYLOAD + ".") ? path.substring(PAYLOAD.length() + 1) : path;
    }

    boolean matter() {
        return places.length > 0 || changes != null;
    }

    /** Gives a record's values the scales and units that its schema states. */
    void applyTo(@Nullable Object[] values, ByteBuffer schema, ByteBuffer record, int lane, long position) {
        Parsed parsed = parse(schema);
        tellChanges(parsed, record, lane, position, values);
        for (int i = 0; i < places.length; i++) {
            if (values[places[i]] instanceof Encoded mapped) {
                JsonNode stated = parsed.ofColumns.get(i);
                JsonNode scale = stated.path("parameters").path("scale");
                values[places[i]] = new Encoded(
                        mapped.value(),
                        formatOf(stated.path("name").asText(), mapped.format()),
                        scale.isValueNode() ? scale.asInt() : null);
            }
        }
    }

    /** See {@link ChangeRecords#heed}. */
    private void tellChanges(Parsed parsed, ByteBuffer record, int lane, long position, @Nullable Object[] values) {
        if (changes != null && parsed.stated != null) {
            changes.heed(
                    parsed.stated,
                    lane,
                    position,
                    values,
                    () -> new Payload(parsed.root, treeOf(record).path(PAYLOAD)));
        }
    }

    private Parsed parse(ByteBuffer schema) {
        Parsed parsed = last;
        if (parsed == null || !parsed.text.equals(schema)) {
            JsonNode root = treeOf(schema);
            parsed = new Parsed(
                    ByteBuffer.wrap(Values.bytes(schema)),
                    IntStream.of(places)
                            .mapToObj(place ->
                                    elementsOf(fieldAt(root, fields.get(place).path())))
                            .toList(),
                    root,
                    changes == null ? null : changes.statedBy(new Envelope(root)));
            last = parsed;
        }
        return parsed;
    }

    /** @param json has been parsed once already */
    private static JsonNode treeOf(ByteBuffer json) {
        try {
            return TREES.readTree(Values.bytes(json));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static JsonNode fieldAt(JsonNode root, String path) {
        JsonNode found = root;
        for (String name : withinPayload(path).split("\\.", -1)) {
            found = found.path("fields")
                    .valueStream()
                    .filter(field -> field.path("field").asText().equals(name))
                    .findAny()
                    .orElse(MissingNode.getInstance());
        }
        return found;
    }

    private static JsonNode elementsOf(JsonNode field) {
        return field.has("items") ? elementsOf(field.get("items")) : field;
    }

    private static boolean isAUnit(Format format) {
        return format != Format.PLAIN && format.gives(ColumnType.Kind.DATE);
    }
}
