package io.fedcat.harness.queries.tidewater;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.message.BinaryMessageEncoder;

/** Turns an event into a record's value. One thread at a time may use an encoder. */
interface RecordEncoder {
    byte[] encode(Event event);

    static RecordEncoder of(Traffic traffic) {
        List<Event.Column> columns = Event.columns(traffic.extraColumns);
        return switch (traffic.format) {
            case json -> json(columns);
            case avro -> avro(avroSchema(columns));
        };
    }

    static Schema avroSchema(List<Event.Column> columns) {
        List<Schema.Field> fields = columns.stream()
                .map(column -> new Schema.Field(
                        column.name(),
                        column.type().equals("timestamptz")
                                ? LogicalTypes.timestampMicros().addToSchema(Schema.create(Schema.Type.LONG))
                                : new Schema.Parser().parse('"' + column.type() + '"')))
                .toList();
        return Schema.createRecord("ShipmentEvent", null, "tidewater", false, fields);
    }

    /** No value of an event needs escaping. */
    private static RecordEncoder json(List<Event.Column> columns) {
        StringBuilder text = new StringBuilder();
        return event -> {
            text.setLength(0);
            for (int column = 0; column < columns.size(); column++) {
                Object value = event.get(column);
                String quote = value instanceof Number ? "" : "\"";
                text.append(column == 0 ? "{\"" : ",\"")
                        .append(columns.get(column).name())
                        .append("\":");
                text.append(quote).append(value).append(quote);
            }
            return text.append('}').toString().getBytes(UTF_8);
        };
    }

    /** Avro's single-object encoding. */
    private static RecordEncoder avro(Schema schema) {
        BinaryMessageEncoder<GenericRecord> encoder = new BinaryMessageEncoder<>(GenericData.get(), schema, false);
        GenericRecord record = new GenericData.Record(schema);
        return event -> {
            for (int column = 0; column < schema.getFields().size(); column++) {
                Object value = event.get(column);
                record.put(
                        column, value instanceof Instant time ? ChronoUnit.MICROS.between(Instant.EPOCH, time) : value);
            }
            try {
                ByteBuffer encoded = encoder.encode(record);
                byte[] bytes = new byte[encoded.remaining()];
                encoded.get(bytes);
                return bytes;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }
}
