package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.fedcat.data.error.MisfitException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.ChangeRecords;
import io.fedcat.data.row.Projection;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes a keyed table's tombstones, as deletes. One thread at a time may use it. */
final class Tombstones {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();

    private record Form(Projection columns, Envelopes outside) {
        Form(Projection columns, WriterSchemas schemas) {
            this(columns, requireNonNull(Envelopes.of(columns, schemas)));
        }
    }

    private final ChangeRecords changes;
    private final List<Form> withFields;
    private final Form bare;

    private Tombstones(ChangeRecords changes, WriterSchemas schemas) {
        this.changes = changes;
        this.withFields = changes.ofTombstonesWithFields().stream()
                .map(columns -> new Form(columns, schemas))
                .toList();
        this.bare = new Form(changes.ofBareTombstones(), schemas);
    }

    /** It is null unless a resolver reads the log. For any other reader a tombstone is no row. */
    static @Nullable Tombstones of(Projection columns, WriterSchemas schemas) {
        ChangeRecords changes = columns.changes();
        return changes != null && changes.wantsTombstones() ? new Tombstones(changes, schemas) : null;
    }

    void decode(KafkaRecord tombstone, Batch.Builder batch) {
        byte[] key = tombstone.key();
        JsonNode json =
                key == null || bare.outside.namesASchema(tombstone, key) ? MissingNode.getInstance() : asJson(key);
        // Kafka Connect may put a schema beside a key.
        JsonNode value = json.size() == 2 && json.has("schema") ? json.path("payload") : json;
        if (changes.hasOneKeyInTheValue() && value.isValueNode() && !value.isNull()) {
            add(bare, tombstone, bytesOf(value), key, batch);
        } else if (json.isObject() && changes.mayHaveLiteralKeys()) {
            addFirstThatFits(Stream.concat(withFields.stream(), Stream.of(bare)).toList(), tombstone, key, batch);
        } else if (json.isObject() || withFields.get(0).outside.namesASchemaWithFields(tombstone)) {
            addFirstThatFits(withFields, tombstone, null, batch);
        } else {
            add(bare, tombstone, key, null, batch);
        }
    }

    private void addFirstThatFits(
            List<Form> forms, KafkaRecord tombstone, byte @Nullable [] json, Batch.Builder batch) {
        MisfitException first = null;
        for (Form form : forms) {
            try {
                add(form, tombstone, tombstone.key(), json, batch);
                return;
            } catch (MisfitException e) {
                first = first == null ? e : first;
            }
        }
        throw requireNonNull(first);
    }

    private void add(
            Form form, KafkaRecord tombstone, byte @Nullable [] key, byte @Nullable [] json, Batch.Builder batch) {
        @Nullable Object[] values = form.outside.valuesOf(tombstone, key);
        changes.markDeleted(values, json);
        form.columns.add(tombstone.lane(), tombstone.offset(), values, batch);
    }

    /** It is missing unless all the bytes are one object or string. */
    private static JsonNode asJson(byte[] key) {
        try {
            return key.length > 0 && ChangeRecords.beginsLikeJson(key[0])
                    ? JSON.readTree(key)
                    : MissingNode.getInstance();
        } catch (IOException otherText) {
            return MissingNode.getInstance();
        }
    }

    /** JSON has a binary column's bytes in Base64. */
    private byte[] bytesOf(JsonNode key) {
        try {
            return changes.hasBinaryKey() && key.isTextual()
                    ? key.binaryValue()
                    : key.asText().getBytes(UTF_8);
        } catch (IOException notBase64) {
            return key.asText().getBytes(UTF_8);
        }
    }
}
