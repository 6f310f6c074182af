package io.fedcat.stores.kafka;

import io.fedcat.data.row.Values;
import io.fedcat.model.codec.Utf8;
import io.fedcat.model.schema.ColumnType;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.apache.avro.Conversion;
import org.apache.avro.Conversions;
import org.apache.avro.LogicalType;
import org.apache.avro.Schema;
import org.apache.avro.data.TimeConversions;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericEnumSymbol;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.ResolvingDecoder;
import org.jspecify.annotations.Nullable;

/** Reads one value of Avro's, with its logical type, or passes over it. */
final class AvroValues {
    private static final GenericData WITH_LOGICAL_TYPES = withLogicalTypes();

    /** A schema that contains itself sets no limit, and a thread's stack overflows at about 1,000. */
    private static final int MOST_DEPTH = 200;

    interface Reader {
        @Nullable
        Object read(Decoder in) throws IOException;
    }

    private AvroValues() {}

    static Reader readerOf(Schema schema) {
        return switch (schema.getType()) {
            case NULL -> in -> null;
            case BOOLEAN -> Decoder::readBoolean;
            case INT -> converted(Decoder::readInt, schema);
            case LONG -> converted(Decoder::readLong, schema);
            case FLOAT -> Decoder::readFloat;
            case DOUBLE -> Decoder::readDouble;
            case STRING -> converted(AvroValues::readText, schema);
            case BYTES -> converted(in -> in.readBytes(null), schema);
            case ENUM -> in -> schema.getEnumSymbols().get(in.readEnum());
            case FIXED, ARRAY, MAP, RECORD, UNION -> {
                StrictReader whole = new StrictReader(schema);
                yield in -> whole.read(null, in);
            }
        };
    }

    /** A value without Avro's own wrappers. */
    static @Nullable Object plain(@Nullable Object value) {
        if (value instanceof CharSequence || value instanceof GenericEnumSymbol) {
            return value.toString();
        }
        return value instanceof GenericFixed fixed ? fixed.bytes() : value;
    }

    /** A value without its logical type. */
    static Object raw(Object value, Schema schema) {
        LogicalType meaning = schema.getLogicalType();
        Conversion<?> conversion = meaning == null ? null : WITH_LOGICAL_TYPES.getConversionFor(meaning);
        return conversion == null ? value : Conversions.convertToRawType(value, schema, meaning, conversion);
    }

    /** Avro's own skipping believes a negative length, and then reads earlier bytes again. */
    static void skip(Schema schema, Decoder in) throws IOException {
        skip(schema, in, 0);
    }

    /** @param depth how many records enclose it */
    private static void skip(Schema schema, Decoder in, int depth) throws IOException {
        requireShallow(depth);
        switch (schema.getType()) {
            case NULL -> {}
            case BOOLEAN -> in.readBoolean();
            case INT -> in.readInt();
            case LONG -> in.readLong();
            case FLOAT -> in.readFloat();
            case DOUBLE -> in.readDouble();
            case STRING, BYTES -> skipBytes(in);
            case ENUM ->
                Objects.checkIndex(in.readEnum(), schema.getEnumSymbols().size());
            case FIXED -> in.skipFixed(schema.getFixedSize());
            case UNION -> skip(schema.getTypes().get(in.readIndex()), in, depth);
            case RECORD -> {
                for (Schema.Field field : schema.getFields()) {
                    skip(field.schema(), in, depth + 1);
                }
            }
            case ARRAY -> {
                for (long left = in.readArrayStart(); left > 0; left = left == 1 ? in.arrayNext() : left - 1) {
                    skip(schema.getElementType(), in, depth);
                }
            }
            case MAP -> {
                for (long left = in.readMapStart(); left > 0; left = left == 1 ? in.mapNext() : left - 1) {
                    skipBytes(in);
                    skip(schema.getValueType(), in, depth);
                }
            }
        }
    }

    private static void requireShallow(int depth) throws IOException {
        if (depth > MOST_DEPTH) {
            throw new IOException("found records that are nested more than %s deep".formatted(MOST_DEPTH));
        }
    }

    private static void skipBytes(Decoder in) throws IOException {
        long length = in.readLong();
        if (length < 0 || length > Integer.MAX_VALUE) {
            throw new IOException("found a length of " + length);
        }
        in.skipFixed((int) length);
    }

    private static Reader converted(Reader raw, Schema schema) {
        LogicalType meaning = schema.getLogicalType();
        Conversion<?> conversion = meaning == null ? null : WITH_LOGICAL_TYPES.getConversionFor(meaning);
        return conversion == null
                ? raw
                : in -> Conversions.convertToLogicalType(raw.read(in), schema, meaning, conversion);
    }

    /** Refuses a string that is not UTF-8, where Avro's own reader would put U+FFFD. */
    static String strictText(org.apache.avro.util.Utf8 text) {
        return Utf8.decode(text.getBytes(), 0, text.getByteLength());
    }

    /** Avro's own conversion would allocate whatever length the bytes claim. If they are malformed, they stay, and fit no decimal. */
    static Object bigDecimal(ByteBuffer value) {
        byte[] bytes = Values.bytes(value);
        BinaryDecoder in = DecoderFactory.get().binaryDecoder(bytes, null);
        try {
            int length = in.readInt();
            if (length <= 0 || length > bytes.length) {
                return value;
            }
            byte[] unscaled = new byte[length];
            in.readFixed(unscaled);
            BigDecimal number = new BigDecimal(new BigInteger(unscaled), in.readInt());
            return in.isEnd() ? number : value;
        } catch (IOException malformed) {
            return value;
        }
    }

    /** Without the wrappers that Avro's own encoding in JSON gives unions. */
    static String json(Object value) {
        return WITH_LOGICAL_TYPES.toString(value);
    }

    /** Which branch of a union a value that is not null was read under. */
    static int branchOf(Schema union, Object value) {
        List<Schema> branches = union.getTypes();
        if (branches.size() == 2 && union.isNullable()) {
            return branches.get(0).isNullable() ? 1 : 0;
        }
        return WITH_LOGICAL_TYPES.resolveUnion(union, value);
    }

    private static String readText(Decoder in) throws IOException {
        return strictText(in.readString(null));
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

    private static final class StrictReader extends GenericDatumReader<Object> {
        private @Nullable ResolvingDecoder resolver;
        private int depth;

        StrictReader(Schema written) {
            super(written, written, WITH_LOGICAL_TYPES);
        }

        /** Avro's own would leave the schema in a cache of the thread. */
        @Override
        public Object read(@Nullable Object reuse, Decoder in) throws IOException {
            if (resolver == null) {
                resolver = DecoderFactory.get().resolvingDecoder(getSchema(), getSchema(), null);
            }
            resolver.configure(in);
            Object value = read(reuse, getSchema(), resolver);
            resolver.drain();
            return value;
        }

        @Override
        protected Object readRecord(Object old, Schema expected, ResolvingDecoder in) throws IOException {
            try {
                requireShallow(++depth);
                return super.readRecord(old, expected, in);
            } finally {
                depth--;
            }
        }

        /** It keeps the order of the entries. */
        @Override
        protected Object newMap(Object old, int size) {
            return new LinkedHashMap<>();
        }

        @Override
        protected Object readString(Object old, Schema expected, Decoder in) throws IOException {
            return readText(in);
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
