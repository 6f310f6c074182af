package io.fedcat.stores.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** What the stores on the local disk need of it, while other processes create and delete files beside them. */
public final class Disk {
    private Disk() {}

    /** Makes a file's contents durable, or a directory's entries. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** Makes a new file durable: its contents, and its entry in its directory. */
    public static void syncWithName(Path file) throws IOException {
        sync(file);
        sync(file.resolveSibling("."));
    }

    /**
     * Creates a directory and its parents, durably. Those that exist are synced too, because whoever created them may
     * have been stopped before it did so.
     */
    public static void createDirectories(Path directory) throws IOException {
        Files.createDirectories(directory);
        Path parent = directory.getParent();
        while (parent != null && Files.isWritable(parent)) {
            sync(parent);
            parent = parent.getParent();
        }
    }

    /** A directory's entries, in the order of their names. One that does not exist has none. */
    public static List<Path> list(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.sorted().toList();
        } catch (NoSuchFileException e) {
            return List.of();
        }
    }

    /** A file's size, or 0 if it does not exist. */
    public static long size(Path file) {
        return file.toFile().length();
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
        Files.deleteIfExists(path);
        return bytes;
    }

    /** Deletes a file if it is still there, and returns its size. */
    public static long delete(Path file) throws IOException {
        long bytes = size(file);
        return Files.deleteIfExists(file) ? bytes : 0;
    }
}
