package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.CodedInputStream;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Stamp;
import io.fedcat.model.Limits;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.propose.JsonShapes;
import io.fedcat.stores.propose.LogSample;
import io.fedcat.stores.propose.Shape;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;

/** Learns the shape of a topic's records from the newest of each partition. */
final class TopicSampler {
    private static final int RECORDS = 5000;
    private static final int GLANCED_LANES = 4;
    private static final int GLANCED_RECORDS = 32;
    private static final long MOST_BYTES = 64 << 20;

    private final WriterSchemas schemas;
    private final Map<Map.Entry<SchemaName, String>, Optional<WriterSchema>> asked = new HashMap<>();
    private final Map<String, Shape> valueFields = new LinkedHashMap<>();
    private final Map<String, Shape> keyFields = new LinkedHashMap<>();
    private int records;
    private int bad;
    private boolean hasJson;
    private @Nullable String reason;

    TopicSampler(WriterSchemas schemas) {
        this.schemas = schemas;
    }

    LogSample sample(Topic topic) {
        int partitions = topic.partitions();
        LaneVector starts = topic.starts(partitions);
        LaneVector ends = topic.ends(partitions);
        long bytes = 0;
        for (int lane = 0; lane < partitions && records + bad < RECORDS; lane++) {
            long from = Math.max(starts.get(lane), ends.get(lane) - Math.max(RECORDS / partitions, 100));
            try (Cursor cursor = new Cursor(topic, lane, from, ends.get(lane))) {
                for (ConsumerRecord<byte[], byte[]> record = cursor.next();
                        record != null && bytes < MOST_BYTES;
                        record = cursor.next()) {
                    add(new KafkaRecord.Consumed(record));
                    bytes += record.serializedValueSize();
                }
            }
        }
        return result(partitions, mayDeleteBySize(topic));
    }

    /** A reader needs no right to a topic's settings. */
    private static boolean mayDeleteBySize(Topic topic) {
        try {
            return new TopicPolicy(topic, topic.config()).deletesBySize();
        } catch (StoreException e) {
            if (e.getCause() instanceof AuthorizationException) {
                return true;
            }
            throw e;
        }
    }

    /** Whether most of the newest records that no ingest wrote name a schema. It asks no registry. */
    static boolean namesSchemas(Topic topic) {
        int partitions = topic.partitions();
        LaneVector starts = topic.starts(partitions);
        LaneVector ends = topic.ends(partitions);
        int lead = 0;
        for (int lane : IntStream.range(0, partitions)
                .filter(each -> ends.get(each) > starts.get(each))
                .limit(GLANCED_LANES)
                .toArray()) {
            try (Cursor cursor = new Cursor(
                    topic, lane, Math.max(starts.get(lane), ends.get(lane) - GLANCED_RECORDS), ends.get(lane))) {
                for (ConsumerRecord<byte[], byte[]> record = cursor.next(); record != null; record = cursor.next()) {
                    byte[] value = record.value();
                    if (value == null) {
                        continue;
                    }
                    if (record.headers().lastHeader(RecordDecoder.SCHEMA_HEADER) != null
                            || SchemaName.atStartOf(value, 0, value.length) != null) {
                        lead++;
                    } else if (value.length > 0
                            && value[0] == '{'
                            && !new String(value, ISO_8859_1).contains(Stamp.KEY)) {
                        lead--;
                    }
                }
            }
        }
        return lead > 0;
    }

    /** @throws StoreException if the registry cannot be asked, since a proposal would then lack fields */
    void add(KafkaRecord.Consumed record) {
        byte[] value = record.valueArray();
        if (value == null) {
            return;
        }
        try {
            addTo(valueFields, fieldsOf(value, record.header(RecordDecoder.SCHEMA_HEADER), "value"));
            records++;
        } catch (IllegalArgumentException e) {
            reason = bad++ == 0 ? e.getMessage() : reason;
            return;
        }
        byte[] key = record.key();
        // Only a change stream's keys matter, and those of other topics can be any bytes.
        if (key != null && (valueFields.containsKey("op") || valueFields.containsKey("payload"))) {
            try {
                addTo(
                        keyFields,
                        fieldsOf(key, record.header(RecordDecoder.SCHEMA_HEADER.replace("value", "key")), "key"));
            } catch (IllegalArgumentException | StoreException hasNoFields) {
                // No column is proposed as a key then.
            }
        }
    }

    LogSample result(int lanes) {
        return result(lanes, false);
    }

    private LogSample result(int lanes, boolean deletesBySize) {
        return new LogSample(lanes, valueFields, keyFields, records, bad, reason, hasJson, deletesBySize);
    }

    private static void addTo(Map<String, Shape> known, Map<String, Shape> found) {
        found.forEach((name, shape) -> known.merge(name, shape, Shape::or));
        Limits.atMost("fields in the topic's records", known.size(), Limits.COLUMNS_PER_TABLE);
    }

    private Map<String, Shape> fieldsOf(byte[] bytes, byte @Nullable [] header, String part) {
        byte[] naming = header == null ? bytes : header;
        SchemaName name = SchemaName.atStartOf(naming, 0, naming.length);
        if (name == null) {
            return ofJson(bytes, 0, part);
        }
        WriterSchema schema = asked.computeIfAbsent(Map.entry(name, part), unseen -> find(name, part))
                .orElseThrow(() -> new IllegalArgumentException("expected a known schema; found another"));
        if (schema instanceof WriterSchema.Avro avro) {
            return AvroShapes.fieldsOf(avro.schema());
        }
        if (schema instanceof WriterSchema.Protobuf protobuf) {
            try {
                return ProtobufShapes.fieldsOf(ProtobufRecords.messageOf(
                        protobuf.file(),
                        CodedInputStream.newInstance(naming, name.length(), naming.length - name.length())));
            } catch (IOException | IndexOutOfBoundsException e) {
                throw new IllegalArgumentException("expected a Protobuf message of its schema; " + e, e);
            }
        }
        int skipped = header == null ? name.length() : 0;
        return ofJson(bytes, skipped, part);
    }

    private Map<String, Shape> ofJson(byte[] bytes, int start, String part) {
        Map<String, Shape> fields = new LinkedHashMap<>(JsonShapes.fieldsOf(bytes, start, bytes.length - start));
        hasJson |= part.equals("value") && fields.remove(Stamp.KEY) == null;
        return fields;
    }

    private Optional<WriterSchema> find(SchemaName name, String part) {
        return name instanceof SchemaName.Fingerprint print
                ? Optional.ofNullable(schemas.byFingerprint().get(print.fingerprint()))
                        .map(WriterSchema.Avro::new)
                : schemas.registeredNow((SchemaName.Registered) name, part);
    }
}
