package io.fedcat.stores.kafka;

import io.fedcat.model.codec.Utf8;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.error.UnreadableRecordException;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.Values;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 * Records in Avro, whose fields are the mapping's. A field with dots is a path through records and maps. Each is read under its writer's schema, which it names by a
 * schema registry's id or, in Avro's single-object encoding, by a fingerprint. One thread at a time may use it.
 */
final class AvroRecords {
    private static final byte BY_ID = 0;
    private static final int BY_ID_BYTES = 5;
    private static final byte BY_FINGERPRINT = (byte) 0xC3;
    private static final int BY_FINGERPRINT_BYTES = 10;

    private static final GenericData WITH_LOGICAL_TYPES = withLogicalTypes();

    private final Projection columns;
    private final AvroSchemas schemas;
    private final IdentityHashMap<Schema, GenericDatumReader<GenericRecord>> readers = new IdentityHashMap<>();

    /** Kept for one range only, since a producer may add a schema with a known fingerprint before it writes the next. */
    private Map<Long, Schema> byFingerprint = Map.of();

    AvroRecords(Projection columns, AvroSchemas schemas) {
        this.columns = columns;
        this.schemas = schemas;
    }

    static boolean isAvro(byte[] value) {
        return (value.length >= BY_ID_BYTES && value[0] == BY_ID)
                || (value.length >= BY_FINGERPRINT_BYTES && value[0] == BY_FINGERPRINT && value[1] == 1);
    }

    Row decode(int lane, long position, byte[] value) {
        boolean byId = value[0] == BY_ID;
        Schema schema = schemaOf(lane, position, value)
                .orElseThrow(() -> columns.misfit(
                        lane,
                        position,
                        "expected Avro under a known schema; found another. If it is a producer's new one, add it to the registry"
                                + " or the directory"));
        int header = byId ? BY_ID_BYTES : BY_FINGERPRINT_BYTES;
        BinaryDecoder bytes = DecoderFactory.get().binaryDecoder(value, header, value.length - header, null);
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
        columns.fit(lane, position, values);
        return Row.of(new Origin(columns.source(), lane, position), position, values);
    }

    private Optional<Schema> schemaOf(int lane, long position, byte[] value) {
        ByteBuffer header = ByteBuffer.wrap(value);
        try {
            return value[0] == BY_ID
                    ? schemas.withId(header.getInt(1))
                    : withFingerprint(header.order(ByteOrder.LITTLE_ENDIAN).getLong(2));
        } catch (StoreException e) {
            // Any stray record may begin as Avro does, so this must not fail the records around it.
            throw new UnreadableRecordException(lane, position, e);
        }
    }

    private Optional<Schema> withFingerprint(long fingerprint) {
        if (!byFingerprint.containsKey(fingerprint)) {
            byFingerprint = schemas.byFingerprint();
        }
        return Optional.ofNullable(byFingerprint.get(fingerprint));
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
