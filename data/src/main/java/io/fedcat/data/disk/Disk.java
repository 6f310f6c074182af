package io.fedcat.data.disk;

import io.fedcat.data.error.StoreException;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** What the stores on the local disk need of it, while other processes create and delete files beside them. */
public final class Disk {
    /** As Linux and macOS name them. */
    private static final Pattern NETWORK_FILE_SYSTEM = Pattern.compile(
            "nfs\\d?|cifs|smb\\d?|smbfs|afpfs|webdav|afs|ceph|lustre|fuse\\.(sshfs|s3fs|gcsfuse|glusterfs|rclone|ceph-fuse)");

    /** A file in a listing. One that has gone since has neither a size nor a time. */
    public record Listed(Path path, long bytes, long modifiedAtMs) {}

    private Disk() {}

    /**
     * From now on, this class and {@link DiskFiles} follow no link below a directory, in this whole process. Only the operator may be
     * able to change the directory's own path.
     */
    public static void followNoLinksBelow(Path directory) {
        Walk.startAt(directory);
    }

    /** As {@link #followNoLinksBelow}, for a directory below which tenants are meant to write. Below any other, they must not be able to. */
    public static void shareWithTenantsBelow(Path directory) {
        Walk.share(directory);
    }

    /** Whether a tenant's link could be on the path. It must then not be given to a library that opens files by their names. */
    public static boolean isWalked(Path path) {
        return Walk.startOf(path).isPresent();
    }

    /**
     * Refuses a directory on a network file system, where appends are not atomic and SQLite's memory is not shared.
     * The directory need not exist yet.
     */
    public static void requireLocal(Path directory) {
        try {
            requireLocal(
                    directory, Files.getFileStore(nearestExisting(directory)).type());
        } catch (IOException noMountPoint) {
            // Some containers hide their mounts. That is no evidence of a network.
        }
    }

    static void requireLocal(Path directory, String fileSystem) {
        if (NETWORK_FILE_SYSTEM.matcher(fileSystem).matches()) {
            throw new StoreException(
                    ("expected %s to be on a local file system; found %s, on which a local log or SQLite"
                                    + " can lose writes. Use a local disk, or Kafka and PostgreSQL")
                            .formatted(directory, fileSystem));
        }
    }

    /** Makes a file's contents durable, or a directory's entries. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = DiskFiles.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** Makes a new file durable: its contents, and its entry in its directory. */
    public static void syncWithName(Path file) throws IOException {
        sync(file);
        sync(Objects.requireNonNull(file.toAbsolutePath().getParent()));
    }

    /**
     * Creates a directory and its parents, durably. Those that exist are synced too, because whoever created them may
     * have been stopped before it did so.
     */
    public static void createDirectories(Path directory) throws IOException {
        createWithoutSync(directory);
        Path parent = directory.getParent();
        while (parent != null && Files.isWritable(parent)) {
            sync(parent);
            parent = parent.getParent();
        }
    }

    /** Java can create a directory only by its path. So a tenant who races links can have an empty one created elsewhere. */
    public static void createWithoutSync(Path directory) throws IOException {
        if (!isWalked(directory)) {
            Files.createDirectories(directory);
        } else if (DiskFiles.attributes(directory).isEmpty()) {
            createWithoutSync(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
            try {
                if (Walk.isShared(directory)) {
                    Files.createDirectory(directory);
                } else {
                    Keepers.create(directory);
                }
            } catch (FileAlreadyExistsException lostTheRace) {
                // If it is no directory, the next walk through it fails.
            }
        }
    }

    /** A directory's entries, in the order of their names. One that does not exist has none. */
    public static List<Path> list(Path directory) throws IOException {
        try (Walk walk = Walk.to(directory);
                DirectoryStream<Path> entries = walk.enter()) {
            return pathsOf(entries, directory);
        } catch (NoSuchFileException e) {
            return List.of();
        }
    }

    /** The same without the directories, which a tenant may have had {@linkplain #createWithoutSync created} there. */
    public static List<Listed> listFiles(Path directory) throws IOException {
        try (Walk walk = Walk.to(directory);
                DirectoryStream<Path> entries = walk.enter()) {
            SecureDirectoryStream<Path> open =
                    isWalked(directory) && entries instanceof SecureDirectoryStream<Path> secure ? secure : null;
            List<Listed> files = new ArrayList<>();
            for (Path path : pathsOf(entries, directory)) {
                try {
                    BasicFileAttributes file = Walk.attributes(open, path);
                    if (!file.isDirectory()) {
                        files.add(new Listed(
                                path, file.size(), file.lastModifiedTime().toMillis()));
                    }
                } catch (NoSuchFileException gone) {
                    files.add(new Listed(path, 0, 0));
                }
            }
            return files;
        } catch (NoSuchFileException e) {
            return List.of();
        }
    }

    private static List<Path> pathsOf(DirectoryStream<Path> entries, Path directory) throws IOException {
        List<Path> paths = new ArrayList<>();
        try {
            entries.forEach(entry -> paths.add(directory.resolve(entry.getFileName())));
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
        paths.sort(Comparator.naturalOrder());
        return paths;
    }

    /** A file's size, or 0 if it does not exist. */
    public static long size(Path file) {
        try (Walk walk = Walk.to(file)) {
            return walk.attributes().size();
        } catch (IOException none) {
            return 0;
        }
    }

    /** How much may still be written to the disk of a path, which need not exist. A file system that does not say has no limit. */
    public static long freeBytes(Path path) {
        File existing = nearestExisting(path).toFile();
        long free = existing.getUsableSpace();
        return free == 0 && existing.getTotalSpace() == 0 ? Long.MAX_VALUE : free;
    }

    /** Deletes what is still there of a directory and all in it, and returns the size of its files. */
    public static long deleteTree(Path path) throws IOException {
        if (!Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            return delete(path);
        }
        long bytes = 0;
        for (Path entry : list(path)) {
            bytes += deleteTree(entry);
        }
        DiskFiles.deleteIfExists(path);
        return bytes;
    }

    /** Deletes a directory, unless it has entries or is gone. */
    public static void deleteIfEmpty(Path directory) throws IOException {
        try {
            DiskFiles.deleteIfExists(directory);
        } catch (DirectoryNotEmptyException stillInUse) {
            // What is in it was spared, or is somebody else's.
        }
    }

    /** Deletes a file if it is still there, and returns its size. */
    public static long delete(Path file) throws IOException {
        long bytes = size(file);
        return DiskFiles.deleteIfExists(file) ? bytes : 0;
    }

    /** Checks that a path is a directory that this process may write to, or that it could be created as one. */
    public static void requireWritable(Path directory) {
        Path existing = nearestExisting(directory);
        if (!Files.isDirectory(existing) || !Files.isWritable(existing)) {
            throw new StoreException("expected a directory that can be written to at %s; found that %s is %s"
                    .formatted(directory, existing, Files.isDirectory(existing) ? "read-only" : "not a directory"));
        }
    }

    private static Path nearestExisting(Path path) {
        Path existing = path;
        while (!Files.exists(existing) && existing.getParent() != null) {
            existing = existing.getParent();
        }
        return existing;
    }
}
