package io.fedcat.data.disk;

import io.fedcat.data.error.NoPermissionException;
import io.fedcat.data.error.OutOfReachException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a store uses in place of {@link Files}, which would follow a tenant's links. Each method throws a {@code StoreException} if it
 * meets one below a directory that was given to {@link Disk#followNoLinksBelow}.
 */
public final class DiskFiles {
    private DiskFiles() {}

    public static FileChannel open(Path file, OpenOption... options) throws IOException {
        try (Walk walk = Walk.to(file)) {
            return walk.open(options);
        }
    }

    public static InputStream newInputStream(Path file) throws IOException {
        return Disk.isWalked(file)
                ? Channels.newInputStream(open(file, StandardOpenOption.READ))
                : Files.newInputStream(file);
    }

    public static OutputStream newOutputStream(Path file, OpenOption... options) throws IOException {
        OpenOption[] writing = Stream.concat(Stream.of(options), Stream.of(StandardOpenOption.WRITE))
                .toArray(OpenOption[]::new);
        return Disk.isWalked(file)
                ? Channels.newOutputStream(open(file, writing))
                : Files.newOutputStream(file, writing);
    }

    /** Reads a small file. The limit keeps a tenant's huge one from filling a shared heap. */
    public static byte[] read(Path file, int maxBytes) throws IOException {
        try (InputStream input = newInputStream(file)) {
            byte[] bytes = input.readNBytes(maxBytes + 1);
            if (bytes.length > maxBytes) {
                throw new IOException("expected at most %d bytes in %s; found more".formatted(maxBytes, file));
            }
            return bytes;
        }
    }

    /** Creates a file or replaces its contents, and returns its path. */
    public static Path write(Path file, byte[] bytes) throws IOException {
        try (OutputStream output =
                newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING)) {
            output.write(bytes);
        }
        return file;
    }

    /** Creates an empty file, and leaves one that exists as it is. */
    public static void createIfAbsent(Path file) throws IOException {
        newOutputStream(file, StandardOpenOption.CREATE).close();
    }

    /** Empty if there is no such file or directory. */
    public static Optional<BasicFileAttributes> attributes(Path path) throws IOException {
        try (Walk walk = Walk.to(path)) {
            return Optional.of(walk.ordinaryAttributes());
        } catch (NoSuchFileException none) {
            return Optional.empty();
        }
    }

    /** Unlike {@link Files#exists}, it fails if it cannot tell. */
    public static boolean exists(Path path) {
        return lookAt(path).isPresent();
    }

    /** It is 0 for a file that does not exist, and fails if it cannot tell. */
    public static long size(Path file) {
        return lookAt(file).map(BasicFileAttributes::size).orElse(0L);
    }

    private static Optional<BasicFileAttributes> lookAt(Path path) {
        try {
            return attributes(path);
        } catch (AccessDeniedException e) {
            throw new NoPermissionException(path);
        } catch (IOException e) {
            Path parent = path.toAbsolutePath().getParent();
            if (parent != null
                    && lookAt(parent).filter(above -> !above.isRegularFile()).isEmpty()) {
                return Optional.empty();
            }
            throw new OutOfReachException("could not look at " + path, e);
        }
    }

    /** Whether this process lacks the permission to read a file, or to look for it. It follows links. */
    public static boolean isDenied(Path path) {
        try {
            path.getFileSystem().provider().checkAccess(path, AccessMode.READ);
            return false;
        } catch (IOException e) {
            return e instanceof AccessDeniedException;
        }
    }

    public static boolean deleteIfExists(Path path) throws IOException {
        try (Walk walk = Walk.to(path)) {
            walk.delete();
            return true;
        } catch (NoSuchFileException gone) {
            return false;
        }
    }

    /** Renames a file at once, over any that has the new name. */
    public static void move(Path file, Path target) throws IOException {
        try (Walk from = Walk.to(file);
                Walk to = Walk.to(target)) {
            from.moveOver(to);
        }
    }

    /**
     * Gives a file a second name in its directory, unless that name is taken. Java can do this only by the paths, so they are
     * checked first.
     */
    public static void createLink(Path link, Path existing) throws IOException {
        if (attributes(existing).isEmpty()) {
            throw new NoSuchFileException(existing.toString());
        }
        Files.createLink(link, existing);
    }
}
