package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.data.util.Slices;
import io.fedcat.model.claim.FileToken;
import io.fedcat.stores.StoreThreads;
import io.fedcat.stores.iceberg.cache.IcebergCache;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.location.Location;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.jspecify.annotations.Nullable;

/**
 * One pass of the collector. A file of the table's is an orphan if its token has ended and no retained version leads to
 * it. If any metadata of those versions cannot be read, nothing is deleted. Nor is a file that a restore found.
 */
public final class Orphans {
    private static final System.Logger LOG = System.getLogger(Orphans.class.getName());

    /** They are asked for at once, so none comes longer after the look at the fences than a single one would. */
    private static final int DELETED_AT_ONCE = 16;

    private static final StoreThreads DELETERS = new StoreThreads("orphan-deleter", 4 * DELETED_AT_ONCE);

    private final SupportsPrefixOperations io;
    private final Layout layout;
    private final @Nullable RetainedNames retained;

    /** By {@link RetainedNames#hashOf}. */
    private final Map<Long, FileInfo> suspects = new HashMap<>();

    /** @param retained is null if the source has departed */
    public Orphans(SupportsPrefixOperations io, Layout layout, @Nullable RetainedNames retained) {
        this.io = io;
        this.layout = layout;
        this.retained = retained;
    }

    /**
     * Returns their size.
     *
     * @param asOf a token or version of the catalog that asks
     * @param listsData otherwise only those data files are found that an orphaned manifest names
     */
    public long delete(long asOf, LongPredicate hasEnded, boolean listsData) {
        RestoreFence fence = new RestoreFence(io, layout);
        long keptBelow = fence.keptBelow();
        LongPredicate mayGo = token -> token >= keptBelow && hasEnded.test(token);
        for (String directory : layout.directories()) {
            if (listsData || !directory.equals(layout.dataDirectory())) {
                io.listPrefix(directory).forEach(file -> suspect(file, mayGo));
            }
        }
        spareRetained();
        if (retained == null && keptBelow > 0) {
            // They say which of the kept rows were deleted before the table was dropped.
            suspects.values()
                    .removeIf(file -> IcebergDeadFiles.holdsOrigins(
                            Layout.nameOf(file.location()).replace(IcebergDeadFiles.TWIN, "")));
        }
        List<String> manifests = suspects.values().stream()
                .map(FileInfo::location)
                .filter(path -> path.endsWith(".avro"))
                .sorted()
                .toList();
        // Named files go before their manifests, since nothing leads to them afterwards.
        long named = listsData ? 0 : new Orphans(io, layout, retained).deleteNamedBy(manifests, asOf, mayGo);
        // A mover's manifest lists files that a snapshot's lists too, unless the source departed before they were
        // folded.
        Stream<String> ofFormerFiles =
                manifests.stream().filter(path -> retained == null || !Layout.isMoversManifest(path));
        for (FormerLocation former : FormerLocation.namedBy(ofFormerFiles, io, layout)) {
            try {
                named += new Orphans(io, layout, retained).deleteAt(former, asOf, mayGo);
            } catch (RuntimeException e) {
                // The place may have been retired, which must not keep the present one from being collected.
                LOG.log(
                        System.Logger.Level.WARNING,
                        "Could not free the files at " + former.layout().home() + ": " + e);
                former.manifests().forEach(path -> suspects.remove(RetainedNames.hashOf(path)));
            }
        }
        return named + deleteSuspects(asOf, List.of(fence));
    }

    private long deleteNamedBy(List<String> manifests, long asOf, LongPredicate mayGo) {
        DataFileCensus.READERS.map(manifests, path -> ManifestEntries.in(path, io)).stream()
                .flatMap(List::stream)
                .filter(entry -> !entry.isDeleted())
                .map(entry -> new FileInfo(layout.resolve(entry.path()), entry.bytes(), 0))
                .filter(file -> file.location().equals(layout.dataDirectory() + Layout.nameOf(file.location())))
                .forEach(file -> suspect(file, mayGo));
        spareRetained();
        return deleteSuspects(asOf, List.of(new RestoreFence(io, layout)));
    }

    private long deleteAt(FormerLocation former, long asOf, LongPredicate mayGo) {
        RestoreFence fence = new RestoreFence(io, layout);
        FormerLocation.requireThere(io, former.layout());
        if (!former.isOfTheCatalogOf(fence)) {
            return 0;
        }
        former.files(mayGo).forEach(file -> suspect(file, mayGo));
        spareRetained();
        long cached = retained == null ? new IcebergCache(io, former.layout(), 0).deleteBelow(asOf) : 0;
        return cached + deleteSuspects(asOf, List.of(fence, new RestoreFence(io, former.layout())));
    }

    private void suspect(FileInfo file, LongPredicate mayGo) {
        if (FileToken.of(file.location()).stream().anyMatch(mayGo)) {
            suspects.put(RetainedNames.hashOf(file.location()), file);
        }
    }

    private void spareRetained() {
        if (retained != null && !suspects.isEmpty()) {
            retained.forEach(suspects::remove);
        }
    }

    private long deleteSuspects(long asOf, List<RestoreFence> fences) {
        int atOnce = new Location(layout.root()).isLocal() ? 1 : DELETED_AT_ONCE;
        for (List<FileInfo> orphans : Slices.of(List.copyOf(suspects.values()), each -> 1, atOnce)) {
            // A pass may take long, and a restore may take the store over at any time.
            fences.forEach(fence -> fence.admit(asOf));
            DELETERS.forEach(orphans, orphan -> io.deleteFile(orphan.location()));
        }
        return suspects.values().stream().mapToLong(FileInfo::size).sum();
    }
}
