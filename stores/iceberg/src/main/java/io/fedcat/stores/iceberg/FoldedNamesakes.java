package io.fedcat.stores.iceberg;

import io.fedcat.model.claim.FileToken;
import io.fedcat.stores.Tenancy;
import io.fedcat.stores.disk.Disk;
import io.fedcat.stores.error.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.apache.iceberg.types.Types.NestedField;

/** Finds the tables of one name at a location by the metadata that a folder has written. See {@link io.fedcat.stores.FileStore#foldedNamesakes}. */
record FoldedNamesakes(SupportsPrefixOperations io, Layout layout, Tenancy tenancy) {
    Map<Long, Map<Integer, String>> among(LongPredicate tableIds) {
        Map<Long, Map<Integer, String>> found = new TreeMap<>();
        metadataFiles(tableIds)
                .forEach((id, paths) -> paths.stream()
                        .sorted(Comparator.comparingLong(
                                path -> -FileToken.of(Layout.nameOf(path)).orElse(0)))
                        .flatMap(this::readIfAble)
                        .findFirst()
                        .filter(newest -> tenancy.table()
                                .toString()
                                .equals(newest.properties().get(NextSnapshot.OWNER_PROPERTY)))
                        .ifPresent(newest -> found.put(
                                id,
                                newest.schema().columns().stream()
                                        .collect(Collectors.toMap(NestedField::fieldId, NestedField::name)))));
        return found;
    }

    private Map<Long, List<String>> metadataFiles(LongPredicate tableIds) {
        String homes = layout.root() + "/fedcat/";
        Pattern home = Pattern.compile(Pattern.quote(homes + tenancy.catalogId()) + "-(\\d{1,18})-"
                + Pattern.quote(tenancy.source() + "/metadata/"));
        Map<Long, List<String>> files = new TreeMap<>();
        try {
            // An object store lists all that lies below a prefix, and a disk only one directory.
            List<String> prefixes = tenancy.location().isLocal()
                    ? Disk.list(Path.of(homes)).stream()
                            .map(directory -> directory + "/metadata/")
                            .filter(home.asMatchPredicate())
                            .toList()
                    : List.of(homes);
            for (String prefix : prefixes) {
                for (FileInfo file : io.listPrefix(prefix)) {
                    Matcher name = home.matcher(file.location());
                    if (name.lookingAt() && file.location().endsWith(".metadata.json")) {
                        files.computeIfAbsent(Long.parseLong(name.group(1)), any -> new ArrayList<>())
                                .add(file.location());
                    }
                }
            }
        } catch (IOException | RuntimeException e) {
            // The caller need not be allowed to list other tables' directories.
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
            return Stream.empty();
        }
    }
}
