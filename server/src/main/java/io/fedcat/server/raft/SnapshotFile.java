package io.fedcat.server.raft;

import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.CatalogSnapshot;
import io.fedcat.server.disk.DataDirectory;
import io.fedcat.server.disk.PacedOutput;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** The catalog, as the one file in a snapshot of the library's. */
final class SnapshotFile {
    static final String NAME = "catalog";
    private static final int BUFFER_BYTES = 1 << 16;

    private SnapshotFile() {}

    static Path in(Snapshot snapshot) {
        return Path.of(snapshot.getPath(), NAME);
    }

    static void write(Catalog catalog, SnapshotWriter writer) throws IOException {
        try (OutputStream out = new BufferedOutputStream(new PacedOutput(in(writer)), BUFFER_BYTES)) {
            CatalogSnapshot.write(catalog, out);
        }
        DataDirectory.sync(in(writer));
    }

    static Catalog read(SnapshotReader reader) throws IOException {
        try (InputStream stream = new BufferedInputStream(Files.newInputStream(in(reader)), BUFFER_BYTES)) {
            return CatalogSnapshot.read(stream);
        }
    }
}
