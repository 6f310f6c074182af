package io.fedcat.engines.rest.export;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.stores.iceberg.metadata.LooseManifest;
import io.fedcat.stores.parquet.bounded.BoundedAvroIO;
import io.fedcat.stores.parquet.bounded.SelfContainedReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.OutputFile;

/**
 * Manifests for PyIceberg, which comes with Zstandard but without Snappy. Iceberg's writers give only Snappy's blocks a checksum, so
 * theirs are compressed again here, as frames that have one.
 */
final class ZstandardManifests {
    private static final int LEVEL = 1;

    private final FileIO io;
    private final Map<String, ExportedManifest> copies = new ConcurrentHashMap<>();

    ZstandardManifests(FileIO io) {
        this.io = BoundedAvroIO.forStreaming(io);
    }

    /** A copy of each stored manifest. Those of the last call are used again. */
    List<ExportedManifest> copiesOf(List<ExportedManifest> stored, Supplier<OutputFile> newFile) {
        copies.keySet()
                .retainAll(stored.stream().map(each -> each.manifest().path()).collect(Collectors.toSet()));
        stored.stream().filter(each -> !copies.containsKey(each.manifest().path())).toList().parallelStream()
                .forEach(each -> copies.put(each.manifest().path(), copy(each, newFile.get())));
        return stored.stream()
                .map(each -> requireNonNull(copies.get(each.manifest().path())))
                .toList();
    }

    /** What is written to the result reaches the file compressed again. */
    static OutputFile recompressing(OutputFile file) {
        return new BufferedOutputFile(file.location(), file::toInputFile, avro -> write(avro, file));
    }

    private ExportedManifest copy(ExportedManifest stored, OutputFile into) {
        ManifestFile manifest = stored.manifest();
        try (InputStream in = io.newInputFile(manifest.path()).newStream()) {
            byte[] avro = in.readAllBytes();
            if (avro.length != manifest.length()) {
                throw new IOException("it has another length than its list says");
            }
            return new ExportedManifest(
                    new LooseManifest(into.location(), write(avro, into), stored.rows()),
                    stored.files(),
                    stored.rows(),
                    stored.bytes());
        } catch (IOException e) {
            throw MissingDataException.unlessOutOfReach("could not read " + manifest.path(), e);
        }
    }

    /** Returns the file's length. */
    private static long write(byte[] avro, OutputFile file) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataFileStream<Object> in =
                        new DataFileStream<>(new ByteArrayInputStream(avro), new SelfContainedReader<>());
                DataFileWriter<Object> out = new DataFileWriter<>(new GenericDatumWriter<>())) {
            in.getMetaKeys().stream()
                    .filter(key -> !DataFileWriter.isReservedMeta(key))
                    .forEach(key -> out.setMeta(key, in.getMeta(key)));
            out.setCodec(CodecFactory.zstandardCodec(LEVEL, true))
                    .create(in.getSchema(), bytes)
                    .appendAllFrom(in, true);
        }
        try (OutputStream out = file.createOrOverwrite()) {
            bytes.writeTo(out);
        }
        return bytes.size();
    }
}
