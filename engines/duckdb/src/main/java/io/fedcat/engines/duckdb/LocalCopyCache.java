package io.fedcat.engines.duckdb;

import io.fedcat.stores.DataFile;
import io.fedcat.stores.disk.Disk;
import io.fedcat.stores.disk.TemporaryDirectories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Paths on the local disk for remote files, which DuckDB cannot reach. Data files never change, so a copy is kept for later queries
 * until its room is needed. A copy has only the columns that were read, but counts with its full size.
 */
final class LocalCopyCache {
    /** The system property that sets the size of the process's cache, in MiB. */
    static final String SIZE_PROPERTY = "fedcat.copies.mib";

    private static final long DEFAULT_MAX_BYTES = 16L << 30;
    private static @Nullable LocalCopyCache ofProcess;

    private final Path directory;
    private final long maxBytes;
    /** By the remote path, the least recently used first. */
    private final Map<String, Copy> copies = new LinkedHashMap<>(16, 0.75f, true);

    private long bytes;
    private long created;

    /** One file's copy. It is not deleted between {@link #acquire} and {@link #release}. */
    final class Copy {
        private final Path path;
        private final long size;
        private int users;

        private Copy(Path path, long size) {
            this.path = path;
            this.size = size;
        }

        Path path() {
            return path;
        }

        /** Lets one thread at a time write to the copy, so that queries which need the same columns fetch them once. */
        synchronized void fill(Consumer<Path> copyTo) {
            copyTo.accept(path);
        }

        void release() {
            synchronized (LocalCopyCache.this) {
                users--;
            }
        }
    }

    LocalCopyCache(Path directory, long maxBytes) {
        this.directory = directory;
        this.maxBytes = maxBytes;
    }

    /** It lies in a private temporary directory, takes at most a quarter of the free space, and is deleted when the process exits. */
    static synchronized LocalCopyCache ofThisProcess() {
        if (ofProcess == null) {
            try {
                Path directory = TemporaryDirectories.create("copies");
                long usual = Math.min(
                        DEFAULT_MAX_BYTES, Files.getFileStore(directory).getUsableSpace() / 4);
                long room = Long.getLong(SIZE_PROPERTY, usual >> 20) << 20;
                ofProcess = new LocalCopyCache(directory, room / Long.getLong(SqlEngine.SHARERS_PROPERTY, 1));
                Runtime.getRuntime().addShutdownHook(new Thread(ofProcess::deleteAll));
            } catch (IOException e) {
                throw new QueryException("could not make a temporary directory for copies of remote files", e);
            }
        }
        return ofProcess;
    }

    /**
     * A file that exists, but may be empty. There is none if running queries use all the room.
     *
     * @param variant tells apart copies of one file with different footers
     */
    synchronized Optional<Copy> acquire(DataFile file, String variant) {
        // Another program may have replaced an attached file.
        String key = variant + " " + file.bytes() + " " + file.path();
        Copy copy = copies.get(key);
        try {
            if (copy == null) {
                if (!makeRoom(file.bytes())) {
                    return Optional.empty();
                }
                // The end of a file's name has its checksum. DuckDB would take a backslash in it for a separator.
                String name = file.path().replaceFirst(".*/", "").replaceAll("[^\\w.-]", "_");
                copy = new Copy(
                        directory.resolve(created++ + "-" + name.substring(Math.max(0, name.length() - 64))),
                        file.bytes());
                copies.put(key, copy);
                bytes += copy.size;
            }
            // A cleaner of the temporary directory may have removed it.
            if (!Files.exists(copy.path)) {
                Files.createFile(copy.path);
            }
        } catch (IOException noDisk) {
            return Optional.empty();
        }
        copy.users++;
        return Optional.of(copy);
    }

    private boolean makeRoom(long needed) throws IOException {
        Iterator<Copy> oldestFirst = copies.values().iterator();
        while (needed <= maxBytes && bytes + needed > maxBytes && oldestFirst.hasNext()) {
            Copy copy = oldestFirst.next();
            if (copy.users == 0) {
                Files.deleteIfExists(copy.path);
                oldestFirst.remove();
                bytes -= copy.size;
            }
        }
        return bytes + needed <= maxBytes;
    }

    private synchronized void deleteAll() {
        try {
            Disk.deleteTree(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
