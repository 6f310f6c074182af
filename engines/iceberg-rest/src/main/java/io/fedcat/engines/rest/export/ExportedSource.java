package io.fedcat.engines.rest.export;

import io.fedcat.data.error.NotExportableException;
import io.fedcat.data.row.Projection;
import io.fedcat.data.util.Futures;
import io.fedcat.data.util.SharedThreads;
import io.fedcat.model.schema.ColumnType.Kind;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.stores.iceberg.IcebergStore;
import io.fedcat.stores.iceberg.MisreadFiles;
import io.fedcat.stores.iceberg.attached.AttachedFiles;
import io.fedcat.stores.iceberg.attached.AttachedSnapshot;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.iceberg.metadata.Ranges;
import io.fedcat.stores.iceberg.metadata.StoredSnapshot;
import io.fedcat.stores.parquet.AttachedFileIO;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.FooterCheck;
import io.fedcat.stores.parquet.MisfitFileException;
import io.fedcat.stores.parquet.MisreadRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * Supplies one file store's manifests to successive exported snapshots, which list nearly all of fedcat's own unchanged. Each manifest is read
 * once, to check it, and is remembered for as long as the source's bounds have it. One thread at a time may call it.
 */
final class ExportedSource {
    /**
     * @param manifests those that are listed as they are
     * @param served what is listed in place of the others
     * @param misread values of the files that only some engines get wrong
     * @param listsOldFiles see {@link SnapshotContents.Base#listsOldFiles}
     */
    record Export(
            List<ExportedManifest> manifests,
            List<ServedManifest> served,
            List<MisreadValueFinder.Misread> misread,
            boolean listsOldFiles) {}

    private static final Executor MANIFEST_READERS = new SharedThreads("manifest-reader", 16);

    /** For the bytes that may be copied, a smaller file counts as this large. */
    private static final long LEAST_FILE_BYTES = 128 << 10;

    private final IcebergStore store;
    private final FileIO io;
    private final Layout layout;
    private final KnownManifests shared;
    private final boolean forPython;
    private final Map<String, CheckedManifest> checked = new ConcurrentHashMap<>();
    private final Map<String, Set<Integer>> fieldsByManifest = new ConcurrentHashMap<>();
    private final FileJudge judge;
    private final AttachedFiles attachedFiles;
    private final FooterScrubber footers;
    private final MisreadFiles outdated;
    private Serving serving = Serving.NONE;
    private @Nullable Snapshot snapshot;
    private List<Listing> snapshotListings = List.of();
    private List<Schema> snapshotSchemas = List.of();

    /** @param forPython see {@link Dialect#isPython} */
    ExportedSource(IcebergStore store, boolean forPython) {
        this(store, store.io(), forPython, KnownManifests.NONE, new AtomicLong());
    }

    /** @param steps is raised whenever a part of a long export is done */
    ExportedSource(IcebergStore store, FileIO io, boolean forPython, KnownManifests shared, AtomicLong steps) {
        this.shared = shared;
        this.forPython = forPython;
        this.store = store;
        this.io = io;
        this.layout = store.layout();
        this.footers = new FooterScrubber(io, layout);
        this.outdated = new MisreadFiles(layout, FileField::filterableIn);
        this.judge = new FileJudge(io, layout, steps);
        this.attachedFiles = store.attachedFiles();
    }

    /** See {@link FileJudge#findCopiesBy}. */
    void findCopiesBy(Supplier<Set<UUID>> digests) {
        judge.findCopiesBy(digests);
    }

    /** As the other {@code export}, for a store that is too large to be copied. */
    Export export(FileBounds bounds, Projection columns, List<FileField> exported) {
        return export(bounds, columns, exported, 0, false);
    }

    /**
     * @param columns all of the table's columns, in this source
     * @param exported the fields that the exported schema has for those columns
     * @param mostCopiedBytes up to which the store {@linkplain Serving#isSmall is small}
     * @param isFrugal see {@link FooterScrubber#check}
     * @throws NotExportableException if a reader that goes by the exported schema would see other values than fedcat does
     */
    Export export(
            FileBounds bounds, Projection columns, List<FileField> exported, long mostCopiedBytes, boolean isFrugal) {
        loadSnapshot(bounds.snapshot());
        List<CheckedManifest> manifests = checkAll(bounds);
        Set<String> paths = manifests.stream().map(CheckedManifest::path).collect(Collectors.toSet());
        checked.keySet().retainAll(paths);
        fieldsByManifest.keySet().retainAll(paths);
        judge.keepOnly(paths);

        manifests.removeIf(manifest -> manifest.entry().files() == 0);
        List<Schema> written = Stream.concat(
                        snapshotSchemas.stream(), manifests.stream().map(CheckedManifest::written))
                .toList();
        List<FileField> own = FileField.of(columns);
        Map<Integer, Integer> newIds = new HashMap<>();
        Map<Integer, Integer> allIds = new HashMap<>();
        boolean isSmall = manifests.stream()
                        .mapToDouble(manifest -> Math.max(
                                (double) manifest.entry().bytes(),
                                (double) LEAST_FILE_BYTES * manifest.entry().files()))
                        .sum()
                < mostCopiedBytes;
        boolean hasMisleadingIds = false;
        for (int i = 0; i < columns.size(); i++) {
            requireSameType(columns.source(), own.get(i), written);
            if (own.get(i).id() == exported.get(i).id()) {
                continue;
            }
            allIds.put(own.get(i).id(), exported.get(i).id());
            if (wasAddedByBoth(own.get(i), exported.get(i), manifests)) {
                newIds.put(own.get(i).id(), exported.get(i).id());
            } else if (!isNullEitherWay(own.get(i), exported.get(i), manifests)) {
                if (!isSmall || !isAttached()) {
                    throw misleadingIds(columns.source(), own.get(i), exported.get(i));
                }
                hasMisleadingIds = true;
            }
        }
        List<FileField> all = own.subList(0, columns.size());
        // No attached file has a column that was added beside it, and so adding one has no footer read again.
        List<FileField> fields = all.stream()
                .filter(field -> isAttached()
                        ? field.id() <= Source.LAST_OWNER_FIELD
                                || (isSmall && forPython && !MisreadRows.isListOfStructs(field.type()))
                        : mayBeMisread(field, written))
                .toList();

        List<FileField> required = isSmall && forPython ? all : List.of();
        if (!hasMisleadingIds) {
            // Otherwise the owner's statistics must be hidden under the ids of absent columns too.
            allIds.keySet().retainAll(fields.stream().map(FileField::id).collect(Collectors.toSet()));
        }
        Serving wanted = new Serving(fields, newIds, allIds, hasMisleadingIds, isSmall, forPython);
        serving = wanted;
        judge.serve(wanted, required);
        try {
            return export(columns.source(), all, manifests, written, isFrugal);
        } catch (MisfitFileException e) {
            throw new NotExportableException(String.valueOf(e.getMessage()));
        }
    }

    private Export export(
            String source,
            List<FileField> columns,
            List<CheckedManifest> manifests,
            List<Schema> written,
            boolean isFrugal) {
        List<FileField> fields = serving.fields();
        AttachedFileIO attached = isAttached() ? attachedFiles.ioFor(Objects.requireNonNull(snapshot), fields) : null;
        footers.check(manifests.stream().map(CheckedManifest::listing).toList(), attached, serving.isSmall(), isFrugal);
        List<MisreadValueFinder.Misread> misreadValues = attached == null
                ? judge.judgeOwn(source, columns, manifests, written)
                : judge.judgeAttached(source, Objects.requireNonNull(snapshot), attached, columns, manifests, written);

        List<ExportedManifest> unchanged = new ArrayList<>();
        List<ServedManifest> replaced = new ArrayList<>();
        for (CheckedManifest manifest : manifests) {
            judge.inPlaceOf(manifest).ifPresentOrElse(replaced::add, () -> unchanged.add(manifest.entry()));
        }
        boolean listsOldFiles = forPython
                && !serving.isSmall()
                && !manifests.isEmpty()
                && hasOldFiles(columns, manifests, replaced, written);
        return new Export(unchanged, replaced, misreadValues, listsOldFiles);
    }

    private boolean hasOldFiles(
            List<FileField> columns,
            List<CheckedManifest> manifests,
            List<ServedManifest> replaced,
            List<Schema> written) {
        if (isAttached()) {
            List<FileField> absent = columns.stream()
                    .filter(column -> !serving.fields().contains(column))
                    .toList();
            return !FileField.filterableIn(absent).isEmpty()
                    || replaced.stream().anyMatch(ServedManifest::listsOldFiles);
        }
        return outdated.first(
                        io, manifests.stream().map(CheckedManifest::listing).toList(), columns, written, true)
                .isPresent();
    }

    /** Whether a manifest of fedcat's own may need a copy because of this field. */
    private boolean mayBeMisread(FileField field, List<Schema> written) {
        return (field.type().kind() == Kind.LONG && MisreadFiles.wasInt(field, written))
                || (forPython && field.isStoredUnderAnotherName());
    }

    /**
     * A column that was added beside attached history has an id that no owner uses, so nobody could have made the two agree. Other
     * columns' ids can be chosen when the table is created, which spares a copy of all the history.
     */
    private boolean wasAddedByBoth(FileField own, FileField exported, List<CheckedManifest> manifests) {
        return isAttached()
                && own.id() <= Source.LAST_OWNER_FIELD
                && exported.id() > Source.LAST_OWNER_FIELD
                && manifests.stream().noneMatch(manifest -> fieldsOf(manifest).contains(exported.id()));
    }

    private boolean isAttached() {
        return snapshot != null && snapshot.wasAttached();
    }

    private void loadSnapshot(@Nullable Snapshot wanted) {
        if (Objects.equals(wanted, snapshot)) {
            return;
        }
        if (wanted == null || wanted.wasAttached()) {
            snapshotListings =
                    wanted == null ? List.of() : AttachedSnapshot.listings(store.io(), layout.root(), wanted);
            snapshotSchemas = List.of();
        } else {
            StoredSnapshot stored = StoredSnapshot.load(io, layout.resolve(wanted.metadata()), wanted.id());
            snapshotListings = stored.listings();
            snapshotSchemas = stored.table().schemas();
        }
        if (wanted != null && wanted.wasAttached() && !idsIn(wanted).equals(idsIn(snapshot))) {
            // The same files now have other fields.
            fieldsByManifest.clear();
            judge.forgetAll();
        }
        snapshot = wanted;
    }

    private Map<String, Integer> idsIn(@Nullable Snapshot some) {
        return some == null ? Map.of() : attachedFiles.ioFor(some, List.of()).ids();
    }

    /** Those that are new are read side by side. */
    private List<CheckedManifest> checkAll(FileBounds bounds) {
        Map<String, Supplier<Listing>> all = new LinkedHashMap<>();
        snapshotListings.forEach(listing -> all.put(listing.manifest().path(), () -> listing));
        bounds.manifests().forEach(manifest -> {
            String path = layout.resolveManifest(manifest.path());
            all.put(path, () -> Listing.loose(io, path, manifest.rows()));
        });
        Futures.map(
                MANIFEST_READERS,
                all.keySet().stream().filter(path -> !checked.containsKey(path)).toList(),
                path -> checked.put(
                        path,
                        shared.get(
                                store,
                                path,
                                () -> CheckedManifest.read(
                                        io,
                                        Objects.requireNonNull(all.get(path)).get()))));
        return all.keySet().stream()
                .map(path -> Objects.requireNonNull(checked.get(path)))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** A remap can give a column a field of another type, whose bounds would make an engine skip the wrong files. */
    private static void requireSameType(String source, FileField field, List<Schema> written) {
        for (Schema schema : written) {
            if (!Ranges.agrees(schema, field)) {
                throw new NotExportableException(
                        "expected the field %s of '%s' to have the type of the column '%s', %s, or a narrower one; found %s"
                                .formatted(
                                        field.id(), source, field.name(), field.type(), schema.findType(field.id())));
            }
        }
    }

    /**
     * A snapshot has one field id for a column, whichever source a file is from. Another id is harmless only if no file has
     * either field, as when the column was added after a table was attached.
     */
    private boolean isNullEitherWay(FileField own, FileField exported, List<CheckedManifest> manifests) {
        // The header settles most refusals. It cannot clear a manifest, since files keep dropped fields.
        return manifests.stream()
                .noneMatch(manifest -> manifest.written().findField(own.id()) != null
                        || fieldsOf(manifest).contains(own.id())
                        || fieldsOf(manifest).contains(exported.id()));
    }

    private static NotExportableException misleadingIds(String source, FileField own, FileField exported) {
        return new NotExportableException(
                ("expected the column '%s' to have one field id in all file stores, as an Iceberg snapshot needs; found %s in"
                                + " '%s', and %s in the table's own file store. The front copies attached files for that only up to"
                                + " -Dfedcat.front.copied-mib. Raise that, read this table with fedcat's plugins, or"
                                + " see \"Attached tables\" in docs/iceberg-rest.md")
                        .formatted(own.name(), own.id(), source, exported.id()));
    }

    /** The ids of the fields that any of the manifest's files has, from their footers. */
    private Set<Integer> fieldsOf(CheckedManifest manifest) {
        return fieldsByManifest.computeIfAbsent(manifest.path(), path -> {
            AttachedFileIO opener = new AttachedFileIO(io, idsIn(snapshot), List.of());
            return Futures.map(
                            FooterCheck.READERS,
                            manifest.listing().bareFiles(file -> layout.resolve(file.location())),
                            file -> opener.newInputFile(file).footer().fieldIds())
                    .stream()
                    .flatMap(Set::stream)
                    .collect(Collectors.toSet());
        });
    }
}
