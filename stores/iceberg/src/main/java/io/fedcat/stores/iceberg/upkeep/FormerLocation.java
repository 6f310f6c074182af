package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.claim.FileToken;
import io.fedcat.stores.iceberg.io.EmptyFile;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.location.Location;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SupportsPrefixOperations;

/**
 * A location from which a file store was relocated, where its older data files still are. Only its manifests remember that. No survey
 * vouches for such a place, so a file there is freed only if one of the store's own manifests names it.
 *
 * @param names of the data files there that those manifests name
 * @param manifests the paths of those that name any
 */
public record FormerLocation(SupportsPrefixOperations io, Layout layout, Set<String> names, Set<String> manifests) {
    static List<FormerLocation> namedBy(Stream<String> manifests, SupportsPrefixOperations io, Layout present) {
        Map<String, FormerLocation> byDirectory = new TreeMap<>();
        manifests.forEach(manifest -> ManifestEntries.in(manifest, io).forEach(entry -> {
            String path = entry.path();
            String directory = path.substring(0, path.lastIndexOf('/') + 1);
            if (!present.isOwn(path) && present.isDataDirectoryAnywhere(directory)) {
                FormerLocation former = byDirectory.computeIfAbsent(
                        directory,
                        any -> new FormerLocation(io, present.around(directory), new HashSet<>(), new HashSet<>()));
                former.names.add(Layout.nameOf(path));
                former.manifests.add(manifest);
            }
        }));
        return List.copyOf(byDirectory.values());
    }

    /** It reads every manifest of the store. */
    public static List<FormerLocation> allOf(SupportsPrefixOperations io, Layout present) {
        return namedBy(
                new DataFileCensus(io, present)
                        .namesIn(present.metadataDirectory()).stream()
                                .filter(name -> name.endsWith(".avro"))
                                .map(name -> present.metadataDirectory() + name),
                io,
                present);
    }

    /**
     * Some metadata always stays at a former location, unless an operator erases it. A place without any file of the table is not that location.
     *
     * @throws MissingDataException if it has none, as an empty mount point has not
     */
    public static void requireThere(SupportsPrefixOperations io, Layout former) {
        DataFileCensus census = new DataFileCensus(io, former);
        if (Stream.of(former.metadataDirectory(), former.dataDirectory(), former.confirmations())
                .allMatch(directory -> census.namesIn(directory).isEmpty())) {
            throw new MissingDataException(
                    ("expected the store's former location %s to have the table's older files; found none at all. Check that its volume is mounted."
                                    + " If it is lost for good, create the empty file %slost")
                            .formatted(former.root(), former.metadataDirectory()));
        }
    }

    /**
     * Whether the same restores have taken over both locations. Otherwise this one is another catalog's: a trial copy may have been
     * relocated to a copy of the store, whose manifests name the files of the original.
     */
    boolean isOfTheCatalogOf(RestoreFence present) {
        return new RestoreFence(io, layout).highest() == present.highest();
    }

    /** Those of the named files that are still there, that no restore or salvage keeps, and whose tokens pass. */
    List<FileInfo> files(LongPredicate mayGo) {
        long keptBelow = new RestoreFence(io, layout).keptBelow();
        return StreamSupport.stream(io.listPrefix(layout.home() + "/data/").spliterator(), false)
                .filter(file -> names.contains(Layout.nameOf(file.location())))
                .filter(file -> FileToken.of(file.location()).stream()
                        .anyMatch(token -> token >= keptBelow && mayGo.test(token)))
                .toList();
    }

    /** It leaves each file whose name the present location has too, since the two may be one place. */
    public void eraseAllButData(Layout present, Set<String> needed) {
        if (!isOfTheCatalogOf(new RestoreFence(io, present))
                || isSamePlaceAs(present)
                || new RestoreFence(io, layout).keptBelow() > 0) {
            return;
        }
        requireThere(io, layout);
        EmptyFile.create(io, layout.inMetadata("emptied"));
        for (String directory :
                List.of("/metadata/", "/cache/files/", "/cache/heads/", "/cache/indexes/", "/cache/renumbered/")) {
            DataFileCensus census = new DataFileCensus(io, present);
            Set<String> stale = new TreeSet<>(census.namesIn(layout.home() + directory));
            stale.removeAll(census.namesIn(present.home() + directory));
            stale.removeAll(needed);
            stale.removeIf(
                    name -> directory.equals("/metadata/") && FileToken.of(name).isEmpty());
            stale.forEach(name -> io.deleteFile(layout.home() + directory + name));
        }
    }

    /** As when a store was relocated to a link to itself. */
    public boolean isSamePlaceAs(Layout present) {
        return new Location(layout.root()).isSameStore(new Location(present.root()));
    }
}
