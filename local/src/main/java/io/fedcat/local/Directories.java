package io.fedcat.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** Whole directory trees. */
public final class Directories {
    private Directories() {}

    /** Deletes a directory and all that is in it, if it exists. */
    public static void delete(Path directory) {
        if (Files.notExists(directory)) {
            return;
        }
        try (Stream<Path> tree = Files.walk(directory)) {
            for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new LocalClusterException("Could not delete " + directory, e);
        }
    }

    /** Copies a directory to a path that does not exist yet. */
    static void copy(Path from, Path to) {
        try (Stream<Path> tree = Files.walk(from)) {
            for (Path path : tree.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        } catch (IOException e) {
            throw new LocalClusterException("Could not copy " + from + " to " + to, e);
        }
    }

    /** Makes a directory if it is missing, and returns the one name that it has by whatever path it was reached. */
    static Path create(Path directory) {
        try {
            return (Files.isDirectory(directory) ? directory : Files.createDirectories(directory)).toRealPath();
        } catch (IOException e) {
            throw new LocalClusterException("Could not make the directory " + directory, e);
        }
    }
}
