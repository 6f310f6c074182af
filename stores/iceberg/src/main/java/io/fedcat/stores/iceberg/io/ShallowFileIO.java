package io.fedcat.stores.iceberg.io;

import io.fedcat.data.error.OutOfReachException;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SupportsPrefixOperations;

/**
 * A FileIO whose listing has only a directory's own files, as on a disk. An object store also lists all that lies deeper, which may
 * be another table's, and must be neither deleted nor taken for a fence.
 */
public record ShallowFileIO(SupportsPrefixOperations io) implements SupportsPrefixOperations {
    @Override
    public Iterable<FileInfo> listPrefix(String prefix) {
        // The host is left out, since a listing through an access point names the bucket otherwise.
        String directory = prefix.substring(0, prefix.lastIndexOf('/') + 1).replaceFirst("^[^/]*//[^/]*", "");
        Iterable<FileInfo> all = io.listPrefix(prefix);
        return () -> StreamSupport.stream(all.spliterator(), false)
                .filter(file -> file.location().endsWith(directory + Layout.nameOf(file.location())))
                .iterator();
    }

    @Override
    public void deletePrefix(String prefix) {
        listPrefix(prefix).forEach(file -> deleteFile(file.location()));
    }

    @Override
    public InputFile newInputFile(String path) {
        return opening(path, () -> io.newInputFile(path));
    }

    @Override
    public InputFile newInputFile(String path, long length) {
        return opening(path, () -> io.newInputFile(path, length));
    }

    /** Somebody else's manifest may list a file in another kind of store, and each FileIO has exceptions of its own for that. */
    private static InputFile opening(String path, Supplier<InputFile> open) {
        try {
            return open.get();
        } catch (ValidationException | IllegalArgumentException e) {
            throw new OutOfReachException(
                    "expected all of a table's files in the kind of store that has its metadata; found " + path, e);
        }
    }

    @Override
    public OutputFile newOutputFile(String path) {
        return io.newOutputFile(path);
    }

    @Override
    public void deleteFile(String path) {
        io.deleteFile(path);
    }

    @Override
    public Map<String, String> properties() {
        return io.properties();
    }

    @Override
    public void close() {
        io.close();
    }
}
