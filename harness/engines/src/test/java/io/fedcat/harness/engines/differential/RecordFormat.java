package io.fedcat.harness.engines.differential;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.fedcat.harness.engines.differential.TableModel.Row;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.table.Table;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How a producer encodes rows as the records of a log. None of fedcat's code takes part. */
interface RecordFormat {
    RecordFormat JSON = table -> {
        Map<String, String> fields = logFields(table);
        return row -> {
            Map<String, Object> record = new HashMap<>();
            row.values().forEach((column, value) -> put(record, requireNonNull(fields.get(column)), value));
            return json(record).toString().getBytes(StandardCharsets.UTF_8);
        };
    };

    /** An encoder for the table's present schema and mapping. */
    Function<Row, byte[]> encoder(Table table);

    /** The nearest row that the format can hold. */
    default Row fit(Row row, TableModel table) {
        return row;
    }

    /** JSON as Confluent's serializer for JSON Schema frames it. */
    static RecordFormat withJsonSchema(StandIns registry) {
        int id = registry.register("JSON", "{\"type\": \"object\"}");
        return table -> JSON.encoder(table).andThen(json -> framed(id, json));
    }

    static byte[] framed(int schemaId, byte[] value) {
        return ByteBuffer.allocate(1 + Integer.BYTES + value.length)
                .put((byte) 0)
                .putInt(schemaId)
                .put(value)
                .array();
    }

    /** As in JSON, but a string has no quotes. */
    static String text(Object value) {
        JsonNode json = node(value);
        return json.isTextual() ? json.textValue() : json.toString();
    }

    /** A mapping that has times and decimals written as Debezium writes them. The key, UUIDs and bytes are outside the record's value. */
    static Map<String, String> asDebezium(List<ColumnSpec> columns) {
        Map<String, String> mapping = new HashMap<>();
        for (ColumnSpec column : columns) {
            String type = column.type().toString();
            String format = type.startsWith("time")
                    ? "epoch_micros"
                    : type.equals("date") ? "epoch_days" : type.startsWith("decimal") ? "debezium_decimal" : null;
            if (format != null) {
                mapping.put(column.name(), "%s(raw_%s)".formatted(format, column.name()));
            } else if (column.key()) {
                mapping.put(column.name(), "record_key()");
            } else if (type.equals("uuid") || type.equals("binary")) {
                mapping.put(column.name(), "record_header(%s)".formatted(column.name()));
            }
        }
        return mapping;
    }

    private static void put(Map<String, Object> record, String field, Object value) {
        if (field.startsWith("record_")) {
            return;
        }
        if (field.endsWith(")")) {
            record.put(field.substring(field.indexOf('(') + 1, field.length() - 1), AvroFormat.underlying(value));
        } else {
            record.put(field, value);
        }
    }

    /** The log's field for each column. */
    static Map<String, String> logFields(Table table) {
        Map<String, String> fields = new HashMap<>();
        IntStream.range(0, table.schema().columns().size())
                .forEach(i -> fields.put(
                        table.schema().columns().get(i).name(),
                        table.source("log").mapping().get(i).name()));
        return fields;
    }

    static ObjectNode json(Map<?, ?> values) {
        ObjectNode object = JsonNodeFactory.instance.objectNode();
        values.forEach((key, value) -> object.set((String) key, node(value)));
        return object;
    }

    private static JsonNode node(@Nullable Object value) {
        JsonNodeFactory nodes = JsonNodeFactory.instance;
        if (value == null) {
            return nodes.nullNode();
        } else if (value instanceof Map<?, ?> entries) {
            return json(entries);
        } else if (value instanceof List<?> elements) {
            return nodes.arrayNode()
                    .addAll(elements.stream().map(RecordFormat::node).toList());
        } else if (value instanceof Boolean
                || (value instanceof Number number && Double.isFinite(number.doubleValue()))) {
            return nodes.rawValueNode(new RawValue(SqlValues.text(value)));
        } else if (value instanceof Instant time && time.getEpochSecond() % 3 == 1) {
            return nodes.textNode(
                    DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.atOffset(ZoneOffset.ofHoursMinutes(-9, -30))));
        }
        return nodes.textNode(value instanceof TemporalAccessor time ? iso(time) : SqlValues.text(value));
    }

    /** Java's own text leaves out seconds that are zero. */
    private static String iso(TemporalAccessor time) {
        return time instanceof LocalDateTime ? DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time) : time.toString();
    }
}
