package io.fedcat.cli.backup;

import static java.util.Objects.requireNonNull;

import io.fedcat.catalog.Backup;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.server.backup.BackupDraft;
import io.fedcat.server.storage.DataDirectory;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** A backup on the local disk. */
final class BackupFile {
    private BackupFile() {}

    static Backup.Outline read(Path file) {
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
            return Backup.check(in);
        } catch (IOException e) {
            throw ExitCode.FAILED.failure("cannot read %s: %s".formatted(file, e.getMessage()));
        }
    }

    /**
     * It replaces an earlier backup only once it is synced and has been read back.
     *
     * @param take fills the file that it is given. It is called only once the directory has proved writable, so that a mistyped name changes nothing in the catalog
     */
    static Backup.Outline write(Path file, Consumer<Path> take) throws IOException {
        if (Files.isDirectory(file)) {
            throw ExitCode.USAGE.failure("expected the name of a file; found the directory " + file);
        }
        Path directory = requireNonNull(file.toAbsolutePath().getParent());
        if (!Files.isDirectory(directory)) {
            throw ExitCode.FAILED.failure("there is no directory " + directory);
        }
        try (BackupDraft draft = new BackupDraft(directory, "backup-")) {
            // A signal ends the process without closing the draft.
            draft.file().toFile().deleteOnExit();
            take.accept(draft.file());
            DataDirectory.sync(draft.file());
            Backup.Outline backup = read(draft.file());
            requireNoNewer(file, backup);
            draft.publishAs(file);
            return backup;
        }
    }

    /** Collectors may have passed this backup already, on the strength of the newer one. */
    private static void requireNoNewer(Path file, Backup.Outline backup) {
        Backup.Label present;
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
            present = Backup.readLabel(in);
        } catch (IOException absentOrNoBackup) {
            return;
        }
        if (present.cluster().equals(backup.label().cluster())
                && present.version() > backup.label().version()) {
            throw ExitCode.REFUSED.failure(
                    "expected %s to hold no newer backup than this one, of version %d; found version %d, which was left there"
                            .formatted(file, backup.label().version(), present.version()));
        }
    }
}
