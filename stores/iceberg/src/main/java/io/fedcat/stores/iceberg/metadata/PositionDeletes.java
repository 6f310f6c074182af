package io.fedcat.stores.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.BytesColumn;
import io.fedcat.data.row.NumberColumn;
import io.fedcat.data.row.Origin;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.parquet.Draft;
import io.fedcat.stores.parquet.FileField;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Comparators;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Writes masks as format 2 has them. Each has a Parquet file of its own unless there are many, since an engine reads a shared one for each of its data files. */
public final class PositionDeletes {
    public static final List<FileField> FIELDS = List.of(
            new FileField(
                    MetadataColumns.DELETE_FILE_PATH.fieldId(), "file_path", ColumnType.of(ColumnType.Kind.STRING)),
            new FileField(MetadataColumns.DELETE_FILE_POS.fieldId(), "pos", ColumnType.of(ColumnType.Kind.LONG)));

    /** Scattered corrections change hundreds of masks a second, and callers wait for their files. */
    private static final int MOST_FILES = 8;

    private PositionDeletes() {}

    public static Map<String, DeleteFile> write(
            FileIO io, Supplier<String> newPath, Map<String, RoaringBitmap> masks, boolean mayShare) {
        List<String> sorted =
                masks.keySet().stream().sorted(Comparators.charSequences()).toList();
        Map<String, DeleteFile> files = new ConcurrentHashMap<>();
        int count = mayShare ? Math.min(MOST_FILES, sorted.size()) : sorted.size();
        IntStream.range(0, count).parallel().forEach(i -> {
            List<String> paths = sorted.subList(i * sorted.size() / count, (i + 1) * sorted.size() / count);
            DeleteFile file = write(io, newPath.get(), paths, masks);
            paths.forEach(path -> files.put(path, file));
        });
        return files;
    }

    private static DeleteFile write(FileIO io, String path, List<String> dataFiles, Map<String, RoaringBitmap> masks) {
        DataFile saved;
        try (Draft draft = new Draft(io, FIELDS, path);
                BatchReader rows = BatchReader.concat(
                        dataFiles, file -> rowsOf(file.getBytes(UTF_8), Objects.requireNonNull(masks.get(file))))) {
            draft.addAll(rows);
            saved = draft.save();
        }
        return FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
                .ofPositionDeletes()
                .withFormat(FileFormat.PARQUET)
                .withPath(saved.location())
                .withFileSizeInBytes(saved.fileSizeInBytes())
                .withReferencedDataFile(dataFiles.size() == 1 ? dataFiles.get(0) : null)
                .withMetrics(new Metrics(
                        saved.recordCount(),
                        null,
                        saved.valueCounts(),
                        saved.nullValueCounts(),
                        null,
                        boundOf(dataFiles.get(0)),
                        boundOf(dataFiles.get(dataFiles.size() - 1))))
                .build();
    }

    /** Older engines find the data files by these, so they are not cut short. */
    private static Map<Integer, ByteBuffer> boundOf(String dataFile) {
        return Map.of(MetadataColumns.DELETE_FILE_PATH.fieldId(), ByteBuffer.wrap(dataFile.getBytes(UTF_8)));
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
