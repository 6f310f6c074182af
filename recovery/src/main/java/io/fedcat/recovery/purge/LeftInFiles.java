package io.fedcat.recovery.purge;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Projection;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.FileInventory;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.core.cache.CachedBounds;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.workers.keyed.HeldRows;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Searches a table's file stores and its cache for the dead rows of a purge, and for the bounds that were taken from them. */
final class LeftInFiles {
    private enum Found {
        NONE,
        SOME,
        UNREADABLE
    }

    private final DeadSet dead;
    private final Stalls stalls;
    private final Duration longestHold;

    /** By path, for the files that could be read. Files never change. */
    private final Map<String, Found> known = new HashMap<>();

    private final Map<Tenancy, FileInventory> inventories = new HashMap<>();

    /** By source, the token from which its snapshots have neither the rows nor their bounds. */
    private final Map<String, Long> cleanFrom = new HashMap<>();

    LeftInFiles(DeadSet dead, Stalls stalls, Duration longestHold) {
        this.dead = dead;
        this.stalls = stalls;
        this.longestHold = longestHold;
    }

    /** @param isInLanes whether a retained cut may show one of the rows in a log or a row store, and so in the cache */
    void search(Leftovers found, boolean isInLanes) {
        found.sources(SourceKind.FILES).forEach(source -> {
            if (source.showsAttachedTable()) {
                found.unreachable(
                        "'%s' is attached history, whose rows only its owner can erase".formatted(source.name()));
                return;
            }
            // An empty mount point would seem to hold nothing.
            found.stores().requireMarker(found.table(), source);
            FileStore store = found.stores().files(found.table(), source);
            int ofBadRecords = store.badRecords().names().size();
            if (ofBadRecords > 0) {
                found.unreachable(
                        "%d files of '%s' hold bad records, which no statement can match. To erase them: fedcat bad-records %s --move-to FILE"
                                .formatted(
                                        ofBadRecords,
                                        source.name(),
                                        found.table().name()));
            }
            FileInventory inventory =
                    inventories.computeIfAbsent(Tenancy.of(found.table(), source), any -> store.inventory());
            if (!dead.isEmpty()) {
                search(found, source, store, inventory, isInLanes);
            }
        });
    }

    /**
     * It must come once nothing else is left, so that no retained cut needs what it erases.
     *
     * @param grace for how long a front may go on serving a manifest with later snapshots
     */
    void eraseCachedBounds(Leftovers found, Duration grace) {
        inventories.forEach(
                (tenancy, inventory) -> inventory.emptyFormerLocations(tenancy.retainedBy(found.retention())));
        inventories.values().forEach(each -> each.deleteCopiesOfDeletedFiles(inventories.values()));
        TableCache.homeOf(found.table()).ifPresent(home -> {
            CacheDirectory cache = found.stores().files(found.table(), home).cache();
            Set<String> names = cache.listFiles().keySet();
            long oldest = names.stream().anyMatch(CachedBounds::isOfAFront) ? found.oldestRetained() : 0;
            if (names.stream().anyMatch(name -> CachedBounds.isOfAnEarlierSnapshot(cache, name, oldest))) {
                new CompletableFuture<>()
                        .completeOnTimeout(true, grace.toMillis(), TimeUnit.MILLISECONDS)
                        .join();
            }
            CachedBounds.eraseStale(cache, oldest);
        });
    }

    private void search(Leftovers found, Source source, FileStore store, FileInventory inventory, boolean isInLanes) {

        Set<String> holding = holding(found, store, inventory, isInLanes);
        List<DataFile> listed = holding.isEmpty() ? List.of() : listed(found, source, store, holding);
        if (!listed.isEmpty()) {
            noteHeld(found, source, store, listed);
            cleanFrom.remove(source.name());
        } else {
            Snapshot snapshot = source.files().snapshot();
            (snapshot == null ? OptionalLong.of(0) : store.scrubbedAt(snapshot))
                    .ifPresent(token -> cleanFrom.putIfAbsent(source.name(), token));
        }
        Long token = cleanFrom.get(source.name());
        if (token == null) {
            found.noteNeeded();
        }
        if (!holding.isEmpty() || token == null || inventory.hasSnapshotBelow(token)) {
            String what = holding.isEmpty()
                    ? "older manifests of '%s' may hold their least and greatest values".formatted(source.name())
                    : "%d files of '%s' or its cache hold some".formatted(holding.size(), source.name());
            found.waiting("%s until the horizon has passed. It is at version %d, and the table last changed at %d"
                    .formatted(what, found.retention().horizon(), found.table().changedAt()));
        }
        // A kept file may have the row under an origin of the lost catalog.
        found.noteKept(source);
    }

    /** Says why files were not written again, if they have {@link HeldRows}. */
    private void noteHeld(Leftovers found, Source source, FileStore store, List<DataFile> listed) {
        DeadSet held = HeldRows.of(found.stores(), found.table());
        for (DataFile file : listed) {
            if (held.mostIn(file) > 0 && held.hasAnyOf(store.originsIn(file.path()))) {
                String what =
                        "'%s' keeps a row that an insert replaced, and that its transaction may still give back under a deferrable key, until its partition has a later transaction"
                                .formatted(source.name());
                if (stalls.hasLasted("held " + file.path(), longestHold)) {
                    found.stuck(
                            "%s. If none will come, give up that row and the remembered deletes: fedcat table upsert %s --forget-deletes"
                                    .formatted(what, found.table().name()));
                } else {
                    found.waiting(what);
                }
                return;
            }
        }
    }

    private static List<DataFile> listed(Leftovers found, Source source, FileStore store, Set<String> paths) {
        Projection none = Projection.of(found.table(), source, List.of());
        try (Stream<DataFile> listed = store.plan(source.files(), none, none, any -> true)) {
            return listed.filter(file -> paths.contains(file.path())).toList();
        }
    }

    /** The paths of the files that hold some of the rows, or may. It deletes the cached ones that no retained cut wants. */
    private Set<String> holding(Leftovers found, FileStore store, FileInventory inventory, boolean isInLanes) {
        // A file that could not be read may have been half written, or have gone since. So it gets a second look.
        Set<String> suspects = inventory.filesOfRows().stream()
                .filter(path -> look(store, path) != Found.NONE)
                .collect(Collectors.toCollection(HashSet::new));
        if (suspects.isEmpty()) {
            return suspects;
        }
        suspects.retainAll(new HashSet<>(inventory.filesOfRows()));
        suspects.removeIf(path -> look(store, path) == Found.NONE);
        CacheDirectory cache = store.cache();
        for (String name : isInLanes ? Set.<String>of() : cache.listFiles().keySet()) {
            // No retained cut wants all of a file with one of the rows, and whoever wants a part reads that from its
            // store instead.
            if (suspects.remove(cache.pathOf(name))
                    && (known.containsKey(cache.pathOf(name)) || cache.versionOf(name) < found.oldestRetained())) {
                cache.deleteFiles(List.of(name));
            }
        }
        return suspects;
    }

    private Found look(FileStore store, String path) {
        try {
            return known.computeIfAbsent(path, any -> dead.hasAnyOf(store.originsIn(path)) ? Found.SOME : Found.NONE);
        } catch (StoreException e) {
            return Found.UNREADABLE;
        }
    }
}
