package io.fedcat.stores.iceberg.attached;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.stores.attach.FileSums;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.attach.SumList;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.parquet.FileDigest;
import io.fedcat.stores.parquet.bounded.BoundedAvroIO;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.io.FileIO;

/** Takes the {@link FileSums} of an attached snapshot's data files and delete files. */
public record SnapshotSums(FileIO io, Snapshot snapshot) {
    private static final List<String> COLUMNS = List.of("file_path", "file_format");
    private static final long MOST_UNASKED_BYTES = 1 << 30;

    /** What could be read in the time that it takes to open a file. */
    private static final long BYTES_PER_REQUEST = 256 << 10;

    public SnapshotSums(FileIO io, long id, ManifestListPointer pointer) {
        this(io, AttachedSnapshot.at(id, pointer));
    }

    /** Reads every file that needs a checksum. */
    FileSums take() {
        return plus(Map.of(), pathsBeyond(Set.of()));
    }

    public boolean areNeeded() {
        return pathsBeyond(Set.of()).parallelStream()
                .anyMatch(path -> FileDigest.of(io, path).isNeeded());
    }

    /** For a snapshot that an earlier release attached without any. Nobody has asked, so the follower must not wait long. */
    Optional<FileSums> takeIfQuick() {
        List<Listing> listings = listings();
        long bytes = 0;
        for (int i = 0; i < listings.size() && bytes <= MOST_UNASKED_BYTES; i++) {
            bytes += listings.get(i).bareFiles(file -> file.fileSizeInBytes() + BYTES_PER_REQUEST).stream()
                    .mapToLong(Long::longValue)
                    .sum();
        }
        return bytes <= MOST_UNASKED_BYTES ? Optional.of(take()) : Optional.empty();
    }

    /** Reads only the files that are new, so that damage to the others does not get into the sums. */
    FileSums takeAfter(
            long earlierId, ManifestListPointer earlier, FileSums ofEarlier, Function<FileSums, SumList> lists) {
        SnapshotSums before = new SnapshotSums(io, earlierId, earlier);
        boolean listed = ofEarlier.hasList() || ofEarlier.isEmpty();
        Map<Long, Integer> known = listed ? lists.apply(ofEarlier).toMap() : proved(before, ofEarlier.byGroup());
        Set<String> came;
        try {
            Set<String> left = before.pathsBeyond(manifestPaths());
            came = pathsBeyond(before.manifestPaths());
            Set<String> stayed = left.stream().filter(came::contains).collect(Collectors.toSet());
            came.removeAll(stayed);
            left.stream()
                    .filter(path -> !stayed.contains(path))
                    .map(SumList::keyOf)
                    .forEach(known::remove);
        } catch (MissingDataException expired) {
            // If it is this snapshot that lacks a file, that shows again.
            came = pathsBeyond(Set.of());
            known.keySet().retainAll(came.stream().map(SumList::keyOf).collect(Collectors.toSet()));
        }
        came.removeIf(path -> known.containsKey(SumList.keyOf(path)));
        return plus(known, came);
    }

    /**
     * Turns the sums of groups into a checksum for each file. It reads the groups of which some file stays.
     *
     * @throws MissingDataException if one does not add up, since nothing says which of its files has changed
     */
    private Map<Long, Integer> proved(SnapshotSums before, Map<Integer, Integer> sums) {
        Map<Integer, List<String>> present = groups();
        Map<Integer, List<String>> members = groupsOf(before).orElse(present);
        Map<Long, Integer> known = new ConcurrentHashMap<>();
        sums.entrySet().parallelStream().forEach(sum -> {
            List<String> paths = members.getOrDefault(sum.getKey(), List.of());
            if (Collections.disjoint(paths, present.getOrDefault(sum.getKey(), List.of()))) {
                return;
            }
            String unproved =
                    "expected the attached files %s to add up to their one checksum; found that one is damaged, or has come or gone. If they are sound, %s"
                            .formatted(paths, FileSums.TAKE_ANEW);
            Map<Long, Integer> found;
            try {
                found = checksumsOf(paths.stream());
            } catch (MissingDataException gone) {
                throw MissingDataException.unlessOutOfReach(unproved, gone);
            }
            if (found.values().stream().mapToInt(Integer::intValue).sum() != sum.getValue()) {
                throw new MissingDataException(unproved);
            }
            known.putAll(found);
        });
        return known;
    }

    private static Optional<Map<Integer, List<String>>> groupsOf(SnapshotSums earlier) {
        try {
            return Optional.of(earlier.groups());
        } catch (MissingDataException expired) {
            return Optional.empty();
        }
    }

    /** The paths of all its Parquet files. */
    Map<Integer, List<String>> groups() {
        return byGroup(pathsBeyond(Set.of()).stream());
    }

    /** Manifests and readers spell a local path in different ways. */
    static String pathOf(String location) {
        return Layout.resolve("", location);
    }

    private static Map<Integer, List<String>> byGroup(Stream<String> paths) {
        return paths.collect(Collectors.groupingBy(FileSums::groupOf, HashMap::new, Collectors.toList()));
    }

    private FileSums plus(Map<Long, Integer> known, Set<String> paths) {
        Map<Long, Integer> all = new HashMap<>(known);
        all.putAll(checksumsOf(paths.parallelStream()));
        return FileSums.of(SumList.of(all));
    }

    private Map<Long, Integer> checksumsOf(Stream<String> paths) {
        Map<Long, Integer> sums = new ConcurrentHashMap<>();
        paths.forEach(path -> {
            FileDigest digest = FileDigest.of(io, path);
            if (digest.isNeeded()) {
                sums.put(SumList.keyOf(path), digest.checksum());
            }
        });
        return sums;
    }

    private List<Listing> listings() {
        return Listing.of(io, snapshot, any -> PartitionSpec.unpartitioned(), true);
    }

    private Set<String> manifestPaths() {
        return Stream.concat(listings().stream().map(Listing::manifest), Listing.deleteManifests(io, snapshot).stream())
                .map(ManifestFile::path)
                .collect(Collectors.toSet());
    }

    private Set<String> pathsBeyond(Set<String> manifests) {
        return Stream.concat(
                        listings().stream()
                                .filter(listing ->
                                        !manifests.contains(listing.manifest().path()))
                                .flatMap(listing -> listing.bareFiles(file -> file.location()).stream()),
                        Listing.deleteManifests(io, snapshot).stream()
                                .filter(manifest -> !manifests.contains(manifest.path()))
                                .flatMap(manifest -> deleteFilesIn(manifest).stream()))
                .map(SnapshotSums::pathOf)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private List<String> deleteFilesIn(ManifestFile manifest) {
        try (ManifestReader<DeleteFile> files = ManifestFiles.readDeleteManifest(
                        manifest,
                        BoundedAvroIO.forStreaming(io),
                        Map.of(manifest.partitionSpecId(), PartitionSpec.unpartitioned()))
                .select(COLUMNS)) {
            return StreamSupport.stream(files.spliterator(), false)
                    .filter(file -> file.format() == org.apache.iceberg.FileFormat.PARQUET)
                    .map(DeleteFile::location)
                    .toList();
        } catch (IOException | RuntimeException e) {
            throw MissingDataException.unlessOutOfReach("could not read " + manifest.path(), e);
        }
    }
}
