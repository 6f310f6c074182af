package io.fedcat.stores.parquet.bounded;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.io.Decoder;

/** Iceberg's reader of manifests takes a partition's bytes of a fixed length for bytes that begin with their length. So it is given those. */
final class FixedAsBytes {
    private FixedAsBytes() {}

    /** Iceberg's Java writer gives them that length too, against its own schema. A file that is valid Avro counts as that. */
    static boolean haveLengthsIn(byte[] file, String location, boolean keepsArrays) {
        return decodesExactly(file, location, keepsArrays, true) && !decodesExactly(file, location, keepsArrays, false);
    }

    private static boolean decodesExactly(byte[] file, String location, boolean keepsArrays, boolean fixedHasLength) {
        try {
            return new AvroFile(file, new HeapBudget(location)).measure(keepsArrays, fixedHasLength);
        } catch (IOException otherForm) {
            return false;
        }
    }

    /** @param file whose decoding has been measured */
    static byte[] in(byte[] file) throws IOException {
        GenericDatumReader<Object> unfixing = new SelfContainedReader<>() {
            @Override
            protected Object readFixed(Object old, Schema type, Decoder in) throws IOException {
                GenericFixed value = (GenericFixed) super.readFixed(null, type, in);
                return isPlainFixed(type) ? ByteBuffer.wrap(value.bytes()) : value;
            }
        };
        ByteArrayOutputStream copy = new ByteArrayOutputStream();
        try (DataFileStream<Object> records = new DataFileStream<>(new ByteArrayInputStream(file), unfixing);
                DataFileWriter<Object> out = new DataFileWriter<>(new GenericDatumWriter<>(null, new GenericData()))) {
            Schema schema = unfixed(records.getSchema());
            if (schema.equals(records.getSchema())) {
                return file;
            }
            records.getMetaKeys().stream()
                    .filter(key -> !DataFileWriter.isReservedMeta(key))
                    .forEach(key -> out.setMeta(key, records.getMeta(key)));
            out.setCodec(CodecFactory.deflateCodec(1)).create(schema, copy);
            for (Object record : records) {
                out.append(record);
            }
        }
        return copy.toByteArray();
    }

    private static Schema unfixed(Schema type) {
        return switch (type.getType()) {
            case UNION ->
                Schema.createUnion(
                        type.getTypes().stream().map(FixedAsBytes::unfixed).toList());
            case RECORD ->
                Schema.createRecord(
                        type.getName(),
                        type.getDoc(),
                        type.getNamespace(),
                        false,
                        type.getFields().stream()
                                .map(field -> new Schema.Field(field, unfixed(field.schema())))
                                .toList());
            default -> isPlainFixed(type) ? Schema.create(Schema.Type.BYTES) : type;
        };
    }

    static boolean isPlainFixed(Schema type) {
        return type.getType() == Schema.Type.FIXED && type.getProp("logicalType") == null;
    }
}
