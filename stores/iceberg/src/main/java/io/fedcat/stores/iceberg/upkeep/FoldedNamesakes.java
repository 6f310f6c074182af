package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Snapshot;
import io.fedcat.stores.ParquetFiles;
import io.fedcat.stores.iceberg.io.ConfinedFileIO;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.DeadEnd;
import io.fedcat.stores.iceberg.metadata.NextSnapshot;
import io.fedcat.stores.iceberg.metadata.StoredSnapshot;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.OwnFooter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.apache.iceberg.types.Types.NestedField;

/** Finds the tables of one name at a location by the metadata that a folder has written. See {@link io.fedcat.stores.FileStore#foldedNamesakes}. */
public record FoldedNamesakes(SupportsPrefixOperations io, Layout layout, Tenancy tenancy) {
    public Set<Long> among(LongPredicate tableIds) {
        Map<Long, List<String>> files = filesIn("metadata", ".metadata.json", tableIds);
        files.values()
                .removeIf(paths -> newestOf(paths.stream())
                        .filter(newest -> tenancy.table()
                                .toString()
                                .equals(newest.properties().get(NextSnapshot.OWNER_PROPERTY)))
                        .isEmpty());
        return files.keySet();
    }

    /** See {@link io.fedcat.stores.FileStore#namelessTables}. */
    public Set<Long> nameless(LongPredicate tableIds) {
        Set<Long> ids = filesIn("data", ".parquet", tableIds).keySet();
        if (!ids.isEmpty()) {
            ids.removeAll(filesIn("metadata", ".metadata.json", tableIds).keySet());
            new IcebergNamePlates(io, layout, tenancy).ofAllNames().forEach(plate -> ids.remove(plate.tableId()));
        }
        return ids;
    }

    /** See {@link io.fedcat.stores.FileStore#lastColumnNames}. */
    public Map<Integer, String> lastColumnNames() {
        List<String> snapshots = listed(layout.metadataDirectory(), ".metadata.json")
                .map(FileInfo::location)
                .toList();
        Optional<TableMetadata> folded = newestOf(snapshots.stream());
        long foldedAt = folded.map(TableMetadata::lastUpdatedMillis).orElse(0L);
        // A copy of an older file may have a new time, also of one that a compaction has replaced.
        Set<String> older = snapshots.stream()
                .flatMap(this::readIfAble)
                .filter(each -> each.currentSnapshot() != null)
                .flatMap(each -> filesOf(each).stream())
                .collect(Collectors.toSet());
        return listed(layout.dataDirectory(), ".parquet")
                .filter(file -> file.createdAtMillis() >= foldedAt && !older.contains(Layout.nameOf(file.location())))
                .sorted(Comparator.comparingLong(file -> -file.createdAtMillis()))
                .flatMap(file -> namesIn(file.location()).stream())
                .findFirst()
                .or(() -> folded.map(newest -> namesIn(newest.schema())))
                .orElse(Map.of());
    }

    private Set<String> filesOf(TableMetadata folded) {
        try {
            Snapshot pointer = new Snapshot(
                    DeadEnd.snapshotBefore(folded).orElseThrow().snapshotId(), folded.metadataFileLocation(), 0);
            return new Remains(io, layout)
                    .of(new FileBounds(pointer, List.of())).files().stream()
                            .map(file -> Layout.nameOf(file.path()))
                            .collect(Collectors.toSet());
        } catch (StoreException damaged) {
            OutOfReachException.rethrowFrom(damaged);
            return Set.of();
        }
    }

    private Stream<FileInfo> listed(String directory, String ending) {
        return StreamSupport.stream(io.listPrefix(directory).spliterator(), false)
                .filter(file -> file.location().endsWith(ending));
    }

    private static Map<Integer, String> namesIn(Schema schema) {
        return schema.columns().stream()
                .filter(field -> !ParquetFiles.PROVENANCE.contains(field.name()))
                .collect(Collectors.toMap(NestedField::fieldId, NestedField::name));
    }

    private Optional<Map<Integer, String>> namesIn(String dataFile) {
        try {
            return Optional.of(OwnFooter.of(io.newInputFile(dataFile)).columns().stream()
                    .collect(Collectors.toMap(FileField::id, field -> FileField.columnNamed(field.name()))));
        } catch (StoreException halfWritten) {
            OutOfReachException.rethrowFrom(halfWritten);
            return Optional.empty();
        }
    }

    private Optional<TableMetadata> newestOf(Stream<String> paths) {
        return paths.sorted(Comparator.comparingLong(
                        path -> -FileToken.of(Layout.nameOf(path)).orElse(0)))
                .flatMap(this::readIfAble)
                .findFirst();
    }

    private Map<Long, List<String>> filesIn(String directory, String ending, LongPredicate tableIds) {
        String homes = layout.root() + "/fedcat/";
        Pattern home = Pattern.compile(Pattern.quote(homes + tenancy.catalogId()) + "-(\\d{1,18})-"
                + Pattern.quote(tenancy.source() + "/" + directory + "/"));
        Map<Long, List<String>> files = new TreeMap<>();
        try {
            // An object store lists all that lies below a prefix, and a disk only one directory.
            List<String> prefixes = tenancy.location().isLocal()
                    ? Disk.list(Path.of(homes)).stream()
                            .map(own -> own + "/" + directory + "/")
                            .filter(home.asMatchPredicate())
                            .toList()
                    : List.of(homes);
            for (String prefix : prefixes) {
                for (FileInfo file : ConfinedFileIO.listAllBelow(io, prefix)) {
                    Matcher name = home.matcher(file.location());
                    if (name.lookingAt() && file.location().endsWith(ending)) {
                        files.computeIfAbsent(Long.parseLong(name.group(1)), any -> new ArrayList<>())
                                .add(file.location());
                    }
                }
            }
        } catch (IOException | RuntimeException e) {
            // The caller need not be allowed to list other tables' directories.
            OutOfReachException.rethrowUnlessDenied(e);
            System.getLogger(FoldedNamesakes.class.getName())
                    .log(System.Logger.Level.WARNING, "Could not look for lost tables in %s: %s".formatted(homes, e));
        }
        files.keySet().removeIf(id -> !tableIds.test(id));
        return files;
    }

    private Stream<TableMetadata> readIfAble(String path) {
        try {
            return Stream.of(StoredSnapshot.readMetadata(io, path));
        } catch (StoreException halfWrittenOrAnothers) {
            OutOfReachException.rethrowUnlessDenied(halfWrittenOrAnothers);
            return Stream.empty();
        }
    }
}
