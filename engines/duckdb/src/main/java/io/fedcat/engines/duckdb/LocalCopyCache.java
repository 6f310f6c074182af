package io.fedcat.engines.duckdb;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.TemporaryDirectories;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.file.Seal;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Paths on the local disk for remote files, which DuckDB cannot reach. Data files never change, so a copy is kept for later queries
 * until its room is needed. A copy has only the columns that were read, but counts with its full size.
 */
final class LocalCopyCache {
    /** The system property that sets the room for copies, in MiB. */
    static final String SIZE_PROPERTY = "fedcat.copies.mib";

    private static final long DEFAULT_MAX_BYTES = 16L << 30;
    private static final Duration MAX_UNUSED = Duration.ofHours(1);

    /** A query whose cut is a moment older may be about to ask for a file that the newest cut lacks. */
    private static final Duration KEEP_REPLACED = Duration.ofSeconds(2);

    /** DuckDB would take a backslash for a separator. */
    private static final Pattern UNSAFE = Pattern.compile("[^\\w.-]");

    private static @Nullable LocalCopyCache ofProcess;

    private final Path directory;
    private long maxBytes;

    /** The least recently used comes first. */
    private final Map<Key, Copy> copies = new LinkedHashMap<>(16, 0.75f, true);

    private final Map<Long, Path> directories = new HashMap<>();
    private @Nullable Sharing sharing;
    private long bytes;
    private long created;

    /** It has the length because another program may have replaced an attached file. */
    private record Key(long table, String variant, long bytes, String path) {}

    /** @param callers who may read this process's copies */
    private record Sharing(SharedCopies shared, String callers) {}

    private record Entry(SharedCopies shared, Path path) {}

    /** One file's copy. It is not deleted between {@link #acquire} and {@link #release}. */
    final class Copy {
        private final Key key;
        private final Path path;
        private final @Nullable Entry entry;
        private final SealedColumns sealed;
        private int users;
        private long usedAt;
        private long listedAt = System.nanoTime();

        private Copy(Key key, Path path, @Nullable Entry entry) {
            this.key = key;
            this.path = path;
            this.entry = entry;
            this.sealed = new SealedColumns(path);
        }

        Path path() {
            return path;
        }

        SealedColumns sealed() {
            return sealed;
        }

        /** Lets one thread at a time write to the copy, so that queries which need the same columns fetch them once. */
        synchronized void fill(Set<?> parts, Function<Path, Optional<Seal>> copyTo) {
            if (sealed.areIntact(parts)) {
                return;
            }
            Runnable fill = () -> copyTo.apply(path).ifPresent(seal -> sealed.add(parts, seal));
            if (entry == null) {
                fill.run();
            } else {
                entry.shared().inTurn(entry.path(), fill);
            }
        }

        void release() {
            synchronized (LocalCopyCache.this) {
                users--;
                usedAt = System.nanoTime();
            }
        }

        private boolean isUnusedFor(Duration time) {
            return users == 0 && System.nanoTime() - usedAt >= time.toNanos();
        }
    }

    LocalCopyCache(Path directory, long maxBytes) {
        this.directory = directory;
        this.maxBytes = maxBytes;
    }

    /** It lies in a private temporary directory, and is deleted when the process exits. */
    static synchronized LocalCopyCache ofThisProcess() {
        if (ofProcess == null) {
            try {
                Path directory = TemporaryDirectories.create("copies");
                ofProcess = new LocalCopyCache(directory, roomIn(directory));
                Runtime.getRuntime().addShutdownHook(new Thread(ofProcess::deleteAll));
            } catch (IOException e) {
                throw new QueryException("could not make a temporary directory for copies of remote files", e);
            }
        }
        return ofProcess;
    }

    static synchronized Optional<LocalCopyCache> ifInUse() {
        return Optional.ofNullable(ofProcess);
    }

    /** Unless it is set, at most a quarter of the free space. */
    static long roomIn(Path directory) throws IOException {
        long usual = Math.min(DEFAULT_MAX_BYTES, Files.getFileStore(directory).getUsableSpace() / 4);
        return Long.getLong(SIZE_PROPERTY, usual >> 20) << 20;
    }

    /** From now on, its copies are those of the other processes that serve the same callers, and it has no room of its own. */
    synchronized void share(SharedCopies shared, String callers) {
        sharing = new Sharing(shared, callers);
    }

    synchronized void limitTo(long room) {
        maxBytes = room;
    }

    /** Where the copies of one table's files are, and nothing else. */
    synchronized Path directoryOf(long table) {
        return directories.computeIfAbsent(table, id -> directory.resolve("table-" + id));
    }

    /**
     * A file that exists, but may be empty. There is none if running queries use all the room.
     *
     * @param variant tells apart copies of one file with different footers
     */
    synchronized Optional<Copy> acquire(long table, DataFile file, String variant) {
        Key key = new Key(table, variant, file.bytes(), file.path());
        try {
            Copy copy = copies.get(key);
            // A cleaner of the temporary directory may have removed it.
            if (copy != null && !Files.exists(copy.path)) {
                delete(copy);
                copy = null;
            }
            Optional<Copy> found = copy == null ? create(key) : Optional.of(copy);
            found.ifPresent(taken -> taken.users++);
            return found;
        } catch (IOException noDisk) {
            return Optional.empty();
        }
    }

    synchronized boolean hasFilled(long table, String variant, long fileBytes, String path) {
        Copy copy = copies.get(new Key(table, variant, fileBytes, path));
        return copy != null && !copy.sealed.isEmpty();
    }

    /** Deletes the copies of those files of a table that it has not had for a moment, in the variants that begin so. */
    synchronized void forget(long table, String variant, Predicate<String> isReplaced) {
        Predicate<Copy> isOfTable =
                copy -> copy.key.table() == table && copy.key.variant().startsWith(variant);
        long now = System.nanoTime();
        copies.values().stream()
                .filter(copy -> isOfTable.test(copy) && !isReplaced.test(copy.key.path()))
                .forEach(copy -> copy.listedAt = now);
        deleteIf(copy -> isOfTable.test(copy)
                && copy.isUnusedFor(KEEP_REPLACED)
                && now - copy.listedAt >= KEEP_REPLACED.toNanos());
    }

    /** The files that have a copy, by their tables' ids. The caller may change the sets. */
    synchronized Map<Long, Set<String>> pathsByTable() {
        return copies.keySet().stream()
                .collect(Collectors.groupingBy(
                        Key::table, Collectors.mapping(Key::path, Collectors.toCollection(HashSet::new))));
    }

    /** Those that a query is reading stay. */
    synchronized void deleteCopiesOf(long table, Set<String> paths) {
        deleteIf(copy -> copy.key.table() == table && paths.contains(copy.key.path()) && copy.users == 0);
    }

    /** Deletes what has long been unused. While the shared room is nearly full, it also gives up what it has beyond these bytes. */
    synchronized void tidy(long fairBytes) {
        deleteIf(copy -> copy.isUnusedFor(MAX_UNUSED));
        try {
            for (Copy copy : List.copyOf(copies.values())) {
                if (bytes <= fairBytes || sharing == null || !sharing.shared().isNearlyFull()) {
                    return;
                }
                if (copy.isUnusedFor(KEEP_REPLACED)) {
                    delete(copy);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Optional<Copy> create(Key key) throws IOException {
        // The end of a file's name has its checksum.
        String name = UNSAFE.matcher(key.path().substring(key.path().lastIndexOf('/') + 1))
                .replaceAll("_");
        Path parent = directoryOf(key.table());
        if (!Files.isDirectory(parent)) {
            Files.createDirectory(parent);
        }
        Entry entry = sharing == null
                ? null
                : new Entry(sharing.shared(), sharing.shared().entryOf(sharing.callers() + "\0" + key, key.bytes()));
        Copy copy =
                new Copy(key, parent.resolve(created++ + "-" + name.substring(Math.max(0, name.length() - 64))), entry);
        while (!place(copy)) {
            Optional<Copy> oldest =
                    copies.values().stream().filter(other -> other.users == 0).findFirst();
            if (key.bytes() > maxBytes || oldest.isEmpty()) {
                return Optional.empty();
            }
            delete(oldest.get());
        }
        copies.put(key, copy);
        bytes += key.bytes();
        return Optional.of(copy);
    }

    private boolean place(Copy copy) throws IOException {
        if (copy.entry != null) {
            return copy.entry.shared().link(copy.entry.path(), copy.path);
        }
        if (bytes + copy.key.bytes() > maxBytes) {
            return false;
        }
        Files.createFile(copy.path);
        return true;
    }

    private void deleteIf(Predicate<Copy> unwanted) {
        try {
            for (Copy copy : copies.values().stream().filter(unwanted).toList()) {
                delete(copy);
            }
        } catch (IOException ignored) {
            // The copy still counts, and is tried again.
        }
    }

    private void delete(Copy copy) throws IOException {
        // Freeing a file waits for whatever of it is being written to the disk. That happens at its last close.
        InputStream open = Files.exists(copy.path) ? Files.newInputStream(copy.path) : InputStream.nullInputStream();
        try {
            Files.deleteIfExists(copy.path);
            copies.remove(copy.key);
            bytes -= copy.key.bytes();
            if (copy.entry != null) {
                copy.entry.shared().deleteIfUnwanted(copy.entry.path());
            }
        } finally {
            Threads.closeLater(open);
        }
    }

    private synchronized void deleteAll() {
        try {
            Disk.deleteTree(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
