package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.model.claim.FileToken;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Snapshot;
import io.fedcat.stores.iceberg.cache.IcebergCache;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.DeadEnd;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.iceberg.metadata.StoredSnapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SupportsPrefixOperations;

/**
 * One pass of the collector. A file of the table's is an orphan if its token has ended and no retained version leads to
 * it. If any metadata of those versions cannot be read, nothing is deleted. Nor is a file that a restore found.
 */
public final class Orphans {
    private static final System.Logger LOG = System.getLogger(Orphans.class.getName());

    private final SupportsPrefixOperations io;
    private final Layout layout;

    /** By name, which is unique, so that it does not matter how a path is spelled. */
    private final Map<String, FileInfo> suspects = new HashMap<>();

    /** Successive snapshots share most of their manifests. */
    private final Set<String> manifestsRead = new HashSet<>();

    public Orphans(SupportsPrefixOperations io, Layout layout) {
        this.io = io;
        this.layout = layout;
    }

    /**
     * Returns their size.
     *
     * @param asOf a token or version of the catalog that asks
     * @param retained is empty if the source has departed
     */
    public long delete(long asOf, LongPredicate hasEnded, List<Retention.Store> retained) {
        RestoreFence fence = new RestoreFence(io, layout);
        long keptBelow = fence.keptBelow();
        for (String directory : layout.directories()) {
            for (FileInfo file : io.listPrefix(directory)) {
                if (FileToken.of(file.location()).stream()
                        .anyMatch(token -> token >= keptBelow && hasEnded.test(token))) {
                    suspects.put(Layout.nameOf(file.location()), file);
                }
            }
        }
        spare(retained);
        if (retained.isEmpty() && keptBelow > 0) {
            // They say which of the kept rows were deleted before the table was dropped.
            suspects.keySet().removeIf(name -> IcebergDeadFiles.holdsOrigins(name.replace(IcebergDeadFiles.TWIN, "")));
        }
        // A mover's manifest lists files that a snapshot's lists too, unless the source departed before they were
        // folded.
        Stream<String> manifests = suspects.values().stream()
                .map(FileInfo::location)
                .filter(path -> path.endsWith(".avro") && (retained.isEmpty() || !Layout.isMoversManifest(path)));
        // These go first, since nothing leads to them once those manifests are gone.
        long elsewhere = 0;
        for (FormerLocation former : FormerLocation.namedBy(manifests, io, layout)) {
            try {
                elsewhere += new Orphans(io, layout)
                        .deleteAt(former, asOf, token -> token >= keptBelow && hasEnded.test(token), retained);
            } catch (RuntimeException e) {
                // The place may have been retired, which must not keep the present one from being collected.
                LOG.log(
                        System.Logger.Level.WARNING,
                        "Could not free the files at " + former.layout().home() + ": " + e);
                former.manifests().forEach(this::spare);
            }
        }
        return elsewhere + deleteSuspects(asOf, List.of(fence));
    }

    private long deleteAt(FormerLocation former, long asOf, LongPredicate mayGo, List<Retention.Store> retained) {
        RestoreFence fence = new RestoreFence(io, layout);
        FormerLocation.requireThere(io, former.layout());
        if (!former.isOfTheCatalogOf(fence)) {
            return 0;
        }
        former.files(mayGo).forEach(file -> suspects.put(Layout.nameOf(file.location()), file));
        spare(retained);
        long cached = retained.isEmpty() ? new IcebergCache(io, former.layout(), 0).deleteBelow(asOf) : 0;
        return cached + deleteSuspects(asOf, List.of(fence, new RestoreFence(io, former.layout())));
    }

    private void spare(List<Retention.Store> retained) {
        for (Retention.Store store : retained) {
            store.deadFiles().forEach(this::spare);
            store.deadFiles().forEach(path -> spare(path + IcebergDeadFiles.TWIN));
            // An attached snapshot lists no file of ours, and its owner may have expired it.
            store.snapshots().stream()
                    .filter(snapshot -> !snapshot.wasAttached())
                    .forEach(this::spare);
            store.manifests()
                    .forEach(path -> spare(Listing.loose(io, layout.resolveManifest(path), Layout.rowsOf(path))));
        }
    }

    private long deleteSuspects(long asOf, List<RestoreFence> fences) {
        for (FileInfo orphan : suspects.values()) {
            // A pass may take long, and a restore may take the store over at any time.
            fences.forEach(fence -> fence.admit(asOf));
            io.deleteFile(orphan.location());
        }
        return suspects.values().stream().mapToLong(FileInfo::size).sum();
    }

    private void spare(Snapshot pointer) {
        StoredSnapshot stored = StoredSnapshot.load(io, layout.resolve(pointer.metadata()), pointer.id());
        spare(pointer.metadata());
        DeadEnd.listOf(stored.table()).ifPresent(this::spare);
        if (stored.snapshot().manifestListLocation() != null) {
            spare(stored.snapshot().manifestListLocation());
        }
        stored.listings().forEach(this::spare);
    }

    private void spare(Listing listing) {
        String path = listing.manifest().path();
        if (manifestsRead.add(path)) {
            spare(path);
            listing.bareFiles(DataFile::location).forEach(this::spare);
        }
    }

    private void spare(String path) {
        suspects.remove(Layout.nameOf(path));
    }
}
