package io.fedcat.stores.kafka;

import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.avro.Conversions;
import org.apache.avro.Schema;
import org.apache.avro.data.TimeConversions;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericEnumSymbol;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Records in Avro, whose top-level fields are the mapping's. Each is read under its writer's schema, which it names by a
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
        Schema schema = (byId
                        ? schemas.withId(ByteBuffer.wrap(value).getInt(1))
                        : schemas.withFingerprint(ByteBuffer.wrap(value)
                                .order(ByteOrder.LITTLE_ENDIAN)
                                .getLong(2)))
                .orElseThrow(() -> columns.misfit(lane, position, "expected Avro under a known schema; found another"));
        int header = byId ? BY_ID_BYTES : BY_FINGERPRINT_BYTES;
        BinaryDecoder bytes = DecoderFactory.get().binaryDecoder(value, header, value.length - header, null);
        @Nullable Object[] values = new Object[columns.size()];
        try {
            GenericRecord record = readers.computeIfAbsent(
                            schema, written -> new GenericDatumReader<>(written, written, WITH_LOGICAL_TYPES))
                    .read(null, bytes);
            if (!bytes.isEnd()) {
                throw new IOException("more follows the record");
            }
            for (int i = 0; i < values.length; i++) {
                Schema.Field field = schema.getField(columns.fields().get(i).name());
                values[i] = field == null ? null : plain(record.get(field.pos()));
            }
        } catch (IOException | RuntimeException e) {
            // Avro reports bad bytes by exceptions of many kinds.
            throw columns.misfit(lane, position, "expected an Avro record of its schema; " + e);
        }
        columns.fit(lane, position, values);
        return Row.of(new Origin(columns.source(), lane, position), position, values);
    }

    private static @Nullable Object plain(@Nullable Object value) {
        if (value instanceof CharSequence || value instanceof GenericEnumSymbol) {
            return value.toString();
        }
        return value instanceof GenericFixed fixed ? fixed.bytes() : value;
    }

    private static GenericData withLogicalTypes() {
        GenericData data = new GenericData();
        List.of(
                        new Conversions.DecimalConversion(),
                        new Conversions.UUIDConversion(),
                        new TimeConversions.DateConversion(),
                        new TimeConversions.TimeMillisConversion(),
                        new TimeConversions.TimeMicrosConversion(),
                        new TimeConversions.TimestampMillisConversion(),
                        new TimeConversions.TimestampMicrosConversion(),
                        new TimeConversions.LocalTimestampMillisConversion(),
                        new TimeConversions.LocalTimestampMicrosConversion())
                .forEach(data::addLogicalTypeConversion);
        return data;
    }
}
