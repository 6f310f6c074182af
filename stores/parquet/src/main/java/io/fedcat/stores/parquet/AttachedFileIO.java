package io.fedcat.stores.parquet;

import java.util.List;
import java.util.Map;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.OutputFile;

/**
 * Opens the data files of an attached table for a reader of some fields, each as an {@link AttachedFile}.
 *
 * @param ids of the fields that have none in a file, by their names
 */
public record AttachedFileIO(FileIO io, Map<String, Integer> ids, List<FileField> fields) implements FileIO {
    @Override
    public AttachedFile newInputFile(String path) {
        return new AttachedFile(io.newInputFile(path), ids, fields).requireReadable();
    }

    @Override
    public AttachedFile newInputFile(String path, long length) {
        return new AttachedFile(io.newInputFile(path, length), ids, fields).requireReadable();
    }

    @Override
    public OutputFile newOutputFile(String path) {
        throw new UnsupportedOperationException("expected only reads of an attached table; found a write of " + path);
    }

    @Override
    public void deleteFile(String path) {
        throw new UnsupportedOperationException(
                "expected only reads of an attached table; found a deletion of " + path);
    }
}
