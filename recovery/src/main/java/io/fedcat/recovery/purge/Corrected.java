package io.fedcat.recovery.purge;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.stores.core.cache.TableCache;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The rows that corrections in place have deleted or replaced. Nothing lists them, so a purge goes by versions: the collector erases them from
 * the row store once the horizon has passed, and a cached file from before may hold them unless a later cut reads all of it.
 */
final class Corrected {
    private final long version;
    private final Set<String> current = new HashSet<>();

    /** By cached file, a version that was seen not to read all of it. */
    private final Map<String, Long> outdatedAt = new HashMap<>();

    /** @param version of the table's last correction in place, or 0 */
    Corrected(long version) {
        this.version = version;
    }

    long version() {
        return version;
    }

    void search(Leftovers found) {
        if (version == 0) {
            return;
        }
        Retention retention = found.retention();
        Table table = found.table();
        if (retention.horizon() < version || retention.paused()) {
            found.waiting(
                    "the row store holds what corrections replaced until the horizon has passed. It is at version %d, and the last one was at %d"
                            .formatted(retention.horizon(), version));
        }
        // A restore may have taken back the row's move into the files.
        table.sources().stream()
                .filter(source -> source.kind() != SourceKind.LOG && !source.showsAttachedTable())
                .forEach(found::noteKept);
        long cached = TableCache.homeOf(table)
                .map(home -> eraseFromCache(
                        found.stores(), table, found.stores().files(table, home).cache(), retention.horizon()))
                .orElse(0L);
        if (cached > 0) {
            found.waiting("%d cached files may hold what corrections replaced until the horizon has passed"
                    .formatted(cached));
        }
        found.sources(SourceKind.LOG)
                .forEach(log -> found.unreachable(
                        "the log '%s' has the first form of rows that were corrected in the row store, until it loses those records"
                                .formatted(log.name())));
    }

    /** Deletes the suspect cached files that no retained cut reads whole, and counts the others. */
    private long eraseFromCache(Stores stores, Table table, CacheDirectory cache, long horizon) {
        List<String> earlier = cache.listFiles().keySet().stream()
                .filter(name -> name.endsWith(".parquet") && cache.versionOf(name) < version)
                .toList();
        if (earlier.isEmpty()) {
            return 0;
        }
        Set<String> masked = new HashSet<>();
        stores.cache(table).available(table).pieces().stream()
                .filter(Cover.Piece::whole)
                .forEach(piece -> (piece.sieve().hidesRows() ? masked : current)
                        .add(piece.file().name()));
        masked.retainAll(earlier);
        masked.removeAll(current);
        if (!masked.isEmpty()) {
            // Cuts read these until they are written again, and no renderer may be running. Only level 13 has such
            // files.
            stores.cache(table).render(table, () -> FormatLevel.LEVEL_13);
        }
        Map<Boolean, List<String>> due = earlier.stream()
                .filter(name -> !current.contains(name) && !masked.contains(name))
                .collect(Collectors.partitioningBy(
                        name -> outdatedAt.computeIfAbsent(name, first -> table.changedAt()) <= horizon));
        cache.deleteFiles(due.getOrDefault(true, List.of()));
        return (long) masked.size() + due.getOrDefault(false, List.of()).size();
    }
}
