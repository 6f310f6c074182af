package io.fedcat.data.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Makes the private directories in which a process keeps copies of rows, and deletes those of processes that were killed. A process
 * holds a lock on a file for life, and its directories carry that file's id in their names. A process id alone would not do, since
 * containers may share the temporary directory.
 */
public final class TemporaryDirectories {
    private static final System.Logger LOG = System.getLogger(TemporaryDirectories.class.getName());
    private static final String LOCK_PREFIX = "fedcat-owner-";

    /** Each class loader has a lock of its own. This tells them to leave each other's alone, since closing the file would release it. */
    private static final String THIS_PROCESS = LOCK_PREFIX
            + Long.toHexString(ProcessHandle.current().pid()) + "."
            + Long.toHexString(ProcessHandle.current()
                    .info()
                    .startInstant()
                    .orElse(Instant.EPOCH)
                    .toEpochMilli())
            + "-";

    /** It is never closed. */
    @SuppressWarnings("UnusedVariable")
    private static @Nullable FileChannel lock;

    private static @Nullable Path lockFile;

    private TemporaryDirectories() {}

    /** @param purpose one word, for the directory's name */
    public static Path create(String purpose) throws IOException {
        return Files.createTempDirectory("fedcat-%s-%s-".formatted(purpose, idOf(ownLockFile())));
    }

    private static synchronized Path ownLockFile() throws IOException {
        // A cleaner of the temporary directory may have removed it.
        if (lockFile != null && Files.exists(lockFile)) {
            return lockFile;
        }
        Path file = Files.createTempFile(THIS_PROCESS, "");
        lockFile = file;
        try {
            FileChannel channel = FileChannel.open(file, WRITE);
            lock = channel;
            channel.lock();
        } catch (IOException noLock) {
            // Nobody deletes the directories of a lock file that is gone.
            Files.deleteIfExists(file);
            return file;
        }
        deleteAtExit(file);
        deleteAbandoned(file);
        return file;
    }

    /** Deletes a file or an empty directory once all shutdown hooks have ended. */
    public static void deleteAtExit(Path file) {
        try {
            file.toFile().deleteOnExit();
        } catch (IllegalStateException | LinkageError exiting) {
            // The next process deletes it.
        }
    }

    private static void deleteAbandoned(Path own) {
        try (DirectoryStream<Path> locks = Files.newDirectoryStream(own.resolveSibling(""), LOCK_PREFIX + "*")) {
            UserPrincipal user = Files.getOwner(own);
            for (Path other : locks) {
                if (!other.getFileName().toString().startsWith(THIS_PROCESS)) {
                    deleteIfAbandoned(other, user);
                }
            }
        } catch (IOException | DirectoryIteratorException e) {
            LOG.log(System.Logger.Level.DEBUG, "Could not look for the directories of killed processes", e);
        }
    }

    private static void deleteIfAbandoned(Path other, UserPrincipal user) {
        try {
            if (!Files.getOwner(other, NOFOLLOW_LINKS).equals(user)
                    || !idOf(other).matches("\\d+")) {
                return;
            }
            try (FileChannel channel = FileChannel.open(other, WRITE, NOFOLLOW_LINKS)) {
                if (channel.tryLock() != null) {
                    deleteDirectoriesOf(other, user);
                    Files.delete(other);
                }
            }
        } catch (IOException | DirectoryIteratorException | OverlappingFileLockException e) {
            LOG.log(System.Logger.Level.DEBUG, () -> "Could not delete the directories of " + other, e);
        }
    }

    private static void deleteDirectoriesOf(Path other, UserPrincipal user) throws IOException {
        try (DirectoryStream<Path> directories =
                Files.newDirectoryStream(other.resolveSibling(""), "fedcat-*-%s-*".formatted(idOf(other)))) {
            for (Path directory : directories) {
                if (Files.isDirectory(directory, NOFOLLOW_LINKS)
                        && Files.getOwner(directory, NOFOLLOW_LINKS).equals(user)) {
                    Disk.deleteTree(directory);
                }
            }
        }
    }

    /** The random number with which the file's name ends. */
    private static String idOf(Path lockFile) {
        String name = lockFile.getFileName().toString();
        return name.substring(name.lastIndexOf('-') + 1);
    }
}
