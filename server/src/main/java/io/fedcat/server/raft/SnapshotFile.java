package io.fedcat.server.raft;

import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.CatalogSnapshot;
import io.fedcat.server.state.Applied;
import io.fedcat.server.storage.DataDirectory;
import io.fedcat.server.storage.PacedOutput;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The running hash and then the catalog, as the one file in a snapshot of the library's. */
final class SnapshotFile {
    static final String NAME = "catalog";
    private static final int BUFFER_BYTES = 1 << 16;

    private SnapshotFile() {}

    static Path in(Snapshot snapshot) {
        return Path.of(snapshot.getPath(), NAME);
    }

    static void write(long hash, Catalog catalog, SnapshotWriter writer) throws IOException {
        try (DataOutputStream out =
                new DataOutputStream(new BufferedOutputStream(new PacedOutput(in(writer)), BUFFER_BYTES))) {
            // The complement checks the hash, which the catalog's own checksum does not cover.
            out.writeLong(hash);
            out.writeLong(~hash);
            CatalogSnapshot.write(catalog, out);
        }
        DataDirectory.sync(in(writer));
    }

    static Applied read(long index, Path file) throws IOException {
        try (DataInputStream stream =
                new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES))) {
            long hash = stream.readLong();
            if (stream.readLong() != ~hash) {
                throw new IOException("Its running hash is damaged.");
            }
            return new Applied(
                    index,
                    hash,
                    CatalogSnapshot.read(
                            stream, checks -> checks.parallelStream().forEach(Runnable::run)));
        }
    }
}
