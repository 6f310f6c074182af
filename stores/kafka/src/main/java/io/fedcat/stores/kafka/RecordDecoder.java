package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.SchemaAwaitedException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.error.UnreadableRecordException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.DecodingTurn;
import io.fedcat.data.row.JsonRecords;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Undecodable;
import io.fedcat.model.table.LogField;
import io.fedcat.stores.propose.DeclaredFields;
import io.fedcat.stores.propose.FieldWatch;
import io.fedcat.stores.propose.PassingLook;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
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

    private record Named(SchemaName name, WriterSchema schema, Renames renames) {}

    private final Projection columns;
    private final WriterSchemas schemas;
    private final JsonRecords json;
    private final AvroRecords avro;
    private final @Nullable Envelopes envelopes;
    private final @Nullable Tombstones tombstones;
    private final String part;
    private final String schemaHeader;

    /** Kept for one fetch only, since a producer may add a schema with a known fingerprint before it writes the next. */
    private Map<Long, Schema> byFingerprint = Map.of();

    private final Set<Object> shown = new HashSet<>();
    private final Map<SchemaName, Named> named = new HashMap<>();
    private @Nullable Named last;

    RecordDecoder(Projection columns, WriterSchemas schemas) {
        this(columns, schemas, "value");
    }

    /** @param part "key" or "value", as headers name it */
    RecordDecoder(Projection columns, WriterSchemas schemas, String part) {
        this.columns = columns;
        this.schemas = schemas;
        this.json = columns.json();
        this.avro = new AvroRecords(columns);
        this.envelopes = Envelopes.of(columns, schemas);
        this.tombstones = Tombstones.of(columns, schemas);
        this.part = part;
        this.schemaHeader = SCHEMA_HEADER.replace("value", part);
    }

    /** A tombstone adds no row, but for a resolver. */
    void decode(KafkaRecord record, Batch.Builder batch) {
        byte[] value = record.valueArray();
        if (value != null) {
            decode(record, value, record.valueStart(), record.valueLength(), batch);
        } else if (tombstones != null) {
            tombstones.decode(record, batch);
        }
    }

    /** Decodes these bytes of a record. */
    void decode(KafkaRecord record, byte[] bytes, int start, int length, Batch.Builder batch) {
        int lane = record.lane();
        long position = record.offset();
        SchemaName inHeader = record.hasHeaders() ? nameInHeader(record) : null;
        SchemaName name = inHeader == null ? nameAtStart(record, bytes, start, length) : inHeader;
        int skipped = inHeader == null && name != null ? name.length() : 0;
        @Nullable Object[] outside = envelopes == null ? null : envelopes.valuesOf(record);
        WriterSchema schema = name == null ? null : schemaOf(name, lane, position);
        if (columns.undecodable() instanceof FieldWatch watch
                && !(watch.wantsJson() && (schema == null || schema instanceof WriterSchema.Json))) {
            if (schema != null && name != null) {
                show(watch::see, record, indexesOf(record, inHeader, bytes, start + skipped, length - skipped));
            }
            return;
        }
        try (DecodingTurn ignored = DecodingTurn.await(length)) {
            if (schema instanceof WriterSchema.Protobuf written) {
                ByteBuffer indexes = inHeader == null
                        ? null
                        : ByteBuffer.wrap(requireNonNull(record.header(schemaHeader)))
                                .position(inHeader.length());
                new ProtobufRecords(columns, requireNonNull(last).renames())
                        .decode(
                                lane,
                                position,
                                written.file(),
                                indexes,
                                ByteBuffer.wrap(bytes, start + skipped, length - skipped),
                                outside,
                                batch);
            } else if (schema instanceof WriterSchema.Avro written) {
                avro.decode(
                        lane,
                        position,
                        written.schema(),
                        requireNonNull(last).renames(),
                        bytes,
                        start + skipped,
                        length - skipped,
                        outside,
                        batch);
            } else {
                json.decode(lane, position, bytes, start + skipped, length - skipped, outside, columns.look(), batch);
                return;
            }
        }
        if (columns.look() instanceof PassingLook look
                && (schema instanceof WriterSchema.Protobuf || !shown.contains(name))) {
            show(look::see, record, indexesOf(record, inHeader, bytes, start + skipped, length - skipped));
        }
    }

    private ByteBuffer indexesOf(
            KafkaRecord record, @Nullable SchemaName inHeader, byte[] bytes, int from, int length) {
        return inHeader == null
                ? ByteBuffer.wrap(bytes, from, length)
                : ByteBuffer.wrap(requireNonNull(record.header(schemaHeader))).position(inHeader.length());
    }

    /** Shows the last schema's fields, once. One in Protobuf has them in the message to which the indexes lead. */
    private void show(Consumer<DeclaredFields> watch, KafkaRecord record, ByteBuffer indexes) {
        Named writer = requireNonNull(last);
        try {
            DeclaredFields fields = null;
            Object key = writer.name();
            if (writer.schema() instanceof WriterSchema.Protobuf written) {
                Descriptor message = ProtobufRecords.messageOf(written.file(), CodedInputStream.newInstance(indexes));
                key = message;
                fields = new WrittenFields.OfProtobuf(message, writer.renames());
            } else if (writer.schema() instanceof WriterSchema.Avro written) {
                fields = new WrittenFields.OfAvro(written.schema(), writer.renames());
            }
            if (fields != null && !shown.contains(key)) {
                watch.accept(fields);
                shown.add(key);
            }
        } catch (IOException | IndexOutOfBoundsException e) {
            throw columns.misfit(record.lane(), record.offset(), "expected a Protobuf message of its schema; " + e);
        } catch (StoreException e) {
            throw new UnreadableRecordException(record.lane(), record.offset(), e);
        }
    }

    Undecodable undecodable() {
        return columns.undecodable();
    }

    boolean namesASchema(KafkaRecord record, byte[] bytes) {
        return (record.hasHeaders() && nameInHeader(record) != null)
                || SchemaName.atStartOf(bytes, 0, bytes.length) != null;
    }

    /** Whether these bytes name a schema, and are an object, a record or a message under it. */
    boolean hasFields(KafkaRecord record, byte[] bytes) {
        SchemaName inHeader = record.hasHeaders() ? nameInHeader(record) : null;
        SchemaName name = inHeader == null ? SchemaName.atStartOf(bytes, 0, bytes.length) : inHeader;
        if (name == null) {
            return false;
        }
        WriterSchema schema = schemaOf(name, record.lane(), record.offset());
        if (schema instanceof WriterSchema.Avro written) {
            return AvroShapes.recordsOf(written.schema()).findAny().isPresent();
        }
        int start = inHeader == null ? name.length() : 0;
        return schema instanceof WriterSchema.Protobuf || (start < bytes.length && bytes[start] == '{');
    }

    private WriterSchema schemaOf(SchemaName name, int lane, long position) {
        if (last == null || !last.name().equals(name)) {
            last = named.computeIfAbsent(
                    name,
                    unseen -> withRenames(
                            name,
                            find(name, lane, position)
                                    .orElseThrow(() -> columns.misfit(
                                            lane,
                                            position,
                                            "expected a record under a known schema; found another. If it is a producer's new one, add it to the registry"
                                                    + " or the directory"))));
        }
        return last.schema();
    }

    private Named withRenames(SchemaName name, WriterSchema schema) {
        boolean onlyNames = columns.undecodable() instanceof FieldWatch watch && watch.wantsJson();
        RenameCandidates candidates = schema instanceof WriterSchema.Avro written
                ? new RenameCandidates(
                        written.schema(), columns, part.equals("key") ? LogField.Part.RECORD_KEY : LogField.Part.VALUE)
                : null;
        Renames.History history =
                areNeeded -> schemas.history(name, part, schema.recordName(), areNeeded && !onlyNames);
        return new Named(name, schema, new Renames(schema, history, candidates));
    }

    /** Begins the wait for the schemas that a later record seems to name. Returns whether that is of use for more records. */
    boolean lookAhead(KafkaRecord record) {
        Stream.of(record.header(schemaHeader), record.key())
                .filter(Objects::nonNull)
                .forEach(bytes -> meet(bytes, 0, bytes.length));
        byte[] value = record.valueArray();
        if (value != null) {
            meet(value, record.valueStart(), record.valueLength());
        }
        return schemas.mayMeetMore();
    }

    private void meet(byte[] bytes, int start, int length) {
        if (SchemaName.atStartOf(bytes, start, length) instanceof SchemaName.Registered name) {
            var unused = schemas.meet(name);
        }
    }

    private @Nullable SchemaName nameInHeader(KafkaRecord record) {
        byte[] header = record.header(schemaHeader);
        if (header == null) {
            return null;
        }
        if (SchemaName.atStartOf(header, 0, header.length) instanceof SchemaName.Registered name) {
            return name;
        }
        throw columns.misfit(
                record.lane(),
                record.offset(),
                "expected a schema's id or GUID in the header %s; found other bytes".formatted(schemaHeader));
    }

    /** Bare Avro that begins with nulls or zeros looks like a name, so a header that says it is bare must be heeded. */
    private @Nullable SchemaName nameAtStart(KafkaRecord record, byte[] bytes, int start, int length) {
        SchemaName name = SchemaName.atStartOf(bytes, start, length);
        if (name != null && record.hasHeaders()) {
            FOREIGN_SCHEMA_HEADERS.forEach((header, beginning) -> {
                byte[] found = record.header(header.replace("value", part));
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
                return schemas.registered(registered, part);
            }
            long fingerprint = ((SchemaName.Fingerprint) name).fingerprint();
            if (!byFingerprint.containsKey(fingerprint)) {
                byFingerprint = schemas.byFingerprint();
            }
            return Optional.ofNullable(byFingerprint.get(fingerprint)).map(WriterSchema.Avro::new);
        } catch (SchemaAwaitedException e) {
            MisfitException forNow =
                    columns.misfit(lane, position, "expected a record under a known schema; " + e.getMessage());
            forNow.initCause(e);
            throw forNow;
        } catch (StoreException e) {
            // Any stray record may begin as Avro does, so this must not fail the records around it.
            throw new UnreadableRecordException(lane, position, e);
        }
    }
}
