package io.fedcat.engines.flight.walls;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The mounts that make {@link Walls} out of the files as they are at one moment. A mount over a file ends when that is replaced, as an editor
 * or a renewal does. So a secret file's whole directory is covered, and its other entries are put back.
 */
public final class View {
    static final Path MOUNTS = Path.of("/proc/self/mounts");

    /** Each entry takes a mount, and a millisecond or two of a start. */
    private static final int MOST_NEIGHBOURS = 500;

    private static final Pattern ESCAPED = Pattern.compile("\\\\([0-7]{3})");
    private static final List<Path> OF_THE_KERNEL = List.of(Path.of("/proc"), Path.of("/sys"), Path.of("/dev"));

    private final List<String> steps = new ArrayList<>();

    /** The directories whose entries were put back, and the secrets. */
    private final Set<Path> listed = new TreeSet<>();

    private final List<Path> secrets;
    private final Map<Path, Object> fileKeys;

    private View(Walls walls) throws IOException {
        secrets = walls.secrets();
        List<Path> writable = existing(walls.writable().stream().flatMap(List::stream));
        if (walls.writable().isPresent()) {
            freezeAllBut(writable);
        }
        SortedSet<Path> hidden = new TreeSet<>(existing(secrets.stream()));
        for (Path secret : hidden) {
            if (!Files.isDirectory(secret, NOFOLLOW_LINKS) && canCover(secret.resolveSibling(""), walls, writable)) {
                listed.add(secret.resolveSibling(""));
            }
        }
        fileKeys = fileKeysNow();
        hide(hidden, existing(walls.needed()));
    }

    static View of(Walls walls) throws IOException {
        return new View(walls);
    }

    /** Whether a program that started now would see the same. If not, one that has this view may miss a file, or see a secret. */
    public boolean isCurrent() {
        try {
            return fileKeys.equals(fileKeysNow());
        } catch (IOException changed) {
            return false;
        }
    }

    List<String> steps() {
        return steps;
    }

    private void freezeAllBut(List<Path> writable) throws IOException {
        writable.stream()
                .filter(path -> Files.isDirectory(path, NOFOLLOW_LINKS))
                .forEach(path -> add("part", path));
        Files.readAllLines(MOUNTS).stream()
                .map(line -> line.split(" ", -1))
                .filter(fields -> fields[3].startsWith("rw") && !fields[2].equals("autofs"))
                .map(fields -> Path.of(ESCAPED.matcher(fields[1])
                        .replaceAll(code -> "\\" + (char) Integer.parseInt(code.group(1), 8))))
                .distinct()
                .filter(mount ->
                        Stream.concat(writable.stream(), OF_THE_KERNEL.stream()).noneMatch(mount::startsWith))
                .filter(Files::exists)
                .forEach(mount -> add("freeze", mount));
    }

    /** Nothing can be created in a covered directory. */
    private static boolean canCover(Path directory, Walls walls, List<Path> writable) {
        String[] entries = directory.toFile().list();
        return walls.writable().isPresent()
                && directory.getParent() != null
                && !writable.contains(directory)
                && entries != null
                && entries.length <= MOST_NEIGHBOURS;
    }

    /** A directory comes before all that lies in it. */
    private void hide(SortedSet<Path> hidden, List<Path> needed) {
        SortedMap<Path, List<Path>> covers = new TreeMap<>();
        for (Path directory : listed) {
            covers.put(
                    directory,
                    fileKeys.keySet().stream()
                            .filter(entry -> directory.equals(entry.getParent()))
                            .filter(entry -> !hidden.contains(entry) || Files.isDirectory(entry, NOFOLLOW_LINKS))
                            .toList());
        }
        List<Path> files = new ArrayList<>();
        for (Path secret : hidden) {
            if (Files.isDirectory(secret, NOFOLLOW_LINKS)) {
                covers.put(
                        secret,
                        needed.stream()
                                .filter(path -> path.startsWith(secret) && !path.equals(secret))
                                .toList());
            } else if (Files.isRegularFile(secret, NOFOLLOW_LINKS) && !listed.contains(secret.getParent())) {
                files.add(secret);
            }
        }
        files.forEach(file -> add("blank", file));
        covers.forEach((directory, kept) -> {
            if (isShown(directory, covers)) {
                add("cover", directory);
                kept.forEach(entry -> add("keep", directory.relativize(entry)));
                add("freeze", directory);
            }
        });
    }

    private static boolean isShown(Path directory, SortedMap<Path, List<Path>> covers) {
        return covers.entrySet().stream()
                .filter(above -> directory.startsWith(above.getKey()) && !directory.equals(above.getKey()))
                .allMatch(above -> above.getValue().stream()
                        .anyMatch(kept -> directory.startsWith(kept) || kept.startsWith(directory)));
    }

    private Map<Path, Object> fileKeysNow() throws IOException {
        List<Path> paths = new ArrayList<>(existing(secrets.stream()));
        for (Path directory : listed) {
            try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
                entries.forEach(paths::add);
            }
        }
        Map<Path, Object> keys = new HashMap<>();
        for (Path path : paths) {
            try {
                keys.put(
                        path,
                        Objects.requireNonNullElse(
                                Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS)
                                        .fileKey(),
                                path));
            } catch (NoSuchFileException justDeleted) {
                // It is no part of the view then.
            }
        }
        return keys;
    }

    /** Each under its own name and, if that is a link, under its target's. Pipes are left out. */
    private static List<Path> existing(Stream<Path> paths) throws IOException {
        SortedSet<Path> found = new TreeSet<>();
        for (Path path : paths.map(Path::toAbsolutePath).toList()) {
            File file = path.toFile();
            if (file.isFile() || file.isDirectory()) {
                found.add(path.toRealPath());
                if (Files.isSymbolicLink(path)) {
                    found.add(path.resolveSibling("").toRealPath().resolve(path.getFileName()));
                }
            }
        }
        return List.copyOf(found);
    }

    private void add(String step, Path path) {
        steps.addAll(List.of(step, path.toString()));
    }
}
