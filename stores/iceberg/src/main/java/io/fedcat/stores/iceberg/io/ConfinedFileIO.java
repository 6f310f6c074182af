package io.fedcat.stores.iceberg.io;

import io.fedcat.data.error.OutOfReachException;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SupportsPrefixOperations;

/**
 * A FileIO that reads only below a source's location, and where else it is allowed to. A snapshot or a manifest may name any path,
 * so whoever can write one could otherwise have a server read any file that the server can.
 */
public final class ConfinedFileIO implements SupportsPrefixOperations {
    private final SupportsPrefixOperations io;
    private final String root;
    private final Predicate<String> allowedElsewhere;

    public ConfinedFileIO(SupportsPrefixOperations io, String root, Predicate<String> allowedElsewhere) {
        this.io = io;
        this.root = root + "/";
        this.allowedElsewhere = allowedElsewhere;
    }

    /** On an object store, also the files that lie deeper. */
    public static Iterable<FileInfo> listAllBelow(SupportsPrefixOperations io, String prefix) {
        if (io instanceof ConfinedFileIO confined) {
            return listAllBelow(confined.io, confined.checked(prefix));
        }
        return (io instanceof ShallowFileIO shallow ? shallow.io() : io).listPrefix(prefix);
    }

    /** For a file that an engine will open by itself. */
    public static void requireReadable(SupportsPrefixOperations io, String path) {
        if (io instanceof ConfinedFileIO confined) {
            confined.checked(path);
        }
    }

    @Override
    public InputFile newInputFile(String path) {
        return io.newInputFile(checked(path));
    }

    @Override
    public InputFile newInputFile(String path, long length) {
        return io.newInputFile(checked(path), length);
    }

    @Override
    public OutputFile newOutputFile(String path) {
        return io.newOutputFile(checked(path));
    }

    @Override
    public void deleteFile(String path) {
        io.deleteFile(checked(path));
    }

    @Override
    public Iterable<FileInfo> listPrefix(String prefix) {
        return io.listPrefix(checked(prefix));
    }

    @Override
    public void deletePrefix(String prefix) {
        io.deletePrefix(checked(prefix));
    }

    @Override
    public Map<String, String> properties() {
        return io.properties();
    }

    @Override
    public void close() {
        io.close();
    }

    /** The usual case is decided by the text alone, since a scan may list many thousands of files. */
    private String checked(String path) {
        boolean below = path.startsWith(root, path.startsWith("file:") ? "file:".length() : 0)
                && !path.contains("/..")
                && !path.contains("\\");
        if (!below && !allowedElsewhere.test(path)) {
            throw new OutOfReachException(
                    "the source at %s names %s, which is outside the locations that this process may read for its table. See --locations"
                            .formatted(root, path));
        }
        return path;
    }
}
