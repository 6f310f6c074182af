package io.fedcat.engines.rest.export;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.iceberg.metadata.MetadataChecksum;
import io.fedcat.stores.iceberg.metadata.NextSnapshot;
import io.fedcat.stores.parquet.Copy;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;

/** A {@link ServedManifest} as a file, whose name ends with its checksum and its length. */
record ManifestCopy(String location, UUID digest, Supplier<Schema> schema, Supplier<List<DataFile>> files)
        implements Copy {
    @Override
    public boolean isWhole(Stored found) {
        return found.path().endsWith(lengthInName(found.bytes()));
    }

    @Override
    public boolean isIntact(InputFile copy, long round) {
        try {
            return copy.location().contains(checksumInName(MetadataChecksum.ofFile(copy.location(), () -> copy)));
        } catch (MissingDataException gone) {
            return false;
        }
    }

    @Override
    public Stored writeTo(FileIO io, String start) {
        InMemoryOutputFile draft = new InMemoryOutputFile(start + ".avro");
        try {
            try (ManifestWriter<DataFile> manifest = ManifestFiles.write(
                    NextSnapshot.FORMAT_VERSION,
                    PartitionSpec.builderFor(schema.get()).build(),
                    draft,
                    null,
                    Map.of(TableProperties.AVRO_COMPRESSION, NextSnapshot.MANIFEST_CODEC))) {
                files.get().forEach(manifest::add);
            }
            byte[] bytes = draft.toByteArray();
            String path = start + checksumInName(MetadataChecksum.of(bytes)) + lengthInName(bytes.length);
            try (OutputStream out = io.newOutputFile(path).createOrOverwrite()) {
                out.write(bytes);
            }
            return new Stored(path, bytes.length);
        } catch (StoreException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not write " + draft.location(), e);
        }
    }

    private static String checksumInName(int checksum) {
        return ".crc32c-" + HexFormat.of().toHexDigits(checksum);
    }

    private static String lengthInName(long bytes) {
        return "." + bytes + ".avro";
    }
}
