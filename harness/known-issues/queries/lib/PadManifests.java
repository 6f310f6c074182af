import java.io.File;
import java.nio.file.*;
import org.apache.avro.file.*;
import org.apache.avro.generic.*;

/** Adds files with long names and no rows to manifests. Arguments: how many, and the manifests. */
public class PadManifests {
    public static void main(String[] arguments) throws Exception {
        for (int at = 1; at < arguments.length; at++) {
            File padded = new File(arguments[at] + ".padded");
            try (var in = new DataFileReader<GenericRecord>(new File(arguments[at]), new GenericDatumReader<>());
                    var out = new DataFileWriter<GenericRecord>(new GenericDatumWriter<>())) {
                in.getMetaKeys().stream().filter(key -> !key.startsWith("avro.")).forEach(key -> out.setMeta(key, in.getMeta(key)));
                out.setCodec(CodecFactory.deflateCodec(6)).create(in.getSchema(), padded);
                GenericRecord entry = null;
                while (in.hasNext()) {
                    entry = in.next();
                    out.append(entry);
                }
                GenericRecord file = (GenericRecord) entry.get("data_file");
                file.put("record_count", 0L);
                file.put("file_path", file.get("file_path") + "x".repeat(20_000));
                for (int left = Integer.parseInt(arguments[0]); left > 0; left--) {
                    out.append(entry);
                }
            }
            Files.move(padded.toPath(), Path.of(arguments[at]), StandardCopyOption.REPLACE_EXISTING);
        }
    }
}
