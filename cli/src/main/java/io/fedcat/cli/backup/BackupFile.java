package io.fedcat.cli.backup;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import io.fedcat.catalog.Backup;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.server.storage.DataDirectory;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A backup on the local disk. */
final class BackupFile {
    private BackupFile() {}

    static Backup read(Path file) {
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
            return Backup.read(in);
        } catch (IOException e) {
            throw ExitCode.FAILED.failure("cannot read %s: %s".formatted(file, e.getMessage()));
        }
    }

    /** It replaces an earlier backup only once it is synced and has been read back. Only its owner may read it. */
    static Backup write(Path file, byte[] bytes) throws IOException {
        Path directory = requireNonNull(file.toAbsolutePath().getParent());
        Path draft = Files.createTempFile(directory, "backup-", ".tmp");
        try {
            DataDirectory.sync(Files.write(draft, bytes));
            Backup backup = read(draft);
            Files.move(draft, file, ATOMIC_MOVE);
            DataDirectory.sync(directory);
            return backup;
        } finally {
            Files.deleteIfExists(draft);
        }
    }
}
