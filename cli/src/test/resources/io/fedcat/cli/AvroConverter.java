import io.apicurio.registry.utils.converter.avro.AvroData;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.storage.Converter;

/** Apicurio's conversion to Avro, in Confluent's framing. A schema is registered as a file that is named for its id. */
public final class AvroConverter implements Converter {
    private final AvroData conversion = new AvroData(100);
    private Path schemas;

    @Override
    public void configure(Map<String, ?> settings, boolean isKey) {
        schemas = Path.of((String) settings.get("schemas"));
        try {
            // Apicurio's conversion has this switch of Confluent's, but no setting for it.
            Field keepsNulls = AvroData.class.getDeclaredField("ignoreDefaultForNullables");
            keepsNulls.setAccessible(true);
            keepsNulls.set(conversion, "true".equals(settings.get("ignore.default.for.nullables")));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public byte[] fromConnectData(String topic, Schema schema, Object value) {
        if (value == null) {
            return null;
        }
        org.apache.avro.Schema written = conversion.fromConnectSchema(schema);
        int id = written.toString().hashCode() & Integer.MAX_VALUE;
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            if (!Files.exists(schemas.resolve("" + id))) {
                Files.move(Files.writeString(schemas.resolve("draft"), written.toString()), schemas.resolve("" + id));
            }
            bytes.write(ByteBuffer.allocate(5).putInt(1, id).array());
            new GenericDatumWriter<>(written)
                    .write(conversion.fromConnectData(schema, value), EncoderFactory.get().directBinaryEncoder(bytes, null));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    @Override
    public SchemaAndValue toConnectData(String topic, byte[] value) {
        throw new UnsupportedOperationException("a source connector reads no records");
    }
}
