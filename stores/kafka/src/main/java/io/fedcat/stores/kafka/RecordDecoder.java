package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.error.UnreadableRecordException;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.JsonRecords;
import io.fedcat.stores.row.Projection;
import java.util.Map;
import java.util.Optional;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Decodes each record under the schema that its writer named, so one topic may have several formats. As for Confluent's
 * clients, a name in the last header {@value #SCHEMA_HEADER} goes before one at the start of the value. A record that
 * names none is JSON. One thread at a time may use it.
 */
final class RecordDecoder {
    static final String SCHEMA_HEADER = "__value_schema_id";

    /** The clients of Apicurio's, Cloudera's and Azure's registries name a schema in a header of these, whose value begins so. */
    private static final Map<String, String> FOREIGN_SCHEMA_HEADERS = Map.of(
            "apicurio.value.globalId", "",
            "apicurio.value.contentId", "",
            "apicurio.value.artifactId", "",
            "value.schema.version.id", "",
            "content-type", "avro/binary+");

    private record Named(SchemaName name, WriterSchema schema) {}

    private final Projection columns;
    private final WriterSchemas schemas;
    private final JsonRecords json;
    private final AvroRecords avro;

    /** Kept for one range only, since a producer may add a schema with a known fingerprint before it writes the next. */
    private Map<Long, Schema> byFingerprint = Map.of();

    private @Nullable Named last;

    RecordDecoder(Projection columns, WriterSchemas schemas) {
        this.columns = columns;
        this.schemas = schemas;
        this.json = columns.json();
        this.avro = new AvroRecords(columns);
    }

    /** A tombstone adds no row. */
    void decode(KafkaRecord record, Batch.Builder batch) {
        int lane = record.lane();
        long position = record.offset();
        byte[] value = record.valueArray();
        if (value == null) {
            return;
        }
        SchemaName inHeader = record.hasHeaders() ? nameInHeader(record) : null;
        SchemaName name = inHeader == null ? nameInValue(record, value) : inHeader;
        int skipped = inHeader == null && name != null ? name.length() : 0;
        int start = record.valueStart() + skipped;
        int length = record.valueLength() - skipped;
        if (name != null && schemaOf(name, lane, position) instanceof WriterSchema.Avro written) {
            avro.decode(lane, position, written.schema(), value, start, length, batch);
        } else {
            json.decode(lane, position, value, start, length, batch);
        }
    }

    private WriterSchema schemaOf(SchemaName name, int lane, long position) {
        if (last == null || !last.name().equals(name)) {
            last = new Named(
                    name,
                    find(name, lane, position)
                            .orElseThrow(() -> columns.misfit(
                                    lane,
                                    position,
                                    "expected Avro under a known schema; found another. If it is a producer's new one, add it to the registry"
                                            + " or the directory")));
        }
        return last.schema();
    }

    private @Nullable SchemaName nameInHeader(KafkaRecord record) {
        byte[] header = record.header(SCHEMA_HEADER);
        if (header == null) {
            return null;
        }
        if (SchemaName.atStartOf(header, 0, header.length) instanceof SchemaName.Registered name) {
            return name;
        }
        throw columns.misfit(
                record.lane(),
                record.offset(),
                "expected a schema's id or GUID in the header %s; found other bytes".formatted(SCHEMA_HEADER));
    }

    /** Bare Avro that begins with nulls or zeros looks like a name, so a header that says it is bare must be heeded. */
    private @Nullable SchemaName nameInValue(KafkaRecord record, byte[] value) {
        SchemaName name = SchemaName.atStartOf(value, record.valueStart(), record.valueLength());
        if (name != null && record.hasHeaders()) {
            FOREIGN_SCHEMA_HEADERS.forEach((header, beginning) -> {
                byte[] found = record.header(header);
                if (found != null && new String(found, ISO_8859_1).startsWith(beginning)) {
                    throw columns.misfit(
                            record.lane(),
                            record.offset(),
                            "expected a schema that is named as Confluent's clients name it; found one in the header "
                                    + header);
                }
            });
        }
        return name;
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
