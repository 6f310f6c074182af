package io.fedcat.stores.parquet;

import io.fedcat.data.error.StoreException;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.io.FileIO;

/**
 * The bytes of a file that is being written. Its name depends on its last bytes, so none can be stored earlier. They wait in the
 * heap, and those of a large file on the local disk.
 */
final class Spool implements AutoCloseable {
    private static final long MAX_HEAP_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);

    /** A file for the local disk gains nothing by waiting. */
    private static final long LOCAL_HEAP_BYTES = 4 << 20;

    private final FileIO io;
    private final String location;
    private final LocalCopies local;
    private final List<byte[]> held = new ArrayList<>();
    private long size;
    private long onDisk;

    Spool(FileIO io, String location) {
        this.io = io;
        this.location = location;
        this.local = new LocalCopies(io);
    }

    long size() {
        return size;
    }

    /** @param bytes must not change afterwards */
    void add(byte[] bytes) {
        held.add(bytes);
        size += bytes.length;
        try {
            if (size - onDisk
                    > (LocalCopies.isUsedInPlace(location)
                            ? Math.min(MAX_HEAP_BYTES, LOCAL_HEAP_BYTES)
                            : MAX_HEAP_BYTES)) {
                spill();
            }
        } catch (IOException e) {
            throw new StoreException("could not write a Parquet file", e);
        }
    }

    /** Makes the file durable at a path beside its location. */
    void saveAs(String path) {
        try {
            if (onDisk > 0 || LocalCopies.isUsedInPlace(location)) {
                // On a disk, a file gets its name only once it is whole.
                Path draft = spill();
                Path named = draft.resolveSibling(path.substring(path.lastIndexOf('/') + 1));
                local.store(Files.move(draft, named, StandardCopyOption.ATOMIC_MOVE), location);
                return;
            }
            try (OutputStream out = io.newOutputFile(path).createOrOverwrite()) {
                writeHeld(out);
            }
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw e instanceof StoreException known ? known : new StoreException("could not write " + path, e);
        }
    }

    /** As {@link #saveAs} on the local disk, but without waiting for it. */
    void leaveAt(String path) {
        try {
            Files.move(spill(), Path.of(path));
        } catch (IOException e) {
            throw new StoreException("could not write " + path, e);
        }
    }

    @Override
    public void close() {
        local.close();
    }

    private Path spill() throws IOException {
        Path draft = local.draftFor(location);
        try (OutputStream out = new BufferedOutputStream(new FileOutputStream(draft.toFile(), onDisk > 0))) {
            writeHeld(out);
        }
        held.clear();
        onDisk = size;
        return draft;
    }

    private void writeHeld(OutputStream out) throws IOException {
        for (byte[] bytes : held) {
            out.write(bytes);
        }
    }
}
