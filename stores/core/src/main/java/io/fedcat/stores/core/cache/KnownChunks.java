package io.fedcat.stores.core.cache;

import io.fedcat.model.table.Table;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.Chunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The chunks that one writer may use: those of the newest index, and those that it has used or written lately. One thread at a
 * time may use it.
 *
 * <p>A chunk is only used within {@link #LEASE} of a moment at which it was written, or was listed in a new index or the newest
 * one. {@link CacheCollector} relies on that.
 */
final class KnownChunks {
    static final Duration LEASE = Duration.ofSeconds(30);

    private static final Duration LIST_FILES_EVERY = Duration.ofSeconds(10);
    private static final Duration PUBLISH_EVERY = Duration.ofSeconds(5);

    /**
     * @param gone the names that were asked about and not found
     * @param missing those of the chunks' files that were not found at their full length
     */
    record FileCheck(long startedAt, Set<String> gone, List<String> missing) {
        private static FileCheck of(CacheDirectory directory, List<Chunk> chunks, Set<String> others) {
            long startedAt = System.nanoTime();
            Set<String> names = new HashSet<>(others);
            chunks.forEach(chunk -> names.add(chunk.file().name()));
            Map<String, Long> lengths = names.isEmpty() ? Map.of() : directory.lengthsOf(names);
            names.removeIf(lengths::containsKey);
            return new FileCheck(
                    startedAt,
                    names,
                    chunks.stream()
                            .map(Chunk::file)
                            .filter(file -> lengths.getOrDefault(file.name(), -1L) != file.bytes())
                            .map(CachedFile::name)
                            .toList());
        }
    }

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

    /** Forgets the chunks whose lease has ended. Call it before any other method, and again after each pause. */
    void expire() {
        if (isOlder(confirmedAt, LEASE)) {
            chunks.clear();
            confirmedAt = System.nanoTime();
            loadedAt = confirmedAt - LEASE.toNanos();
        }
    }

    /** Takes in the work of other writers. */
    void reload() {
        long now = System.nanoTime();
        Index newest = Index.newest(directory, index);
        loadedAt = now;
        // An index that was taken in or written before has only files that are known, or have been replaced since.
        if (chunks.isEmpty() || !newest.name().equals(index.name())) {
            offer(newest.chunks());
        }
        index = newest;
    }

    /** Takes in those of some chunks that are neither known nor known to be damaged. */
    void offer(List<Chunk> others) {
        others.stream()
                .filter(chunk -> !damaged.contains(chunk.file().name()))
                .forEach(chunk -> chunks.putIfAbsent(chunk.file().name(), chunk));
    }

    /** Drops the files that are gone. If that was done lately, it asks for only one, which shows whether the whole cache was deleted. */
    void dropMissingFiles() {
        if (isOlder(listedAt, LIST_FILES_EVERY)
                || !chunks.keySet().stream().limit(1).allMatch(directory::hasFile)) {
            dropMissingFiles(fileCheck().get());
        }
    }

    /** Drops those that are not. */
    boolean areAllPresent(List<Chunk> used) {
        FileCheck check = FileCheck.of(directory, used, Set.of());
        check.missing().forEach(this::discard);
        return check.missing().isEmpty();
    }

    /** Whether a {@link FileCheck} should be begun in the background, so that no caller has to wait for one. */
    boolean isFileCheckDueSoon() {
        return isOlder(listedAt, LIST_FILES_EVERY.dividedBy(2));
    }

    /** A check of the files that are known now, which any thread may make. */
    Supplier<FileCheck> fileCheck() {
        List<Chunk> all = all();
        Set<String> others = new HashSet<>(damaged);
        index.pages().forEach(page -> others.add(page.name()));
        return () -> FileCheck.of(directory, all, others);
    }

    void dropMissingFiles(FileCheck check) {
        listedAt = check.startedAt();
        // Another writer that has not found the damage may list the file again, for as long as the file exists.
        Set<String> listed = index.fileNames();
        damaged.removeIf(name -> check.gone().contains(name) && !listed.contains(name));
        check.missing().forEach(this::discard);
        List<IndexPage> present = index.pages().stream()
                .filter(page -> !check.gone().contains(page.name()))
                .toList();
        if (present.size() < index.pages().size()) {
            // The next index is written although its chunks are the same, and has them in new pages.
            index = new Index(index.name(), List.of(), present);
        }
    }

    /**
     * Takes in what a writer in the background has done, unless that took so long that its first files may have been deleted.
     *
     * @param replaced the names of the files that its own replace. A cover would prefer them whenever they are larger.
     */
    void adopt(KnownChunks background, Set<String> replaced) {
        background.damaged.forEach(this::discard);
        if (!isOlder(background.confirmedAt, LEASE)) {
            chunks.keySet().removeAll(replaced);
            background.all().forEach(this::add);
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

    /** As the other {@code settle}, for the chunks of some covers, and the {@linkplain LastCopies#ofGaps last copies} of what those leave out. */
    void settle(Table cut, List<SourceCover> covers, boolean atOnce, BooleanSupplier mayPage) {
        List<Chunk> kept = new ArrayList<>(LastCopies.ofGaps(cut, covers, chunks.values()));
        covers.stream().flatMap(SourceCover::chunks).forEach(kept::add);
        settle(cut.changedAt(), kept, atOnce, mayPage);
    }

    /**
     * Keeps only the chunks that cover a cut, unless a later cut has been covered, and publishes them when that is due.
     *
     * @param atOnce whether to publish any change now, rather than only as often as the lease needs
     * @param mayPage see {@link Index#write}
     */
    void settle(long cutVersion, List<Chunk> used, boolean atOnce, BooleanSupplier mayPage) {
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
            index = Index.write(directory, version, all(), index, mayPage);
            confirmedAt = now;
        }
    }

    private static boolean isOlder(long nanoTime, Duration age) {
        return System.nanoTime() - nanoTime >= age.toNanos();
    }
}
