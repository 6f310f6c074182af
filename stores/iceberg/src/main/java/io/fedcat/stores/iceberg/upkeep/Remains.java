package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.model.claim.FileToken;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.stores.FileRemains;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.DeadEnd;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.iceberg.metadata.StoredSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** Walks from bounds to the data files that are left, and notes what is not. One object serves one look at the store. */
public final class Remains {
    private final SupportsPrefixOperations io;
    private final Layout layout;
    private final DataFileCensus census;

    /** Successive snapshots share most of their manifests. */
    private final Map<String, FileRemains> byManifest = new HashMap<>();

    /**
     * The manifests that are left of some bounds.
     *
     * @param schemas those that their files were written under
     */
    public record Manifests(List<Listing> listings, List<Schema> schemas, List<String> lost, boolean lacksSnapshot) {}

    public Remains(SupportsPrefixOperations io, Layout layout) {
        this.io = io;
        this.layout = layout;
        this.census = new DataFileCensus(io, layout);
    }

    public FileRemains of(FileBounds bounds) {
        Manifests manifests = manifestsOf(bounds);
        List<io.fedcat.data.file.DataFile> files = new ArrayList<>();
        List<String> lost = new ArrayList<>(manifests.lost());
        for (Listing listing : manifests.listings()) {
            FileRemains listed = byManifest.computeIfAbsent(listing.manifest().path(), path -> of(listing));
            files.addAll(listed.files());
            lost.addAll(listed.lost());
        }
        return new FileRemains(files, lost, manifests.lacksSnapshot());
    }

    public Manifests manifestsOf(FileBounds bounds) {
        List<Listing> listings = new ArrayList<>();
        List<Schema> schemas = new ArrayList<>();
        List<String> lost = new ArrayList<>();
        Snapshot pointer = bounds.snapshot();
        Optional<StoredSnapshot> snapshot =
                Optional.ofNullable(pointer).flatMap(some -> load(layout.resolve(some.metadata())));
        if (snapshot.isPresent()) {
            schemas.addAll(snapshot.get().table().schemas());
            for (Listing listing : snapshot.get().listings()) {
                if (census.has(listing.manifest().path())) {
                    listings.add(listing);
                } else {
                    lost.add(describe("manifest", listing.manifest().path(), listing.countRows()));
                }
            }
        } else if (pointer != null) {
            lost.add(
                    "the snapshot %s, or its list of manifests, is lost".formatted(layout.resolve(pointer.metadata())));
        }
        for (Manifest manifest : bounds.manifests()) {
            String path = layout.resolveManifest(manifest.path());
            if (census.has(path)) {
                Listing listing = Listing.loose(io, path, manifest.rows());
                listings.add(listing);
                schemas.add(listing.schema());
            } else {
                lost.add(describe("manifest", path, manifest.rows()));
            }
        }
        return new Manifests(listings, schemas, lost, pointer != null && snapshot.isEmpty());
    }

    /** The data files of these manifests that are left, with all that the manifests say of them. */
    public List<DataFile> filesOf(Manifests manifests) {
        return manifests.listings().stream()
                .flatMap(listing -> listing.wholeFiles().stream())
                .filter(census::isLeft)
                .toList();
    }

    /** A fold and the compaction that follows it share a token, and have the same rows. */
    public long rowsOfSnapshot(long token) {
        return snapshots(other -> other == token)
                .mapToLong(snapshot -> of(snapshot).rows() + snapshot.droppedRows())
                .max()
                .orElse(0);
    }

    private Stream<StoredSnapshot> snapshots(LongPredicate token) {
        return census.namesIn(layout.metadataDirectory()).stream()
                .filter(name -> name.endsWith(".metadata.json")
                        && FileToken.of(name).stream().anyMatch(token))
                .flatMap(name -> load(layout.metadataDirectory() + name).stream());
    }

    private FileRemains of(StoredSnapshot stored) {
        return of(new FileBounds(
                new Snapshot(stored.snapshot().snapshotId(), stored.table().metadataFileLocation(), 0), List.of()));
    }

    private Optional<StoredSnapshot> load(String path) {
        if (!census.has(path)) {
            return Optional.empty();
        }
        org.apache.iceberg.Snapshot snapshot =
                DeadEnd.snapshotBefore(StoredSnapshot.readMetadata(io, path)).orElse(null);
        return snapshot != null && census.has(snapshot.manifestListLocation())
                ? Optional.of(StoredSnapshot.load(io, path, snapshot.snapshotId()))
                : Optional.empty();
    }

    private FileRemains of(Listing listing) {
        List<io.fedcat.data.file.DataFile> files = new ArrayList<>();
        List<String> lost = new ArrayList<>();
        for (DataFile file : listing.bareFiles(DataFile::copyWithoutStats)) {
            String path = layout.resolve(file.location());
            if (census.isLeft(file)) {
                files.add(new io.fedcat.data.file.DataFile(path, file.recordCount(), file.fileSizeInBytes(), Map.of()));
            } else {
                lost.add(describe("data file", path, file.recordCount()));
            }
        }
        return new FileRemains(files, lost, false);
    }

    private static String describe(String kind, String path, long rows) {
        return "the %s %s, of %d rows, is lost".formatted(kind, path, rows);
    }
}
