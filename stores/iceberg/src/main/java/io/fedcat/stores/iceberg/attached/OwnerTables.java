package io.fedcat.stores.iceberg.attached;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.StoredSnapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** Finds other people's Iceberg tables by their files, since fedcat has no access to their catalogs. */
public final class OwnerTables {
    private static final List<String> PATH_PROPERTIES =
            List.of("write.data.path", "write.metadata.path", "write.object-storage.path", "write.folder-storage.path");

    private static final Pattern VERSIONED_METADATA = Pattern.compile("v?(\\d{1,18})[.-].*metadata\\.json(\\.gz)?");
    private static final Pattern ANY_METADATA =
            Pattern.compile(".*\\.metadata\\.json(\\.gz)?|snap-.*\\.avro|.*-m\\d+\\.avro|version-hint\\.text");

    /** One page of a listing. Nearly every file in a table's metadata directory gives the table away. */
    private static final int MAX_NAMES_SEEN = 1000;

    private OwnerTables() {}

    /** The nearest directory, at or above this one, with Iceberg's files in its {@code metadata} directory. */
    public static Optional<String> around(SupportsPrefixOperations io, String directory) {
        try {
            for (String at = directory;
                    at.contains("/") && !at.endsWith("/");
                    at = at.substring(0, at.lastIndexOf('/'))) {
                String metadata = at + "/metadata/";
                if (files(io, metadata)
                        .limit(MAX_NAMES_SEEN)
                        .filter(file -> isDirectlyIn(metadata, file))
                        .anyMatch(file ->
                                ANY_METADATA.matcher(Layout.nameOf(file)).matches())) {
                    return Optional.of(at);
                }
            }
        } catch (RuntimeException notListable) {
            // fedcat needs no right to list anything above its own location. Only S3's refusals can be told from
            // failures.
            if (directory.startsWith("s3")) {
                OutOfReachException.rethrowUnlessDenied(notListable);
            }
        }
        return Optional.empty();
    }

    /** An object store also lists what lies deeper, which is there if a neighbour's location ends with {@code /metadata}. */
    private static boolean isDirectlyIn(String directory, String file) {
        return withoutHost(file).equals(withoutHost(directory) + Layout.nameOf(file));
    }

    /** A listing may spell the scheme or the bucket otherwise. */
    private static String withoutHost(String path) {
        return path.replaceFirst("^[^/]*//[^/]*|^file:", "");
    }

    public static List<String> maintainedLocations(TableMetadata table) {
        List<String> locations = new ArrayList<>(List.of(table.location()));
        PATH_PROPERTIES.stream()
                .map(table.properties()::get)
                .filter(Objects::nonNull)
                .forEach(locations::add);
        return locations;
    }

    /** The metadata with the highest version in the directory of this file. It is not sure to have been committed. */
    public static Optional<TableMetadata> newestMetadataBeside(SupportsPrefixOperations io, String file) {
        List<String> newestFirst;
        try {
            newestFirst = files(io, file.substring(0, file.lastIndexOf('/') + 1))
                    .filter(path -> versionOf(path) >= 0)
                    .sorted(Comparator.comparingLong(OwnerTables::versionOf).reversed())
                    .limit(3)
                    .toList();
        } catch (RuntimeException notListable) {
            OutOfReachException.rethrowUnlessDenied(notListable);
            return Optional.empty();
        }
        for (String path : newestFirst) {
            try {
                return Optional.of(StoredSnapshot.readMetadata(io, path));
            } catch (MissingDataException e) {
                // The owner may be writing it at this moment, so the one before it will do.
            }
        }
        return Optional.empty();
    }

    /**
     * A metadata file beside this one that was written later for the same table, and has another snapshot. It is not sure to have been
     * committed. A table that moves to or from a catalog begins to count anew, so the last file of each way of naming is tried.
     */
    static Optional<String> laterMetadata(SupportsPrefixOperations io, String file, TableMetadata table) {
        Map<Boolean, String> lastByNaming = new HashMap<>();
        try {
            files(io, file.substring(0, file.lastIndexOf('/') + 1))
                    .filter(path -> versionOf(path) >= 0)
                    .forEach(path -> lastByNaming.merge(
                            Layout.nameOf(path).startsWith("v"),
                            path,
                            BinaryOperator.maxBy(Comparator.comparingLong(OwnerTables::versionOf))));
        } catch (RuntimeException notListable) {
            OutOfReachException.rethrowUnlessDenied(notListable);
            return Optional.empty();
        }
        return lastByNaming.values().stream()
                .filter(path -> isLater(io, path, table))
                .findAny();
    }

    private static boolean isLater(SupportsPrefixOperations io, String file, TableMetadata table) {
        try {
            TableMetadata other = StoredSnapshot.readMetadata(io, file);
            return Objects.equals(other.uuid(), table.uuid())
                    && other.lastUpdatedMillis() >= table.lastUpdatedMillis()
                    && !Objects.equals(other.ref(SnapshotRef.MAIN_BRANCH), table.ref(SnapshotRef.MAIN_BRANCH));
        } catch (MissingDataException beingWritten) {
            return false;
        }
    }

    private static long versionOf(String path) {
        Matcher name = VERSIONED_METADATA.matcher(Layout.nameOf(path));
        return name.matches() ? Long.parseLong(name.group(1)) : -1;
    }

    private static Stream<String> files(SupportsPrefixOperations io, String directory) {
        return StreamSupport.stream(io.listPrefix(directory).spliterator(), false)
                .map(FileInfo::location);
    }
}
