package io.fedcat.engines.rest.export;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.fedcat.data.error.NotExportableException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Projection;
import io.fedcat.data.util.SharedThreads;
import io.fedcat.engines.rest.export.MisreadValueFinder.Misread;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.iceberg.Copies;
import io.fedcat.stores.iceberg.IcebergStore;
import io.fedcat.stores.iceberg.cache.IcebergCache;
import io.fedcat.stores.iceberg.metadata.Schemas;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.parquet.Copy;
import io.fedcat.stores.parquet.Copy.Stored;
import io.fedcat.stores.parquet.FileField;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.roaringbitmap.RoaringBitmap;

/** Looks up the files of a cut in all its stores, checks some of them, and writes those that are missing. It serves one table. */
final class ContentsFinder {
    private static final System.Logger LOG = System.getLogger(ContentsFinder.class.getName());
    /** Each of an owner's commits begins a schema, for which all copies are made anew. */
    private static final int LESS_IF_FOLLOWED = 16;

    private static final Executor MANIFEST_WRITERS = new SharedThreads("manifest-writer", 12);

    private static final Duration SLOW = Duration.ofSeconds(1);

    private final Stores stores;
    private final KnownManifests shared;
    private final AtomicLong steps = new AtomicLong();
    private final QuietTail quietTail = new QuietTail();
    private final boolean forPython;
    private final long mostCopiedBytes;
    private final LiveMisreads live = new LiveMisreads();
    private final MisreadValueFinder convertedValues = new MisreadValueFinder();
    private final OutdatedCache outdated = new OutdatedCache();
    private final MisreadValueFinder cachedValues = new MisreadValueFinder();
    private final Map<IcebergStore, ExportedSource> sources = new HashMap<>();
    private final Copies fileCopies = new Copies(4, Duration.ZERO, Runnable::run);

    /** A manifest is read whole to check it, and every table with attached history has such copies. */
    private final Copies manifestCopies = new Copies(1, Duration.ofSeconds(1), MANIFEST_WRITERS);

    ContentsFinder(Stores stores, boolean forPython, long mostCopiedBytes, KnownManifests shared) {
        this.shared = shared;
        this.mostCopiedBytes = mostCopiedBytes;
        this.stores = stores;
        this.forPython = forPython;
    }

    /**
     * @param written see {@link TableCache#completeButForMisfits}
     * @param isBusy otherwise an object store is asked as little as may be, since its requests are all that the table costs
     * @throws NotExportableException if no Iceberg snapshot can show the table's rows correctly
     * @throws StoreException if a store cannot be read or written
     */
    synchronized SnapshotContents find(Table table, List<Cover.Piece> written, boolean isBusy) {
        long began = System.nanoTime();
        Source home = homeOf(table);
        IcebergStore store = open(stores, table, home);
        boolean isFrugal = !isBusy && !new Location(home.location()).isLocal();
        Projection columns = Projection.all(table, home);
        Schema schema = schemaOf(columns);

        List<ExportedManifest> manifests = new ArrayList<>();
        List<ServedManifest> served = new ArrayList<>();
        List<Misread> misread = new ArrayList<>();
        boolean listsOldFiles = false;
        for (ExportedSource.Export stored : exportFileStores(table, FileField.of(columns), isFrugal)) {
            manifests.addAll(stored.manifests());
            served.addAll(stored.served());
            misread.addAll(stored.misread());
            listsOldFiles |= stored.listsOldFiles();
        }
        Map<String, String> copies = new HashMap<>();
        Map<String, Long> copiedBytes = new HashMap<>();
        manifests.addAll(copiesOf(served, store, table.schema().id(), copies, copiedBytes));
        Duration forFileStores = Duration.ofNanos(System.nanoTime() - began);
        QuietTail.Written tail = isFrugal ? quietTail.of(stores, table, store).orElse(null) : null;
        Cover cover = tail == null ? stores.cache(table).completeButForMisfits(table, written) : tail.cover();
        Cover fitting = new Cover(cover.pieces(), List.of());
        List<MisfitFile> misfits = writeMisfits(table, cover, home);
        List<CachedFile> cached = Stream.concat(
                        fitting.files().stream(), misfits.stream().map(MisfitFile::file))
                .toList();
        misread.addAll(cachedValues.inEach(tail == null ? store.io() : tail.files(), cached, FileField.of(columns)));
        List<FileField> fields = FileField.of(columns).subList(0, columns.size());
        OutdatedCache.Served old = forPython
                ? outdated.serve(fitting.files(), table.schema().id(), store, fields, mostCopiedBytesOf(table))
                : OutdatedCache.Served.AS_IT_IS;
        Map<String, CachedFile> present = old.copies();
        misread.addAll(convertedValues.in(store.io(), convertedAmong(served, copies, present.values()), fields));
        SnapshotContents.Base base = new SnapshotContents.Base(
                table,
                table,
                began,
                store,
                columns,
                schema,
                manifests,
                copies,
                copiedBytes,
                present,
                misfits,
                listsOldFiles || old.listsOldFiles(),
                tail);
        if (base.age().compareTo(SLOW) > 0) {
            LOG.log(
                    System.Logger.Level.INFO,
                    "Finding the files of %s at version %s took %s ms, of which %s for its file stores. It has %s cached files"
                            .formatted(
                                    table.name(),
                                    table.changedAt(),
                                    base.age().toMillis(),
                                    forFileStores.toMillis(),
                                    cached.size()));
        }
        Masks masks = Masks.of(stores, table, base, tail == null ? fitting : new Cover(List.of(), List.of()));
        Map<String, RoaringBitmap> dead = masks.all();
        present.forEach(
                (path, copy) -> Optional.ofNullable(dead.get(path)).ifPresent(mask -> dead.put(copy.path(), mask)));
        List<Misread> shown = live.among(
                misread, path -> Optional.ofNullable(dead.get(copies.getOrDefault(path, path))), mostCopiedBytes);
        return new SnapshotContents(table, base, fitting, List.of(), masks, shown);
    }

    /** It rises while a long search makes progress. Any thread may ask. */
    long steps() {
        return steps.get();
    }

    /** Only its copy has an attached file's inner fields under the table's ids, and a null for a field that the original lacks. */
    private static Map<String, Supplier<List<String>>> convertedAmong(
            List<ServedManifest> served, Map<String, String> paths, Collection<CachedFile> ofCached) {
        Stream<String> ofStored = served.stream()
                .flatMap(manifest -> manifest.copies().entrySet().stream())
                .filter(copy -> copy.getValue() instanceof ConvertedCopy)
                .map(copy -> Objects.requireNonNull(paths.get(copy.getKey())));
        return Stream.concat(ofStored, ofCached.stream().map(CachedFile::path))
                .distinct()
                .collect(Collectors.toMap(path -> path, path -> () -> List.of(path)));
    }

    private long mostCopiedBytesOf(Table table) {
        boolean isFollowed = table.sources().stream()
                .filter(Source::showsAttachedTable)
                .anyMatch(source -> !Snapshot.followedIn(
                                Objects.requireNonNull(source.files().snapshot())
                                        .metadata())
                        .isEmpty());
        return mostCopiedBytes / (isFollowed ? LESS_IF_FOLLOWED : 1);
    }

    /**
     * @param paths is given the path of each data file's copy
     * @param lengths is given the length of each of those
     */
    private List<ExportedManifest> copiesOf(
            List<ServedManifest> served,
            IcebergStore store,
            long schemaId,
            Map<String, String> paths,
            Map<String, Long> lengths) {
        if (served.isEmpty()) {
            return List.of();
        }
        Map<String, Long> present = store.icebergCache().listRenumbered(schemaId);
        List<Copy> wanted = served.stream()
                .flatMap(manifest -> manifest.copies().values().stream())
                .toList();
        Set<String> attached = served.stream()
                .filter(ServedManifest::isAttached)
                .flatMap(ServedManifest::originals)
                .collect(Collectors.toSet());
        Map<UUID, Stored> files = fileCopies.of(wanted, present, attached, store, schemaId);
        files.values().forEach(copy -> lengths.put(copy.path(), copy.bytes()));
        served.forEach(manifest -> manifest.copies()
                .forEach((original, copy) -> paths.put(
                        original,
                        Objects.requireNonNull(files.get(copy.digest())).path())));
        served.forEach(manifest ->
                manifest.spellings().forEach((path, listed) -> paths.put(path, paths.getOrDefault(listed, listed))));
        List<ManifestCopy> manifests =
                served.stream().map(manifest -> manifest.listing(files)).toList();
        Map<UUID, Stored> stored = manifestCopies.of(manifests, present, attached, store, schemaId);
        return IntStream.range(0, served.size())
                .mapToObj(i -> served.get(i)
                        .at(Objects.requireNonNull(stored.get(manifests.get(i).digest()))))
                .toList();
    }

    private List<MisfitFile> writeMisfits(Table table, Cover cover, Source home) {
        DeadSet dead = stores.deadRows().of(table);
        return cover.gaps().stream()
                .filter(gap -> table.source(gap.source()).kind() != SourceKind.LOG
                        || dead.countIn(gap.source(), gap.range()) < gap.range().length())
                .collect(groupingBy(Cover.Gap::source, mapping(Cover.Gap::range, toList())))
                .entrySet()
                .stream()
                .map(gaps -> MisfitFile.write(
                        stores, table, table.source(gaps.getKey()), gaps.getValue(), home, open(stores, table, home)))
                .toList();
    }

    private List<ExportedSource.Export> exportFileStores(Table table, List<FileField> exported, boolean isFrugal) {
        List<Source> fileStores = table.sources().stream()
                .filter(source -> source.kind() == SourceKind.FILES)
                .toList();
        sources.keySet()
                .retainAll(fileStores.stream()
                        .map(source -> open(stores, table, source))
                        .toList());
        IcebergCache cache = open(stores, table, homeOf(table)).icebergCache();
        long schemaId = table.schema().id();
        List<ExportedSource.Export> exports = new ArrayList<>();
        for (Source source : fileStores) {
            ExportedSource files = sources.computeIfAbsent(
                    open(stores, table, source),
                    store -> new ExportedSource(store, store.io(), forPython, shared, steps));
            files.findCopiesBy(
                    () -> Copies.digestsIn(cache.listRenumbered(schemaId).keySet()));
            exports.add(files.export(
                    source.files(), Projection.all(table, source), exported, mostCopiedBytesOf(table), isFrugal));
        }
        return exports;
    }

    static Source homeOf(Table table) {
        return TableCache.homeOf(table)
                .orElseThrow(() -> new NotExportableException(
                        "expected %s to have a file store of its own, beside which to write its snapshots; found none. Attach a source of kind files"
                                .formatted(table.name())));
    }

    /** The fields that keep each row's origin follow the columns, and are no part of the table. */
    static Schema schemaOf(Projection columns) {
        return new Schema(Schemas.of(columns).columns().subList(0, columns.size()));
    }

    static IcebergStore open(Stores stores, Table table, Source source) {
        if (stores.files(table, source) instanceof IcebergStore store) {
            return store;
        }
        throw new NotExportableException(
                "expected '%s' to be an Iceberg store; found another kind".formatted(source.name()));
    }
}
