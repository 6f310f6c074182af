package io.fedcat.stores.iceberg.upkeep;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.codec.Digest;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Snapshot;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.DeadEnd;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.iceberg.metadata.StoredSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.io.FileIO;

/**
 * The names of all the files that some retained versions lead to. Snapshots and manifests never change, so the next pass reads only the
 * new ones. Each name is kept as its hash, and two that share one only leave an orphan in place.
 */
public final class RetainedNames {
    public static final RetainedNames NONE = new RetainedNames(Map.of(), Map.of(), new long[0]);

    private record OfSnapshot(List<String> own, List<Listing> manifests) {}

    private final Map<Snapshot, OfSnapshot> snapshots;
    private final Map<String, long[]> manifests;
    private final long[] deadFiles;

    private RetainedNames(Map<Snapshot, OfSnapshot> snapshots, Map<String, long[]> manifests, long[] deadFiles) {
        this.snapshots = snapshots;
        this.manifests = manifests;
        this.deadFiles = deadFiles;
    }

    /** Those of other versions of the same store. It fails if any metadata that it has yet to read cannot be read. */
    public RetainedNames of(List<Retention.Store> retained, FileIO io, Layout layout) {
        List<Snapshot> pointers = retained.stream()
                .flatMap(store -> store.snapshots().stream())
                // An attached snapshot lists no file of ours, and its owner may have expired it.
                .filter(snapshot -> !snapshot.wasAttached())
                .toList();
        Map<Snapshot, OfSnapshot> nextSnapshots = updated(snapshots, pointers, pointer -> read(pointer, io, layout));
        Map<String, Supplier<Listing>> listings = new HashMap<>();
        nextSnapshots.values().stream()
                .flatMap(snapshot -> snapshot.manifests().stream())
                .forEach(listing -> listings.put(listing.manifest().path(), () -> listing));
        retained.stream()
                .flatMap(store -> store.manifests().stream())
                .map(layout::resolveManifest)
                .forEach(path -> listings.put(path, () -> Listing.loose(io, path, Layout.rowsOf(path))));
        return new RetainedNames(
                nextSnapshots,
                updated(
                        manifests,
                        listings.keySet(),
                        path -> read(Objects.requireNonNull(listings.get(path)).get())),
                hashes(retained.stream()
                        .flatMap(store -> store.deadFiles().stream())
                        .flatMap(path ->
                                Stream.of(path, path + IcebergDeadFiles.TWIN, path + IcebergMaskFiles.ENDING))));
    }

    /** Names are unique, so it does not matter how a path is spelled. */
    static long hashOf(String path) {
        return Digest.of(Layout.nameOf(path).getBytes(UTF_8));
    }

    void forEach(LongConsumer action) {
        Stream.of(
                        Stream.of(deadFiles),
                        snapshots.values().stream().map(snapshot -> hashes(snapshot.own().stream())),
                        manifests.values().stream())
                .flatMap(some -> some)
                .forEach(hashes -> Arrays.stream(hashes).forEach(action));
    }

    private static <K, V> Map<K, V> updated(Map<K, V> known, Collection<K> keys, Function<K, V> read) {
        Map<K, V> next = new ConcurrentHashMap<>(known);
        next.keySet().retainAll(Set.copyOf(keys));
        DataFileCensus.READERS.forEach(
                keys.stream().distinct().filter(key -> !known.containsKey(key)).toList(),
                key -> next.put(key, read.apply(key)));
        return next;
    }

    private static OfSnapshot read(Snapshot pointer, FileIO io, Layout layout) {
        StoredSnapshot stored = StoredSnapshot.load(io, layout.resolve(pointer.metadata()), pointer.id());
        List<String> own = new ArrayList<>(List.of(pointer.metadata(), pointer.metadata() + IcebergMaskFiles.ENDING));
        DeadEnd.listOf(stored.table()).ifPresent(own::add);
        Optional.ofNullable(stored.snapshot().manifestListLocation()).ifPresent(own::add);
        return new OfSnapshot(own, stored.listings());
    }

    private static long[] read(Listing listing) {
        return hashes(
                Stream.concat(Stream.of(listing.manifest().path()), listing.bareFiles(DataFile::location).stream()));
    }

    private static long[] hashes(Stream<String> paths) {
        return paths.mapToLong(RetainedNames::hashOf).toArray();
    }
}
