package io.fedcat.stores.iceberg;

import io.fedcat.stores.attach.FileSums;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.iceberg.bounded.BoundedAvroIO;
import io.fedcat.stores.iceberg.parquet.FileDigest;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
record SnapshotSums(FileIO io, Snapshot snapshot) {
    private static final List<String> COLUMNS = List.of("file_path", "file_format");
    private static final long MOST_UNASKED_BYTES = 1 << 30;

    /** What could be read in the time that it takes to open a file. */
    private static final long BYTES_PER_REQUEST = 256 << 10;

    SnapshotSums(FileIO io, long id, ManifestListPointer pointer) {
        this(io, AttachedSnapshot.at(id, pointer));
    }

    /** Reads every file that needs a checksum. */
    FileSums take() {
        return plus(Map.of(), pathsBeyond(Set.of()));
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

    /** Reads only the files that came or went, so that damage to the others does not get into the sums. */
    FileSums takeAfter(long earlierId, ManifestListPointer earlier, FileSums ofEarlier) {
        try {
            return changedSince(new SnapshotSums(io, earlierId, earlier), ofEarlier);
        } catch (MissingDataException expired) {
            // If it is this snapshot that lacks a file, that shows again.
            return addedSince(earlierId, earlier)
                    .map(paths -> plus(ofEarlier.byGroup(), paths))
                    .orElseGet(this::take);
        }
    }

    /**
     * Goes by this snapshot's manifests alone. It is empty unless they show that all files of the earlier one are still there,
     * for nothing else tells which files its sums were of.
     */
    private Optional<Set<String>> addedSince(long earlierId, ManifestListPointer earlier) {
        record Entry(String path, long rows, long sequence) {}
        List<Listing> listings = listings();
        // In Iceberg's format 1, every sequence number is 0.
        long last = listings.stream()
                .map(Listing::manifest)
                .filter(manifest -> Objects.equals(manifest.snapshotId(), earlierId))
                .mapToLong(ManifestFile::sequenceNumber)
                .findAny()
                .orElse(0);
        if (last <= 0 || earlier.hasDeletes()) {
            return Optional.empty();
        }
        List<Entry> stayed = listings.stream()
                .flatMap(listing -> listing
                        .bareFiles(file -> new Entry(
                                file.location(),
                                file.recordCount(),
                                Objects.requireNonNullElse(file.fileSequenceNumber(), Long.MAX_VALUE)))
                        .stream())
                .filter(file -> file.sequence() <= last)
                .toList();
        if (stayed.stream().mapToLong(Entry::rows).sum() != earlier.rows()) {
            return Optional.empty();
        }
        Set<String> added = pathsBeyond(Set.of());
        stayed.forEach(file -> added.remove(pathOf(file.path())));
        return Optional.of(added);
    }

    private FileSums changedSince(SnapshotSums earlier, FileSums ofEarlier) {
        Set<String> came = pathsBeyond(earlier.manifestPaths());
        Set<String> left = earlier.pathsBeyond(manifestPaths());
        Map<Integer, List<String>> gone = byGroup(left.stream().filter(path -> !came.contains(path)));
        came.removeAll(left);
        Map<Integer, Integer> sums = new HashMap<>(ofEarlier.byGroup());
        gone.keySet().retainAll(sums.keySet());
        Map<Integer, List<String>> present = gone.isEmpty() ? Map.of() : groups();
        gone.forEach((group, paths) -> {
            List<String> staying = present.getOrDefault(group, List.of());
            OptionalInt ofGone = came.containsAll(staying) ? OptionalInt.empty() : sumIfReadable(paths);
            if (ofGone.isPresent()) {
                sums.merge(group, -ofGone.getAsInt(), Integer::sum);
            } else {
                sums.remove(group);
                came.addAll(staying);
            }
        });
        return plus(sums, came);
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

    private OptionalInt sumIfReadable(List<String> paths) {
        try {
            return OptionalInt.of(paths.stream()
                    .mapToInt(path -> FileDigest.of(io, path).checksum())
                    .sum());
        } catch (MissingDataException expired) {
            return OptionalInt.empty();
        }
    }

    private FileSums plus(Map<Integer, Integer> sums, Set<String> paths) {
        Map<Integer, Integer> all = new ConcurrentHashMap<>(sums);
        paths.parallelStream().forEach(path -> {
            FileDigest digest = FileDigest.of(io, path);
            if (digest.isNeeded()) {
                all.merge(FileSums.groupOf(path), digest.checksum(), Integer::sum);
            }
        });
        return new FileSums(all);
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
