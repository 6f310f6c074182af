package io.fedcat.stores.parquet;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.io.FileIO;

/** Writes durable Parquet files of the same fields. */
public final class ParquetWriter {
    /** A file ends with the batch with which its rows, decoded, pass this size. Compaction makes larger ones later. */
    private static final long FILE_BYTES = 96 << 20;

    private final FileIO io;
    private final List<FileField> fields;
    private final Supplier<String> newPath;

    public ParquetWriter(FileIO io, List<FileField> fields, Supplier<String> newPath) {
        this.io = io;
        this.fields = fields;
        this.newPath = newPath;
    }

    /** Writes as many files as the rows need, which may be none. */
    public List<DataFile> write(BatchReader rows) {
        List<DataFile> files = new ArrayList<>();
        for (Batch batch = rows.next(); batch != null; ) {
            try (Draft draft = new Draft(io, fields, newPath.get())) {
                for (long bytes = 0; batch != null && bytes < FILE_BYTES; batch = rows.next()) {
                    bytes += batch.heapBytes();
                    draft.add(batch);
                }
                files.add(draft.save());
            }
        }
        return files;
    }

    /** Writes exactly one file, even if it has no rows. */
    public DataFile writeOne(BatchReader rows) {
        try (Draft draft = new Draft(io, fields, newPath.get())) {
            draft.addAll(rows);
            return draft.save();
        }
    }

    /** Writes one file with all the rows of some others, in their order. See {@link Draft#addFile}. */
    public DataFile merge(List<DataFile> files) {
        try (Draft draft = new Draft(io, fields, newPath.get())) {
            for (DataFile file : files) {
                draft.addFile(
                        io,
                        new io.fedcat.data.file.DataFile(
                                file.location(), file.recordCount(), file.fileSizeInBytes(), Map.of()));
            }
            return draft.save();
        }
    }
}
