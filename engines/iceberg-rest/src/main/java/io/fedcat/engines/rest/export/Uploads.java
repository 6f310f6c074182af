package io.fedcat.engines.rest.export;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.util.SharedThreads;
import io.fedcat.stores.iceberg.io.ReachedFile;
import io.fedcat.stores.location.Location;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SupportsPrefixOperations;

/**
 * A FileIO whose new files go to the store in the background, and are read from memory until then. Nobody knows their names yet, so a
 * data file, its manifest, their list and the metadata may become durable in any order, and together cost one round trip.
 */
final class Uploads implements SupportsPrefixOperations {
    private static final Executor THREADS = new SharedThreads("iceberg-upload", 128);

    private final SupportsPrefixOperations io;
    private final Map<String, byte[]> underWay = new ConcurrentHashMap<>();

    /** The uploads that are under way or have failed. */
    private final Map<String, CompletableFuture<Void>> unproved = new ConcurrentHashMap<>();

    private CompletableFuture<Void> all = CompletableFuture.completedFuture(null);

    Uploads(SupportsPrefixOperations io) {
        this.io = io;
    }

    /** Completes once every file that has been closed so far is durable. After one has failed, it always fails. */
    synchronized CompletableFuture<Void> durable() {
        return all;
    }

    /** As {@link #durable()}, but only for those of these paths that it has been given. */
    CompletableFuture<Void> durable(Stream<String> paths) {
        return CompletableFuture.allOf(
                paths.map(unproved::get).filter(Objects::nonNull).toArray(CompletableFuture<?>[]::new));
    }

    void put(String path, byte[] content) {
        underWay.put(path, content);
        begin(path, () -> upload(path, content));
    }

    /** For a file whose content follows from its path. */
    void putIfAbsent(String path, byte[] content) {
        begin(path, () -> {
            if (!io.newInputFile(path).exists()) {
                upload(path, content);
            }
        });
    }

    @Override
    public InputFile newInputFile(String path) {
        byte[] content = underWay.get(path);
        return content == null ? io.newInputFile(path) : new InMemoryInputFile(path, content);
    }

    @Override
    public InputFile newInputFile(String path, long length) {
        return underWay.containsKey(path) ? newInputFile(path) : io.newInputFile(path, length);
    }

    @Override
    public OutputFile newOutputFile(String path) {
        return new BufferedOutputFile(path, () -> newInputFile(path), content -> {
            put(path, content);
            return content.length;
        });
    }

    @Override
    public void deleteFile(String path) {
        io.deleteFile(path);
    }

    @Override
    public Iterable<FileInfo> listPrefix(String prefix) {
        return io.listPrefix(prefix);
    }

    @Override
    public void deletePrefix(String prefix) {
        io.deletePrefix(prefix);
    }

    private void begin(String path, Runnable work) {
        CompletableFuture<Void> done = CompletableFuture.runAsync(work, THREADS);
        unproved.put(path, done);
        var unused = done.thenRun(() -> unproved.remove(path));
        synchronized (this) {
            all = CompletableFuture.allOf(all, done);
        }
    }

    private void upload(String path, byte[] content) {
        try {
            try (OutputStream out = io.newOutputFile(path).createOrOverwrite()) {
                out.write(content);
            }
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw e instanceof StoreException || new Location(path).isLocal()
                    ? new StoreException("could not write " + path, e)
                    : ReachedFile.failureTo("write " + path, e);
        } finally {
            underWay.remove(path);
        }
    }
}
