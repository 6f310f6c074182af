package io.fedcat.engines.rest.export;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.puffin.Blob;
import org.apache.iceberg.puffin.BlobMetadata;
import org.apache.iceberg.puffin.Puffin;
import org.apache.iceberg.puffin.PuffinWriter;
import org.apache.iceberg.puffin.StandardBlobTypes;
import org.roaringbitmap.RoaringBitmap;

/** Writes masks as format 3 has them: all in one Puffin file. */
final class DeletionVectors {
    /** The first format of Iceberg's that has them. */
    static final int FORMAT_VERSION = 3;

    private static final int MAGIC = 0xD1D33964;

    private DeletionVectors() {}

    /** Iceberg's own writer of vectors takes a mask row by row. */
    static Map<String, DeleteFile> write(OutputFile file, Map<String, RoaringBitmap> masks) throws IOException {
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
        Map<String, DeleteFile> vectors = new HashMap<>();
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
            vectors.put(path, vector);
        });
        return vectors;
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
}
