package io.fedcat.stores.kafka;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.row.StatedFields;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Set;
import org.apache.avro.JsonProperties;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * The Avro schema of one of Debezium's envelopes.
 *
 * @param data its reader's own, since the process's would keep every schema that it has ever read
 */
record AvroEnvelope(Schema schema, GenericData data) implements StatedFields.Written {

    @Override
    public boolean isScalar(String path) {
        return !Set.of(Schema.Type.ARRAY, Schema.Type.UNION, Schema.Type.NULL)
                .contains(AvroRecords.schemaAt(schema, path).getType());
    }

    @Override
    public boolean hasDefault(String path) {
        Schema.Field field = fieldAt(path);
        return field != null && field.schema().isNullable() && !lacksADefault(path);
    }

    @Override
    public boolean lacksADefault(String path) {
        Schema.Field field = fieldAt(path);
        return field != null && (!field.hasDefaultValue() || JsonProperties.NULL_VALUE.equals(field.defaultVal()));
    }

    /** One record under this schema. */
    StatedFields.Sent defaultsIn(byte[] value, int start, int length) {
        try {
            Object record = new GenericDatumReader<>(schema, schema, data)
                    .read(null, DecoderFactory.get().binaryDecoder(value, start, length, null));
            return new StatedFields.Sent() {
                @Override
                public boolean holdsItsDefault(String path) {
                    return Objects.equals(valueAt(path), data.getDefaultValue(requireNonNull(fieldAt(path))));
                }

                @Override
                public @Nullable Object valueAt(String path) {
                    return AvroRecords.find(record, path);
                }
            };
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Schema.@Nullable Field fieldAt(String path) {
        int dot = path.lastIndexOf('.');
        Schema parent = AvroRecords.schemaAt(schema, dot < 0 ? null : path.substring(0, dot));
        return parent.getType() == Schema.Type.RECORD ? parent.getField(path.substring(dot + 1)) : null;
    }
}
