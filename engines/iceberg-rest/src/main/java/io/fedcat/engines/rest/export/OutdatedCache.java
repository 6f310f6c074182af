package io.fedcat.engines.rest.export;

import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.iceberg.Copies;
import io.fedcat.stores.iceberg.IcebergStore;
import io.fedcat.stores.parquet.Copy.Stored;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.Misreadings;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/** Copies, for PyIceberg and Polars, one table's cached files from before a change of its schema. One thread at a time may call it. */
final class OutdatedCache {
    /**
     * @param copies what to list in place of the files at some paths
     * @param listsOldFiles see {@link SnapshotContents.Base#listsOldFiles}
     */
    record Served(Map<String, CachedFile> copies, boolean listsOldFiles) {
        static final Served AS_IT_IS = new Served(Map.of(), false);
    }

    /** @param misleadsFilters whether it lacks, or has in a narrower type, a field that PyIceberg can filter by */
    private record Outdated(ConvertedCopy copy, boolean misleadsFilters) {}

    private final Map<String, Optional<Outdated>> known = new HashMap<>();
    private final Copies copies = new Copies(1, Duration.ofSeconds(1), Runnable::run);
    private long knownUnderSchema;

    Served serve(
            List<CachedFile> files, long schemaId, IcebergStore store, List<FileField> fields, long mostCopiedBytes) {
        Map<CachedFile, Outdated> old = outdatedAmong(files, schemaId, store, fields);
        if (old.isEmpty()) {
            return Served.AS_IT_IS;
        }
        return old.keySet().stream().mapToLong(CachedFile::bytes).sum() < mostCopiedBytes
                ? new Served(copiesOf(old, schemaId, store), false)
                : new Served(Map.of(), old.values().stream().anyMatch(Outdated::misleadsFilters));
    }

    private Map<CachedFile, Outdated> outdatedAmong(
            List<CachedFile> files, long schemaId, IcebergStore store, List<FileField> fields) {
        List<CachedFile> earlier = files.stream()
                .filter(file -> store.cache().versionOf(file.name()) < schemaId)
                .toList();
        if (knownUnderSchema != schemaId) {
            known.clear();
            knownUnderSchema = schemaId;
        }
        known.keySet().retainAll(earlier.stream().map(CachedFile::path).collect(Collectors.toSet()));
        Map<CachedFile, Outdated> old = new LinkedHashMap<>();
        earlier.forEach(file -> known.computeIfAbsent(file.path(), path -> judge(file, store, fields))
                .ifPresent(found -> old.put(file, found)));
        return old;
    }

    private static Optional<Outdated> judge(CachedFile file, IcebergStore store, List<FileField> fields) {
        return ConvertedCopy.ifOutdated(store.io(), file.listed(), fields)
                .map(copy -> new Outdated(
                        copy,
                        Misreadings.outdatedIn(
                                        store.io().newInputFile(file.path(), file.bytes()),
                                        FileField.filterableIn(fields))
                                .isPresent()));
    }

    private Map<String, CachedFile> copiesOf(Map<CachedFile, Outdated> old, long schemaId, IcebergStore store) {
        Map<UUID, Stored> stored = copies.of(
                old.values().stream().map(Outdated::copy).toList(),
                store.icebergCache().listRenumbered(schemaId),
                Set.of(),
                store,
                schemaId);
        Map<String, CachedFile> listed = new HashMap<>();
        old.forEach((file, found) -> {
            Stored at = Objects.requireNonNull(stored.get(found.copy().digest()));
            listed.put(
                    file.path(),
                    new CachedFile(at.path(), file.rows(), at.bytes(), file.metrics(), file.omissions(), ""));
        });
        return listed;
    }
}
