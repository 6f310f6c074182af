package io.fedcat.data.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.fedcat.data.error.StoreException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import org.jspecify.annotations.Nullable;

/**
 * The way to one name in a directory that a tenant may write to. A tenant can put a link anywhere there, and can do so between a check
 * of a path and its use. So each directory is opened from its open parent, from one that only the operator may write, and no link is
 * followed. Any other path is used by its name.
 */
final class Walk implements Closeable {
    /** They are the process's, like the rights that a link would borrow. */
    private static final Set<Path> STARTS = new CopyOnWriteArraySet<>();

    /** Those of the starts below which tenants are meant to write. */
    private static final Set<Path> SHARED = new CopyOnWriteArraySet<>();

    private final Path path;

    /** Null if the path is used by its name. */
    private final @Nullable SecureDirectoryStream<Path> parent;

    private Walk(Path path, @Nullable SecureDirectoryStream<Path> parent) {
        this.path = path;
        this.parent = parent;
    }

    static void startAt(Path directory) {
        STARTS.add(directory.toAbsolutePath());
    }

    static void share(Path directory) {
        SHARED.add(directory.toAbsolutePath());
        startAt(directory);
    }

    static boolean isShared(Path path) {
        return SHARED.stream().anyMatch(path.toAbsolutePath()::startsWith);
    }

    /** The shortest start above a path. A longer one may lie in a directory that a tenant can write. */
    static Optional<Path> startOf(Path path) {
        Path absolute = path.toAbsolutePath();
        return STARTS.stream()
                .filter(start -> absolute.startsWith(start) && !absolute.equals(start))
                .min(Comparator.comparingInt(Path::getNameCount));
    }

    /** @throws NoSuchFileException if a directory on the way is missing */
    @SuppressWarnings("StreamResourceLeak") // The walk owns the stream, and closes it.
    static Walk to(Path path) throws IOException {
        Path start = startOf(path).orElse(null);
        if (start == null) {
            return new Walk(path, null);
        }
        Path absolute = path.toAbsolutePath();
        Path names = absolute.subpath(start.getNameCount(), absolute.getNameCount());
        for (Path name : names) {
            if (name.toString().equals("..")) {
                throw refusal(path, "'..'");
            }
        }
        DirectoryStream<Path> top = Files.newDirectoryStream(start);
        if (!(top instanceof SecureDirectoryStream<Path> secure)) {
            top.close();
            return checkedBeforehand(start, names);
        }
        Walk walk = new Walk(start.resolve(names.getName(0)), secure);
        for (int next = 1; next < names.getNameCount(); next++) {
            try (Walk above = walk) {
                walk = new Walk(above.path.resolve(names.getName(next)), (SecureDirectoryStream<Path>) above.enter());
            }
        }
        return walk;
    }

    /** All that can be done on a system where Java cannot open a name from its directory. */
    private static Walk checkedBeforehand(Path start, Path names) {
        Path at = start;
        for (Path name : names) {
            at = at.resolve(name);
            if (Files.isSymbolicLink(at)) {
                throw refusal(at, "a link");
            }
        }
        return new Walk(at, null);
    }

    /** Those of the name itself, if it is walked to, and otherwise of what it leads to. */
    BasicFileAttributes attributes() throws IOException {
        return attributes(parent, path);
    }

    /** @param directory the file's own, which is open, or null to go by the file's name */
    static BasicFileAttributes attributes(@Nullable SecureDirectoryStream<Path> directory, Path file)
            throws IOException {
        if (directory == null) {
            return Files.readAttributes(file, BasicFileAttributes.class);
        }
        try {
            return directory
                    .getFileAttributeView(file.getFileName(), BasicFileAttributeView.class, NOFOLLOW_LINKS)
                    .readAttributes();
        } catch (NoSuchFileException namesOnlyTheLastPart) {
            throw new NoSuchFileException(file.toString());
        }
    }

    /** The attributes of a directory or a regular file. A pipe would block whoever opened it. */
    BasicFileAttributes ordinaryAttributes() throws IOException {
        BasicFileAttributes found = attributes();
        if (parent != null && !found.isDirectory() && !found.isRegularFile()) {
            throw refusal(path, found.isSymbolicLink() ? "a link" : "a pipe, socket or device");
        }
        return found;
    }

    FileChannel open(OpenOption... options) throws IOException {
        if (parent == null) {
            return FileChannel.open(path, options);
        }
        try {
            ordinaryAttributes();
        } catch (NoSuchFileException none) {
            // The options say whether to create it.
        }
        Set<OpenOption> all = new HashSet<>(List.of(options));
        all.add(NOFOLLOW_LINKS);
        try (PipeWatch unused = PipeWatch.over(path)) {
            return (FileChannel) parent.newByteChannel(path.getFileName(), all);
        } catch (NoSuchFileException namesOnlyTheLastPart) {
            throw new NoSuchFileException(path.toString());
        }
    }

    /** Opens the directory that has this name. */
    @SuppressWarnings("StreamResourceLeak") // The caller closes it.
    DirectoryStream<Path> enter() throws IOException {
        if (parent == null) {
            return Files.newDirectoryStream(path);
        }
        ordinaryAttributes();
        // Without the dot, a pipe that has just taken the directory's place would block this thread. With it, a link is
        // followed.
        // So what was opened counts only if it is what the name itself stands for.
        SecureDirectoryStream<Path> opened =
                parent.newDirectoryStream(path.getFileName().resolve("."));
        try {
            PosixFileAttributes found =
                    opened.getFileAttributeView(PosixFileAttributeView.class).readAttributes();
            if (!Objects.equals(found.fileKey(), ordinaryAttributes().fileKey())) {
                throw refusal(path, "that it was replaced while it was being opened");
            }
            if (!isShared(path)) {
                requireKept(found);
            }
            return opened;
        } catch (IOException | RuntimeException e) {
            opened.close();
            throw e;
        }
    }

    /** The nearest start counts, so that an operator can trust one more owner by listing its directory. */
    private void requireKept(PosixFileAttributes directory) throws IOException {
        Path absolute = path.toAbsolutePath();
        Optional<Path> nearest = STARTS.stream()
                .filter(start -> absolute.startsWith(start) || start.startsWith(absolute))
                .max(Comparator.comparingInt(Path::getNameCount));
        if (nearest.isPresent() && !nearest.get().startsWith(absolute)) {
            Keepers.require(nearest.get(), path, directory);
        }
    }

    /** Deletes a file or an empty directory, or a link and never its target. */
    void delete() throws IOException {
        if (parent == null) {
            Files.delete(path);
        } else if (attributes().isDirectory()) {
            parent.deleteDirectory(path.getFileName());
        } else {
            parent.deleteFile(path.getFileName());
        }
    }

    void moveOver(Walk target) throws IOException {
        if (parent == null || target.parent == null) {
            Files.move(path, target.path, StandardCopyOption.ATOMIC_MOVE);
        } else {
            parent.move(path.getFileName(), target.parent, target.path.getFileName());
        }
    }

    @Override
    public void close() throws IOException {
        if (parent != null) {
            parent.close();
        }
    }

    private static StoreException refusal(Path path, String found) {
        return new StoreException(
                "expected a directory or a regular file at %s; found %s. Below an entry of its list of locations, fedcat opens nothing else"
                        .formatted(path, found));
    }
}
