package io.fedcat.stores.kafka;

import io.fedcat.model.codec.Utf8;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Values;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.avro.Conversions;
import org.apache.avro.LogicalType;
import org.apache.avro.Schema;
import org.apache.avro.data.TimeConversions;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericEnumSymbol;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Records in Avro, whose fields are the mapping's. A field with dots is a path through records and maps. Each is read under its writer's schema.
 * One thread at a time may use it.
 */
final class AvroRecords {
    private static final GenericData WITH_LOGICAL_TYPES = withLogicalTypes();

    private final Projection columns;
    private final IdentityHashMap<Schema, GenericDatumReader<GenericRecord>> readers = new IdentityHashMap<>();

    AvroRecords(Projection columns) {
        this.columns = columns;
    }

    /** Adds the record that takes the bytes from {@code start} on to a batch. */
    void decode(int lane, long position, Schema schema, byte[] value, int start, Batch.Builder batch) {
        BinaryDecoder bytes = DecoderFactory.get().binaryDecoder(value, start, value.length - start, null);
        @Nullable Object[] values = new Object[columns.size()];
        try {
            GenericRecord record =
                    readers.computeIfAbsent(schema, StrictReader::new).read(null, bytes);
            if (!bytes.isEnd()) {
                throw new IOException("more follows the record");
            }
            for (int i = 0; i < values.length; i++) {
                values[i] = plain(find(record, columns.fields().get(i).name()));
            }
        } catch (IOException | RuntimeException e) {
            // Avro reports bad bytes by exceptions of many kinds.
            throw columns.misfit(lane, position, "expected an Avro record of its schema; " + e);
        }
        columns.add(lane, position, values, batch);
        batch.countRead(value.length);
    }

    /** A map's keys may hold dots themselves, so the whole path is tried first, and then each way to split it. */
    private static @Nullable Object find(@Nullable Object parent, String path) {
        Object found = child(parent, path);
        for (int dot = path.indexOf('.'); found == null && dot >= 0; dot = path.indexOf('.', dot + 1)) {
            Object nested = child(parent, path.substring(0, dot));
            found = nested == null ? null : find(nested, path.substring(dot + 1));
        }
        return found;
    }

    private static @Nullable Object child(@Nullable Object parent, String name) {
        if (parent instanceof GenericRecord record) {
            Schema.Field field = record.getSchema().getField(name);
            return field == null ? null : record.get(field.pos());
        }
        return parent instanceof Map<?, ?> map ? map.get(name) : null;
    }

    private static @Nullable Object plain(@Nullable Object value) {
        if (value instanceof CharSequence || value instanceof GenericEnumSymbol) {
            return value.toString();
        }
        return value instanceof GenericFixed fixed ? fixed.bytes() : value;
    }

    private static GenericData withLogicalTypes() {
        GenericData data = new GenericData();
        // The fast reader would bypass StrictReader.readString.
        data.setFastReaderEnabled(false);
        List.of(
                        new Conversions.DecimalConversion(),
                        new StrictUuids(),
                        new TimeConversions.DateConversion(),
                        new TimeConversions.TimeMillisConversion(),
                        new TimeConversions.TimeMicrosConversion(),
                        new TimeConversions.TimestampMillisConversion(),
                        new TimeConversions.TimestampMicrosConversion(),
                        new TimeConversions.LocalTimestampMillisConversion(),
                        new TimeConversions.LocalTimestampMicrosConversion(),
                        new TimeConversions.TimestampNanosConversion(),
                        new TimeConversions.LocalTimestampNanosConversion())
                .forEach(data::addLogicalTypeConversion);
        return data;
    }

    /** Refuses a string that is not UTF-8, where Avro's own reader would put U+FFFD. */
    private static final class StrictReader extends GenericDatumReader<GenericRecord> {
        StrictReader(Schema written) {
            super(written, written, WITH_LOGICAL_TYPES);
        }

        @Override
        protected Object readString(Object old, Schema expected, Decoder in) throws IOException {
            var text = in.readString(null);
            return Utf8.decode(text.getBytes(), 0, text.getByteLength());
        }
    }

    /** Avro's own conversion would turn a malformed UUID into some other UUID. */
    private static final class StrictUuids extends Conversions.UUIDConversion {
        @Override
        public UUID fromCharSequence(CharSequence text, Schema schema, LogicalType type) {
            return (UUID) Values.fit(text.toString(), ColumnType.of(ColumnType.Kind.UUID));
        }
    }
}
