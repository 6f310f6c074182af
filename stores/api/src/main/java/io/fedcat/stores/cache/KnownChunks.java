package io.fedcat.stores.cache;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The chunks that one writer may use: those of the newest index, and those that it has used or written lately. One thread at a
 * time may use it.
 *
 * <p>A chunk is only used within {@link #LEASE} of a moment at which it was written, or was listed in a new index or the newest
 * one. {@link CacheCollector} relies on that.
 */
final class KnownChunks {
    static final Duration LEASE = Duration.ofSeconds(30);

    private static final Duration RELOAD_EVERY = Duration.ofSeconds(1);
    private static final Duration LIST_FILES_EVERY = Duration.ofSeconds(10);
    private static final Duration PUBLISH_EVERY = Duration.ofSeconds(5);

    private final CacheDirectory directory;
    private final Map<String, Chunk> chunks = new LinkedHashMap<>();
    private final Set<String> damaged = new HashSet<>();
    private Index index = Index.NONE;
    private long version;
    private long confirmedAt = System.nanoTime();
    private long loadedAt = confirmedAt - LEASE.toNanos();
    private long listedAt = loadedAt;

    KnownChunks(CacheDirectory directory) {
        this.directory = directory;
    }

    /** Takes in the work of other writers, and drops the files that are gone. Unless forced, it does so only now and then. */
    void refresh(boolean force) {
        long now = System.nanoTime();
        if (isOlder(confirmedAt, LEASE)) {
            chunks.clear();
            confirmedAt = now;
            loadedAt = now - LEASE.toNanos();
        }
        if (force || isOlder(loadedAt, RELOAD_EVERY)) {
            index = Index.newest(directory, index);
            loadedAt = now;
            index.chunks().stream()
                    .filter(chunk -> !damaged.contains(chunk.file().name()))
                    .forEach(chunk -> chunks.putIfAbsent(chunk.file().name(), chunk));
        }
        if (isOlder(listedAt, LIST_FILES_EVERY)) {
            Map<String, Long> lengths = directory.listFiles();
            listedAt = now;
            // Another writer that has not found the damage may list the file again, for as long as the file exists.
            Set<String> listed = index.fileNames();
            damaged.removeIf(name -> !lengths.containsKey(name) && !listed.contains(name));
            all().stream()
                    .map(Chunk::file)
                    .filter(file -> lengths.getOrDefault(file.name(), -1L) != file.bytes())
                    .forEach(file -> discard(file.name()));
        }
    }

    List<Chunk> all() {
        return List.copyOf(chunks.values());
    }

    void add(Chunk chunk) {
        chunks.put(chunk.file().name(), chunk);
    }

    void discard(String fileName) {
        chunks.remove(fileName);
        damaged.add(fileName);
    }

    /**
     * Keeps only the chunks that cover a cut, unless a later cut has been covered, and publishes them when that is due.
     *
     * @param atOnce whether to publish any change now, rather than only as often as the lease needs
     */
    void settle(long cutVersion, List<Chunk> used, boolean atOnce) {
        if (cutVersion >= version) {
            version = cutVersion;
            chunks.clear();
            used.forEach(this::add);
        }
        if (atOnce
                ? Set.copyOf(index.chunks()).equals(Set.copyOf(all()))
                : index.fileNames().containsAll(chunks.keySet())) {
            confirmedAt = Math.max(confirmedAt, loadedAt);
        } else if (atOnce || isOlder(confirmedAt, PUBLISH_EVERY)) {
            long now = System.nanoTime();
            index = Index.write(directory, version, all());
            confirmedAt = now;
        }
    }

    private static boolean isOlder(long nanoTime, Duration age) {
        return System.nanoTime() - nanoTime >= age.toNanos();
    }
}
