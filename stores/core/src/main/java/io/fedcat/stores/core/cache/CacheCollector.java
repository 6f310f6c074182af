package io.fedcat.stores.core.cache;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.retention.Retention;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.Chunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Deletes the cached files and indexes of one table that no pinned cut can be reading.
 *
 * <p>A file is in use when it first appears, and whenever a new index or the newest one lists it. Processes go on giving it to cuts
 * for at most {@link KnownChunks#LEASE} after that. So once a file has been out of use for longer, every cut that has it is at or
 * below the catalog's present version, and the file can go when the horizon has passed that version. An old pin or an idle
 * catalog holds the horizon back. The file then goes a retention later, unless {@link PinnedFiles} finds a named pin that may have it.
 *
 * <p>A collector leaves notes of this in the cache, from which the next one goes on. They count only time during which a collector
 * ran, so they rely on no wall clock. Without them it takes every file for new, which only delays its deletion.
 */
public final class CacheCollector {
    /** The lease, with room for a slow render. */
    public static final Duration DEFAULT_GRACE = KnownChunks.LEASE.multipliedBy(4);

    private static final System.Logger LOG = System.getLogger(CacheCollector.class.getName());

    private static final long UNKNOWN = Long.MAX_VALUE;

    private static final class Use {
        long nanoTime = System.nanoTime();
        long lastVersion = UNKNOWN;
        long lastVersionFoundAt = nanoTime;

        /** The version of a named pin that keeps the file. */
        long holder = UNKNOWN;
    }

    private CacheDirectory directory;
    private final Duration grace;
    private final HeadCollector heads;
    private final Map<String, Use> uses = new HashMap<>();
    private final Set<String> indexesRead = new HashSet<>();
    private Map<String, Chunk> listedNow = new HashMap<>();
    private Map<String, Chunk> listedBefore = Map.of();
    private Index newest = Index.NONE;
    private long surveyedAt;
    private boolean resumed;
    private boolean hasNotes;

    public CacheCollector(CacheDirectory directory, Duration grace) {
        this.directory = directory;
        this.grace = grace;
        this.heads = new HeadCollector(directory, grace);
    }

    /** Goes on in the same directory, whose store has been opened anew. */
    public void reopen(CacheDirectory same) {
        directory = same;
        heads.reopen(same);
    }

    /** How many files, indexes and heads a later pass may delete. */
    public int unusedFiles() {
        Set<String> inUse = newest.fileNames();
        return heads.waiting()
                + (int) uses.keySet().stream()
                        .filter(name -> !name.equals(newest.name()) && !inUse.contains(name))
                        .count();
    }

    /** What the indexes of the last two passes have listed, which includes the files of the rows that have moved meanwhile. */
    public List<Chunk> latelyListed() {
        Map<String, Chunk> all = new HashMap<>(listedBefore);
        all.putAll(listedNow);
        return List.copyOf(all.values());
    }

    /** Goes by the horizon alone. */
    public long collect(Supplier<Retention> retention) {
        return collect(retention, Optional::empty);
    }

    /**
     * @param retention reads the table's retention from the catalog. It is not called if there is nothing to delete.
     * @param pins gives those of that retention, if the catalog has named them
     * @return how many bytes of cached files were freed
     */
    public long collect(Supplier<Retention> retention, Supplier<Optional<PinnedFiles>> pins) {
        if (!resumed) {
            resume();
        }
        long freed = deleteUnused(retention, pins);
        leaveNotes();
        return freed;
    }

    private void resume() {
        for (UnusedFile noted : UnusedFile.decode(directory.readCollectorsNotes())) {
            Use use = new Use();
            use.nanoTime -= noted.unusedNanos();
            use.lastVersion = noted.lastVersion();
            use.lastVersionFoundAt -= Math.max(0, noted.unusedNanos() - grace.toNanos());
            uses.put(noted.name(), use);
            if (noted.isReadIndex()) {
                indexesRead.add(noted.name());
            }
            hasNotes = true;
        }
        resumed = true;
    }

    private void leaveNotes() {
        Set<String> inUse = newest.fileNames();
        List<UnusedFile> notes = uses.entrySet().stream()
                .filter(use -> !use.getKey().equals(newest.name()) && !inUse.contains(use.getKey()))
                .map(use -> new UnusedFile(
                        use.getKey(),
                        unusedNanos(use.getValue()),
                        use.getValue().lastVersion,
                        indexesRead.contains(use.getKey())))
                .toList();
        try {
            if (hasNotes || !notes.isEmpty()) {
                directory.replaceCollectorsNotes(UnusedFile.encode(notes));
                hasNotes = !notes.isEmpty();
            }
        } catch (StoreException fullOrForbidden) {
            LOG.log(System.Logger.Level.DEBUG, "Could not leave notes for the next collector", fullOrForbidden);
        }
    }

    /** While this collector slept, another may have deleted an index that listed the file. So only the grace counts before the last version was found. */
    private long unusedNanos(Use use) {
        return use.lastVersion == UNKNOWN
                ? Math.max(0, surveyedAt - use.nanoTime)
                : grace.toNanos() + Math.max(0, surveyedAt - use.lastVersionFoundAt);
    }

    private long deleteUnused(Supplier<Retention> retention, Supplier<Optional<PinnedFiles>> pins) {
        heads.collect();
        listedBefore = listedNow;
        listedNow = new HashMap<>();
        surveyedAt = System.nanoTime();
        Map<String, Long> files = directory.listFiles();
        List<String> indexes = directory.listIndexes();
        Set<String> present = new HashSet<>(files.keySet());
        present.addAll(indexes);
        present.forEach(name -> uses.putIfAbsent(name, new Use()));
        indexesRead.retainAll(present);
        newest = Index.newest(directory, newest);
        for (String name : indexes) {
            if (!indexesRead.contains(name)) {
                Index.read(directory, name, newest).ifPresent(this::markInUse);
            }
        }
        markInUse(newest);
        uses.keySet().retainAll(present);

        Map<String, Use> unused = new HashMap<>(uses);
        unused.values().removeIf(use -> surveyedAt - use.nanoTime < grace.toNanos());
        unused.entrySet()
                .removeIf(use -> files.containsKey(use.getKey())
                        && use.getValue().lastVersion == UNKNOWN
                        && !heads.hasLetGo(use.getValue().nanoTime));
        if (unused.isEmpty()) {
            return 0;
        }
        Retention now = retention.get();
        Optional<PinnedFiles> pinned = pins.get();
        long freed = 0;
        List<String> free = new ArrayList<>();
        for (Map.Entry<String, Use> entry : unused.entrySet()) {
            Use use = entry.getValue();
            if (use.lastVersion == UNKNOWN) {
                use.lastVersionFoundAt = System.nanoTime();
            }
            use.lastVersion = Math.min(use.lastVersion, now.version());
            Long bytes = files.get(entry.getKey());
            if (bytes == null) {
                // No cut reads an old index, and every query pays for listing it.
                directory.deleteIndex(entry.getKey());
            } else if (now.horizon() > use.lastVersion
                    || (pinned.isPresent() && !isHeld(entry.getKey(), bytes, use, pinned.get()))) {
                free.add(entry.getKey());
                freed += bytes;
            }
        }
        directory.deleteFiles(free);
        return freed;
    }

    private boolean isHeld(String name, long bytes, Use use, PinnedFiles pinned) {
        if (surveyedAt - use.lastVersionFoundAt
                        < TimeUnit.MILLISECONDS.toNanos(pinned.pins().retentionMs())
                || !pinned.pins().areKnownUpTo(use.lastVersion)) {
            return true;
        }
        if (!pinned.stillHolds(use.holder)) {
            use.holder = pinned.holderOf(name, bytes, use.lastVersion).orElse(UNKNOWN);
        }
        return use.holder != UNKNOWN;
    }

    private void markInUse(Index index) {
        indexesRead.add(index.name());
        index.chunks().forEach(chunk -> listedNow.put(chunk.file().name(), chunk));
        uses.put(index.name(), new Use());
        index.fileNames().forEach(name -> uses.put(name, new Use()));
    }
}
