package io.fedcat.stores.iceberg;

import io.fedcat.data.file.ColumnRanges;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Projection;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.StoreThreads;
import io.fedcat.stores.iceberg.metadata.DecodedManifest;
import io.fedcat.stores.iceberg.metadata.DecodedManifest.Outline;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.iceberg.metadata.ManifestCache;
import io.fedcat.stores.iceberg.metadata.Ranges;
import io.fedcat.stores.iceberg.metadata.StoredSnapshot;
import io.fedcat.stores.parquet.FileField;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.jspecify.annotations.Nullable;

/** Lists the files within a file store's bounds for one scan, with or without the {@link ManifestCache}. */
final class FileListing {
    /** They are read in parallel, and held in memory until their files have been taken. */
    private static final int MANIFESTS_AT_ONCE = 8;

    /** Reading one mostly waits, so the threads of parallel streams would be too few. Each may hold 64 MiB. */
    private static final StoreThreads READERS = new StoreThreads("manifests", (int)
            Math.max(2, Math.min(32, Runtime.getRuntime().maxMemory() >> 26)));

    /** @param schemas those that the files were written under. They are empty for an attached table. */
    private record SnapshotManifests(List<Listing> listings, List<Schema> schemas) implements ManifestCache.Sized {
        @Override
        public long heapBytes() {
            return 1024L * listings.size()
                    + 256L
                            * schemas.stream()
                                    .mapToInt(schema -> schema.columns().size())
                                    .sum();
        }
    }

    /** @param ranges gives the ranges that can be trusted in this manifest, from the schema in its header */
    private record Part(String path, Supplier<Listing> listing, Function<Schema, Ranges> ranges, boolean attached) {
        boolean isServedBy(@Nullable DecodedManifest decoded) {
            return decoded != null
                    && decoded.fields()
                            .containsAll(
                                    ranges.apply(decoded.written()).byColumn().values());
        }
    }

    private record OutlineOf(String path) {}

    private final IcebergStore store;
    private final @Nullable ManifestCache cache;
    private final List<FileField> rangedFields;
    private final Projection ranged;
    private final Projection read;

    /** See {@link io.fedcat.stores.FileStore#list(FileBounds, Projection, Projection)} for the projections. */
    FileListing(IcebergStore store, @Nullable ManifestCache cache, Projection ranged, Projection read) {
        this.store = store;
        this.cache = cache;
        this.ranged = ranged;
        this.rangedFields = FileField.of(ranged);
        this.read = read;
    }

    Stream<DataFile> files(FileBounds bounds, Predicate<ColumnRanges> mayMatch) {
        List<Part> parts = new ArrayList<>();
        if (bounds.snapshot() != null) {
            parts.addAll(partsOf(bounds.snapshot()));
        }
        bounds.manifests().forEach(manifest -> parts.add(partOf(manifest)));
        parts.removeIf(part -> isRuledOut(part, mayMatch));
        return filesOf(parts, mayMatch);
    }

    FileStore.Difference difference(Snapshot from, Snapshot to) {
        List<Part> before = partsOf(from);
        List<Part> after = partsOf(to);
        List<DataFile> left = filesOf(without(before, after), any -> true).toList();
        List<DataFile> came = filesOf(without(after, before), any -> true).toList();
        Set<String> removed = left.stream().map(DataFile::path).collect(Collectors.toCollection(HashSet::new));
        List<DataFile> added =
                came.stream().filter(file -> !removed.contains(file.path())).toList();
        came.forEach(file -> removed.remove(file.path()));
        return new FileStore.Difference(removed, added);
    }

    Optional<FileStore.Totals> totals(Snapshot snapshot) {
        long files = 0;
        long rows = 0;
        for (Part part : partsOf(snapshot)) {
            ManifestFile manifest = part.listing().get().manifest();
            if (manifest.addedFilesCount() == null
                    || manifest.existingFilesCount() == null
                    || manifest.addedRowsCount() == null
                    || manifest.existingRowsCount() == null) {
                return Optional.empty();
            }
            files += (long) manifest.addedFilesCount() + manifest.existingFilesCount();
            rows += manifest.addedRowsCount() + manifest.existingRowsCount();
        }
        return Optional.of(new FileStore.Totals(files, rows));
    }

    private static List<Part> without(List<Part> parts, List<Part> others) {
        Set<String> paths = others.stream().map(Part::path).collect(Collectors.toSet());
        return parts.stream().filter(part -> !paths.contains(part.path())).toList();
    }

    private boolean isRuledOut(Part part, Predicate<ColumnRanges> mayMatch) {
        Outline outline = cache == null ? null : cache.find(new OutlineOf(part.path()), Outline.class);
        if (outline == null || !outline.rulesOut(part.ranges().apply(outline.written()), mayMatch)) {
            return false;
        }
        requireFields(part, outline.written(), outline.blocks() == 0);
        return true;
    }

    private void requireFields(Part part, Schema written, boolean isEmpty) {
        if (part.attached() && !isEmpty) {
            store.requireFields(written, ranged);
            store.requireFields(written, read);
        }
    }

    private Stream<DataFile> filesOf(List<Part> parts, Predicate<ColumnRanges> mayMatch) {
        return IntStream.iterate(0, first -> first < parts.size(), first -> first + MANIFESTS_AT_ONCE)
                .mapToObj(first -> parts.subList(first, Math.min(first + MANIFESTS_AT_ONCE, parts.size())))
                .flatMap(some -> selectAll(some, mayMatch))
                .flatMap(List::stream);
    }

    /** See {@link io.fedcat.stores.FileStore#newestFirst}. */
    Iterator<List<DataFile>> newestFirst(FileBounds bounds) {
        return Stream.concat(
                        Stream.ofNullable(bounds.snapshot()).flatMap(snapshot -> partsOf(snapshot).stream()),
                        bounds.manifests().stream().map(this::partOf))
                .sorted(Comparator.comparingLong(part -> -Snapshot.tokenIn(part.path())))
                .toList()
                .stream()
                .map(part -> select(part, any -> true))
                .iterator();
    }

    private Stream<List<DataFile>> selectAll(List<Part> parts, Predicate<ColumnRanges> mayMatch) {
        return areWorthThreads(parts)
                ? READERS.map(parts, part -> select(part, mayMatch)).stream()
                : parts.stream().map(part -> select(part, mayMatch));
    }

    private List<Part> partsOf(Snapshot snapshot) {
        SnapshotManifests manifests = cached(snapshot, SnapshotManifests.class, any -> true, none -> load(snapshot));
        Ranges ranges = new Ranges(ranged, rangedFields, manifests.schemas());
        // Each manifest of an attached table says what schema it was written under.
        Function<Schema, Ranges> trusted = snapshot.wasAttached()
                ? header -> rangesUnder(header).ofAttached(store.attachedFiles().unboundedIn(snapshot))
                : header -> ranges;
        return manifests.listings().stream()
                .map(listing -> new Part(listing.manifest().path(), () -> listing, trusted, snapshot.wasAttached()))
                .toList();
    }

    private SnapshotManifests load(Snapshot snapshot) {
        if (snapshot.wasAttached()) {
            return new SnapshotManifests(store.attached(snapshot), List.of());
        }
        StoredSnapshot stored = store.load(snapshot);
        return new SnapshotManifests(stored.listings(), stored.table().schemas());
    }

    private Part partOf(Manifest manifest) {
        String path = store.layout().resolveManifest(manifest.path());
        return new Part(path, () -> Listing.fetchLoose(store.io(), path, manifest.rows()), this::rangesUnder, false);
    }

    private Ranges rangesUnder(Schema written) {
        return new Ranges(ranged, rangedFields, List.of(written));
    }

    private boolean areWorthThreads(List<Part> parts) {
        return parts.stream()
                        .filter(part ->
                                cache == null || !part.isServedBy(cache.find(part.path(), DecodedManifest.class)))
                        .count()
                > 1;
    }

    private List<DataFile> select(Part part, Predicate<ColumnRanges> mayMatch) {
        DecodedManifest decoded =
                cached(part.path(), DecodedManifest.class, part::isServedBy, earlier -> decode(part, earlier));
        if (cache != null) {
            cache.get(
                    new OutlineOf(part.path()),
                    Outline.class,
                    outline -> outline.ranges().keySet().containsAll(decoded.fields()),
                    decoded::outline);
        }
        requireFields(part, decoded.written(), decoded.isEmpty());
        return decoded.select(part.ranges().apply(decoded.written()), mayMatch);
    }

    /** The earlier fields are kept, or two queries that filter on different columns would evict each other's. */
    private DecodedManifest decode(Part part, @Nullable DecodedManifest earlier) {
        Listing listing = part.listing().get().fetched();
        Schema written = earlier == null ? listing.schema() : earlier.written();
        Set<Ranges.Field> fields =
                new HashSet<>(part.ranges().apply(written).byColumn().values());
        if (earlier != null) {
            fields.addAll(earlier.fields());
        }
        return new DecodedManifest(listing, written, fields, store.layout());
    }

    private <T extends ManifestCache.Sized> T cached(
            Object name, Class<T> type, Predicate<T> suffices, Function<@Nullable T, T> load) {
        return cache == null ? load.apply(null) : cache.get(name, type, suffices, load);
    }
}
