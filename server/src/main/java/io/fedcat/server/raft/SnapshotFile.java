package io.fedcat.server.raft;

import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.CatalogSnapshot;
import io.fedcat.catalog.SnapshotLayout;
import io.fedcat.catalog.snapshot.PartWriter;
import io.fedcat.server.state.Applied;
import io.fedcat.server.storage.DataDirectory;
import io.fedcat.server.storage.PacedOutput;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * A snapshot's main file, with the running hash and the catalog, and the parts that it names. Each ends with the checksum of its
 * other bytes, as a file of history does.
 */
final class SnapshotFile {
    static final String NAME = "catalog";
    private static final int BUFFER_BYTES = 1 << 16;

    record Contents(Applied applied, SnapshotLayout layout) {}

    private SnapshotFile() {}

    static Path in(Snapshot snapshot) {
        return Path.of(snapshot.getPath(), NAME);
    }

    /** Writes a snapshot that shares nothing, and lists its files. */
    static void write(long hash, Catalog catalog, SnapshotWriter writer) throws IOException {
        var unused = write(hash, catalog, writer, SnapshotLayout.NONE, name -> false);
    }

    /** Writes and lists the main file and the new parts. The caller adds the other parts that the result names. */
    static SnapshotLayout write(
            long hash, Catalog catalog, SnapshotWriter writer, SnapshotLayout last, Predicate<String> shareable)
            throws IOException {
        PartWriter.Sink parts = new PartWriter.Sink() {
            @Override
            public boolean has(String name) {
                return shareable.test(name);
            }

            @Override
            public OutputStream create(String name) throws IOException {
                return sealed(
                        Path.of(writer.getPath(), name), checksum -> SnapshotStore.addFile(writer, name, checksum));
            }
        };
        try (OutputStream main = sealed(in(writer), checksum -> SnapshotStore.addFile(writer, NAME, checksum))) {
            writeHash(hash, main);
            return last.write(catalog, main, parts);
        }
    }

    /** Replaces the main file of a finished snapshot by one that needs no parts, and returns its checksum. */
    static int replace(long hash, Catalog catalog, Snapshot snapshot) throws IOException {
        Path draft = in(snapshot).resolveSibling(NAME + ".part");
        int[] written = {0};
        try (OutputStream main = sealed(draft, checksum -> written[0] = checksum)) {
            writeHash(hash, main);
            CatalogSnapshot.write(catalog, main);
        }
        Files.move(draft, in(snapshot), StandardCopyOption.ATOMIC_MOVE);
        DataDirectory.sync(Path.of(snapshot.getPath()));
        return written[0];
    }

    /** The complement checks the hash at a load, which reads only the catalog's own checksums. */
    private static void writeHash(long hash, OutputStream out) throws IOException {
        out.write(
                ByteBuffer.allocate(2 * Long.BYTES).putLong(hash).putLong(~hash).array());
    }

    /** Closing it adds the checksum, syncs the file, and then tells the checksum. */
    private static OutputStream sealed(Path file, IntConsumer synced) throws IOException {
        return new CheckedOutputStream(new BufferedOutputStream(new PacedOutput(file), BUFFER_BYTES), new CRC32C()) {
            @Override
            public void close() throws IOException {
                int checksum = (int) getChecksum().getValue();
                try (OutputStream rest = out) {
                    rest.write(
                            ByteBuffer.allocate(Integer.BYTES).putInt(checksum).array());
                }
                DataDirectory.sync(file);
                synced.accept(checksum);
            }
        };
    }

    static Contents read(long index, Path file) throws IOException {
        try (DataInputStream stream = new DataInputStream(open(file))) {
            long hash = stream.readLong();
            if (stream.readLong() != ~hash) {
                throw new IOException("Its running hash is damaged.");
            }
            SnapshotLayout.Loaded loaded = SnapshotLayout.read(
                    stream,
                    name -> open(file.resolveSibling(name)),
                    tasks -> tasks.parallelStream().forEach(Runnable::run));
            return new Contents(new Applied(index, hash, loaded.catalog()), loaded.layout());
        }
    }

    /** A frame is larger than the buffer, and so is read past it. */
    private static InputStream open(Path file) throws IOException {
        return new BufferedInputStream(Files.newInputStream(file));
    }
}
