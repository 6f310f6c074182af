package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.error.UnreadableRecordException;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.JsonRecords;
import io.fedcat.stores.row.Projection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Decodes each record under the schema that its writer named, so one topic may have several formats. As for Confluent's
 * clients, a name in the last header {@value #SCHEMA_HEADER} goes before one at the start of the value. A record that
 * names none is JSON. One thread at a time may use it.
 */
final class RecordDecoder {
    static final String SCHEMA_HEADER = "__value_schema_id";

    /** The clients of Apicurio's and Cloudera's registries name a schema in these. */
    private static final Set<String> FOREIGN_SCHEMA_HEADERS = Set.of(
            "apicurio.value.globalId",
            "apicurio.value.contentId",
            "apicurio.value.artifactId",
            "value.schema.version.id");

    private final Projection columns;
    private final WriterSchemas schemas;
    private final JsonRecords json;
    private final AvroRecords avro;

    /** Kept for one range only, since a producer may add a schema with a known fingerprint before it writes the next. */
    private Map<Long, Schema> byFingerprint = Map.of();

    RecordDecoder(Projection columns, WriterSchemas schemas) {
        this.columns = columns;
        this.schemas = schemas;
        this.json = columns.json();
        this.avro = new AvroRecords(columns);
    }

    void decode(ConsumerRecord<byte[], byte[]> record, Batch.Builder batch) {
        int lane = record.partition();
        long position = record.offset();
        byte[] value = record.value();
        if (value == null) {
            throw columns.misfit(lane, position, "expected a value; found a tombstone");
        }
        SchemaName inHeader = nameInHeader(record);
        SchemaName name = inHeader == null ? nameInValue(record) : inHeader;
        if (name == null) {
            json.decode(lane, position, value, 0, value.length, batch);
            return;
        }
        WriterSchema schema = find(name, lane, position)
                .orElseThrow(() -> columns.misfit(
                        lane,
                        position,
                        "expected Avro under a known schema; found another. If it is a producer's new one, add it to the registry"
                                + " or the directory"));
        int start = inHeader == null ? name.length() : 0;
        if (schema instanceof WriterSchema.Avro written) {
            avro.decode(lane, position, written.schema(), value, start, batch);
        } else {
            json.decode(lane, position, value, start, value.length - start, batch);
        }
    }

    private @Nullable SchemaName nameInHeader(ConsumerRecord<byte[], byte[]> record) {
        Header header = record.headers().lastHeader(SCHEMA_HEADER);
        if (header == null || header.value() == null) {
            return null;
        }
        if (SchemaName.atStartOf(header.value()) instanceof SchemaName.Registered name) {
            return name;
        }
        throw columns.misfit(
                record.partition(),
                record.offset(),
                "expected a schema's id or GUID in the header %s; found other bytes".formatted(SCHEMA_HEADER));
    }

    /** Bare Avro that begins with nulls or zeros looks like a name, so a header that says it is bare must be heeded. */
    private @Nullable SchemaName nameInValue(ConsumerRecord<byte[], byte[]> record) {
        SchemaName name = SchemaName.atStartOf(record.value());
        if (name != null) {
            for (Header header : record.headers()) {
                if (namesForeignSchema(header)) {
                    throw columns.misfit(
                            record.partition(),
                            record.offset(),
                            "expected a schema that is named as Confluent's clients name it; found one in the header "
                                    + header.key());
                }
            }
        }
        return name;
    }

    /** Azure's clients name it in the content type. */
    private static boolean namesForeignSchema(Header header) {
        return header.value() != null
                && (FOREIGN_SCHEMA_HEADERS.contains(header.key())
                        || (header.key().equals("content-type")
                                && new String(header.value(), ISO_8859_1).startsWith("avro/binary+")));
    }

    private Optional<WriterSchema> find(SchemaName name, int lane, long position) {
        try {
            if (name instanceof SchemaName.Registered registered) {
                return schemas.registered(registered);
            }
            long fingerprint = ((SchemaName.Fingerprint) name).fingerprint();
            if (!byFingerprint.containsKey(fingerprint)) {
                byFingerprint = schemas.byFingerprint();
            }
            return Optional.ofNullable(byFingerprint.get(fingerprint)).map(WriterSchema.Avro::new);
        } catch (StoreException e) {
            // Any stray record may begin as Avro does, so this must not fail the records around it.
            throw new UnreadableRecordException(lane, position, e);
        }
    }
}
