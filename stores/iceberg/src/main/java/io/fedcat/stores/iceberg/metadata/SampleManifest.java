package io.fedcat.stores.iceberg.metadata;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.types.Types;

/** A process takes half a second over its first manifest. This one is only in memory. */
public final class SampleManifest {
    private SampleManifest() {}

    /** Returns the paths that it has read. */
    public static List<String> writeAndRead() throws IOException {
        String path = UUID.randomUUID() + ".avro";
        PartitionSpec spec = PartitionSpec.builderFor(
                        new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())))
                .build();
        Map<String, String> codec = Map.of(TableProperties.AVRO_COMPRESSION, NextSnapshot.MANIFEST_CODEC);
        try (InMemoryFileIO io = new InMemoryFileIO()) {
            try (ManifestWriter<DataFile> manifest =
                    ManifestFiles.write(NextSnapshot.FORMAT_VERSION, spec, io.newOutputFile(path), null, codec)) {
                manifest.add(DataFiles.builder(spec)
                        .withPath("sample.parquet")
                        .withRecordCount(1)
                        .withFileSizeInBytes(1)
                        .build());
            }
            return Listing.loose(io, path, 1).files(DataFile::location);
        }
    }
}
