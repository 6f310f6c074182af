package io.fedcat.server.backup;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.fedcat.server.query.Payload;
import io.fedcat.server.storage.DataDirectory;
import io.fedcat.server.storage.PacedOutput;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/** A backup's file before it has its name. Only its owner may read it, since it lists keys and grants. */
public final class BackupDraft implements AutoCloseable {
    static final String SUFFIX = ".tmp";

    private final Path directory;
    private final Path file;

    /** Creates an empty file, and so finds out whether the directory can be written. */
    public BackupDraft(Path directory, String prefix) throws IOException {
        this.directory = directory;
        this.file = Files.createTempFile(directory, prefix, SUFFIX);
    }

    public Path file() {
        return file;
    }

    /** Writes, syncs and reads back. It compares checksums and decodes nothing, since a voter has no room for a second catalog. */
    public void write(Payload backup) throws IOException {
        CRC32C written = new CRC32C();
        try (OutputStream out = new CheckedOutputStream(new PacedOutput(file), written)) {
            backup.writeTo(out);
        }
        DataDirectory.sync(file);
        CRC32C read = new CRC32C();
        try (InputStream in = new CheckedInputStream(Files.newInputStream(file), read)) {
            in.transferTo(OutputStream.nullOutputStream());
        }
        if (read.getValue() != written.getValue()) {
            throw new IOException("expected %s to hold what was written to it; found other bytes".formatted(file));
        }
    }

    /** Gives it its name in the same directory, durably. */
    public void publishAs(Path name) throws IOException {
        Files.move(file, name, ATOMIC_MOVE);
        DataDirectory.sync(directory);
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(file);
    }
}
