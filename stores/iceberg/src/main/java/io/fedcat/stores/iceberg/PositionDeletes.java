package io.fedcat.stores.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.iceberg.parquet.Draft;
import io.fedcat.stores.iceberg.parquet.FileField;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.BytesColumn;
import io.fedcat.stores.row.NumberColumn;
import io.fedcat.stores.row.Origin;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.FileIO;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Writes masks as format 2 has them. Each has a Parquet file of its own, since an engine would read a shared one for every data file. */
final class PositionDeletes {
    static final List<FileField> FIELDS = List.of(
            new FileField(
                    MetadataColumns.DELETE_FILE_PATH.fieldId(), "file_path", ColumnType.of(ColumnType.Kind.STRING)),
            new FileField(MetadataColumns.DELETE_FILE_POS.fieldId(), "pos", ColumnType.of(ColumnType.Kind.LONG)));

    private PositionDeletes() {}

    static Map<String, DeleteFile> write(FileIO io, Supplier<String> newPath, Map<String, RoaringBitmap> masks) {
        return masks.entrySet().parallelStream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, mask -> write(io, newPath.get(), mask.getKey(), mask.getValue())));
    }

    private static DeleteFile write(FileIO io, String path, String dataFile, RoaringBitmap mask) {
        byte[] name = dataFile.getBytes(UTF_8);
        DataFile saved;
        try (Draft draft = new Draft(io, FIELDS, path);
                BatchReader rows = rowsOf(name, mask)) {
            draft.addAll(rows);
            saved = draft.save();
        }
        // Older engines find the data file by these, so they are not cut short.
        Map<Integer, ByteBuffer> bounds = Map.of(MetadataColumns.DELETE_FILE_PATH.fieldId(), ByteBuffer.wrap(name));
        return FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
                .ofPositionDeletes()
                .withFormat(FileFormat.PARQUET)
                .withPath(saved.location())
                .withFileSizeInBytes(saved.fileSizeInBytes())
                .withReferencedDataFile(dataFile)
                .withMetrics(new Metrics(
                        saved.recordCount(), null, saved.valueCounts(), saved.nullValueCounts(), null, bounds, bounds))
                .build();
    }

    private static BatchReader rowsOf(byte[] name, RoaringBitmap mask) {
        IntIterator dead = mask.getIntIterator();
        return BatchReader.of(FIELDS.stream().map(FileField::type).toList(), mask.getLongCardinality(), batch -> {
            if (!dead.hasNext()) {
                return false;
            }
            ((BytesColumn) batch.column(0)).setBytes(batch.row(), name, 0, name.length);
            ((NumberColumn) batch.column(1)).setBits(batch.row(), dead.next());
            batch.endRow(Origin.UNKNOWN.source(), Origin.UNKNOWN.lane(), Origin.UNKNOWN.position(), 0);
            return true;
        });
    }
}
