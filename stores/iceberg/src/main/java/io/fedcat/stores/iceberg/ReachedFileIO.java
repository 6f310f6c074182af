package io.fedcat.stores.iceberg;

import io.fedcat.stores.Outage;
import io.fedcat.stores.SharedClients;
import io.fedcat.stores.iceberg.io.ReachedFile;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** An object store whose files are {@link ReachedFile}s, and whose listings fail as those do. */
record ReachedFileIO(SharedClients.Lease<SupportsPrefixOperations> lease, Outage outage)
        implements SupportsPrefixOperations {
    private SupportsPrefixOperations io() {
        return lease.client();
    }

    @Override
    public InputFile newInputFile(String path) {
        return new ReachedFile(io().newInputFile(path), outage);
    }

    @Override
    public InputFile newInputFile(String path, long length) {
        return new ReachedFile(io().newInputFile(path, length), outage);
    }

    @Override
    public OutputFile newOutputFile(String path) {
        return io().newOutputFile(path);
    }

    @Override
    public void deleteFile(String path) {
        io().deleteFile(path);
    }

    @Override
    public Iterable<FileInfo> listPrefix(String prefix) {
        return () -> {
            Iterator<FileInfo> files = ReachedFile.asking(
                    new Outage(),
                    "list " + prefix,
                    () -> io().listPrefix(prefix).iterator());
            return new Iterator<>() {
                @Override
                public boolean hasNext() {
                    return listing(prefix, files::hasNext);
                }

                @Override
                public FileInfo next() {
                    return listing(prefix, files::next);
                }
            };
        };
    }

    private <T> T listing(String prefix, Supplier<T> step) {
        return ReachedFile.asking(outage, "list " + prefix, step);
    }

    @Override
    public void deletePrefix(String prefix) {
        io().deletePrefix(prefix);
    }

    @Override
    public Map<String, String> properties() {
        return io().properties();
    }

    @Override
    public void close() {
        lease.close();
    }
}
