package io.fedcat.stores.iceberg;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.zip.CRC32;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.puffin.Blob;
import org.apache.iceberg.puffin.BlobMetadata;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinWriter;
import org.apache.iceberg.puffin.StandardBlobTypes;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Writes the manifest of deletes for successive snapshots, and in each a deletion vector for every mask that has changed. */
final class DeletionVectors {
    /** The first format of Iceberg's that has them. */
    static final int FORMAT_VERSION = 3;

    /**
     * Engines silently ignore a delete whose sequence number is below its data file's. This is above every fold's, and the same in all
     * lists, since a client may remember a list's entry by its path.
     */
    static final long SEQUENCE_NUMBER = 1L << 52;

    private static final int MAGIC = 0xD1D33964;

    private record Vector(RoaringBitmap mask, DeleteFile file) {}

    private final Map<String, Vector> vectors = new HashMap<>();
    private @Nullable ExportedManifest manifest;

    /**
     * The manifest is listed even if it is empty. A scan of a table's changes takes a snapshot to have added only the manifests that carry
     * its id, and would give just the cached rows. It refuses a snapshot that has a manifest of deletes, while other scans pass over one that is empty.
     *
     * @param masks by the paths of their data files
     * @param newFile gives a new file with a suffix
     */
    ExportedManifest manifestOf(Map<String, RoaringBitmap> masks, long snapshotId, Function<String, OutputFile> newFile)
            throws IOException {
        if (vectors.entrySet().removeIf(vector -> !vector.getValue().mask().equals(masks.get(vector.getKey())))) {
            manifest = null;
        }
        if (vectors.size() < masks.size()) {
            manifest = null;
            Map<String, RoaringBitmap> changed = new HashMap<>(masks);
            changed.keySet().removeAll(vectors.keySet());
            writeVectors(newFile.apply(".puffin"), changed);
        }
        if (manifest == null) {
            manifest = writeManifest(newFile.apply(".deletes.avro"), snapshotId);
        }
        return manifest;
    }

    /** Iceberg's own writer of vectors takes a mask row by row. */
    private void writeVectors(OutputFile file, Map<String, RoaringBitmap> masks) throws IOException {
        Map<String, BlobMetadata> blobs = new HashMap<>();
        PuffinWriter puffin = Puffin.write(file).createdBy("fedcat").build();
        try (puffin) {
            masks.forEach((path, mask) -> blobs.put(
                    path,
                    puffin.write(new Blob(
                            StandardBlobTypes.DV_V1,
                            List.of(MetadataColumns.ROW_POSITION.fieldId()),
                            -1,
                            -1,
                            encode(mask),
                            null,
                            Map.of(
                                    "referenced-data-file",
                                    path,
                                    "cardinality",
                                    Long.toString(mask.getLongCardinality()))))));
        }
        masks.forEach((path, mask) -> {
            BlobMetadata blob = Objects.requireNonNull(blobs.get(path));
            DeleteFile vector = FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
                    .ofPositionDeletes()
                    .withFormat(FileFormat.PUFFIN)
                    .withPath(file.location())
                    .withFileSizeInBytes(puffin.fileSize())
                    .withReferencedDataFile(path)
                    .withContentOffset(blob.offset())
                    .withContentSizeInBytes(blob.length())
                    .withRecordCount(mask.getLongCardinality())
                    .build();
            vectors.put(path, new Vector(mask, vector));
        });
    }

    /** Puffin's {@code deletion-vector-v1}: a length, then a magic number and one bitmap for the key 0, then a checksum of those. */
    private static ByteBuffer encode(RoaringBitmap mask) {
        int length = Integer.BYTES + Long.BYTES + Integer.BYTES + mask.serializedSizeInBytes();
        ByteBuffer blob =
                ByteBuffer.allocate(length + 2 * Integer.BYTES).putInt(length).putInt(MAGIC);
        mask.serialize(blob.order(ByteOrder.LITTLE_ENDIAN).putLong(1).putInt(0));
        CRC32 checksum = new CRC32();
        checksum.update(blob.slice(Integer.BYTES, length));
        return blob.order(ByteOrder.BIG_ENDIAN)
                .putInt((int) checksum.getValue())
                .flip();
    }

    private ExportedManifest writeManifest(OutputFile file, long snapshotId) throws IOException {
        ManifestWriter<DeleteFile> writer = ManifestFiles.writeDeleteManifest(
                vectors.isEmpty() ? NextSnapshot.FORMAT_VERSION : FORMAT_VERSION,
                PartitionSpec.unpartitioned(),
                file,
                snapshotId,
                Map.of(TableProperties.AVRO_COMPRESSION, NextSnapshot.MANIFEST_CODEC));
        try (writer) {
            vectors.values().forEach(vector -> writer.add(vector.file()));
        }
        long rows = vectors.values().stream()
                .mapToLong(vector -> vector.file().recordCount())
                .sum();
        return new ExportedManifest(writer.toManifestFile(), vectors.size(), rows);
    }
}
