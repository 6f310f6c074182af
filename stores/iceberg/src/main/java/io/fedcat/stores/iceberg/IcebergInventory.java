package io.fedcat.stores.iceberg;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.retention.Retention;
import io.fedcat.stores.FileInventory;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.StoredSnapshot;
import io.fedcat.stores.iceberg.upkeep.DataFileCensus;
import io.fedcat.stores.iceberg.upkeep.FormerLocation;
import io.fedcat.stores.location.Location;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** Only manifests lead to former locations, so all are read once, when it is made. */
final class IcebergInventory implements FileInventory {

    private final SupportsPrefixOperations io;
    private final Layout layout;
    private final List<FormerLocation> formers;

    IcebergInventory(SupportsPrefixOperations io, Layout layout) {
        this.io = io;
        this.layout = layout;
        this.formers = FormerLocation.allOf(io, layout);
    }

    @Override
    public List<String> filesOfRows() {
        DataFileCensus census = new DataFileCensus(io, layout);
        List<String> paths = new ArrayList<>();
        for (String directory : List.of(layout.dataDirectory(), layout.home() + "/cache/files/")) {
            census.namesIn(directory).forEach(name -> paths.add(directory + name));
        }
        for (FormerLocation former : formers) {
            FormerLocation.requireThere(io, former.layout());
            String directory = former.layout().dataDirectory();
            census.namesIn(directory).stream()
                    .filter(former.names()::contains)
                    .forEach(name -> paths.add(directory + name));
        }
        return paths.stream().filter(path -> path.endsWith(".parquet")).sorted().toList();
    }

    @Override
    public boolean hasSnapshotBelow(long token) {
        return new DataFileCensus(io, layout)
                .namesIn(layout.metadataDirectory()).stream()
                        .anyMatch(name -> name.endsWith(".metadata.json")
                                && FileToken.of(name).orElse(token) < token);
    }

    @Override
    public List<String> formerLocations() {
        return formers.stream()
                .filter(former -> !former.isSamePlaceAs(layout))
                .map(former -> former.layout().root())
                .toList();
    }

    @Override
    public List<String> originals() {
        DataFileCensus census = new DataFileCensus(io, layout);
        Stream<String> metadata = Stream.concat(
                        Stream.of(layout), formers.stream().map(FormerLocation::layout))
                .map(Layout::metadataDirectory)
                .flatMap(directory -> census.namesIn(directory).stream().map(name -> directory + name));
        return Stream.concat(filesOfRows().stream(), metadata).toList();
    }

    @Override
    public void deleteCopiesOfDeletedFiles(Collection<FileInventory> all) {
        String directory = layout.home() + "/cache/renumbered/";
        DataFileCensus census = new DataFileCensus(io, layout);
        Set<String> copies = census.namesIn(directory);
        Set<String> left = all.stream()
                .flatMap(each -> each.originals().stream())
                .map(Copies::stemOf)
                .collect(Collectors.toSet());
        try {
            copies.stream()
                    .filter(name ->
                            !Copies.stemOfOriginal(name).map(left::contains).orElse(true))
                    .forEach(name -> io.deleteFile(directory + name));
        } catch (RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not delete from " + directory, e);
        }
    }

    @Override
    public void emptyFormerLocations(List<Retention.Store> retained) {
        if (formers.isEmpty()
                || retained.isEmpty()
                || retained.stream()
                        .anyMatch(store ->
                                !Layout.rootOf(new Location(store.location())).equals(layout.root()))) {
            return;
        }
        Set<String> needed = retained.stream()
                .flatMap(store -> store.snapshots().stream())
                .filter(snapshot -> !snapshot.wasAttached())
                .flatMap(snapshot -> StoredSnapshot.load(io, layout.resolve(snapshot.metadata()), snapshot.id())
                        .manifestPaths())
                .map(Layout::nameOf)
                .collect(Collectors.toSet());
        for (FormerLocation former : formers) {
            former.layout().attempt("erase in", () -> {
                former.eraseAllButData(layout, needed);
                return former;
            });
        }
    }
}
