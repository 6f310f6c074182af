package io.fedcat.engines.rest.export;

import io.fedcat.data.error.NotExportableException;
import io.fedcat.model.table.Snapshot;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.attach.OrdinaryFields;
import io.fedcat.stores.iceberg.MisreadFiles;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.parquet.AttachedFileIO;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.FootersOnce;
import io.fedcat.stores.parquet.MisreadValues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the files of one store what is listed for each of its manifests, and refuses those that stock engines would filter wrongly.
 * It judges a manifest once for as long as that is listed. One thread at a time may call it.
 */
final class FileJudge {
    private final FileIO io;
    private final Layout layout;
    private final AtomicLong steps;
    private final Map<String, Optional<ServedManifest>> served = new HashMap<>();
    private MisreadFiles misread;
    private MisreadValueFinder values = new MisreadValueFinder();
    private Serving serving = Serving.NONE;
    private List<FileField> present = List.of();
    private Supplier<Set<UUID>> copiedManifests = Set::of;

    /** @param steps is raised whenever a manifest's files have been read */
    FileJudge(FileIO io, Layout layout, AtomicLong steps) {
        this.io = io;
        this.layout = layout;
        this.steps = steps;
        this.misread = new MisreadFiles(layout);
    }

    /** @param digests gives those of the copies that any front has written under the table's present schema */
    void findCopiesBy(Supplier<Set<UUID>> digests) {
        copiedManifests = digests;
    }

    /** @param required the fields that each listed file must have, in their very types */
    void serve(Serving wanted, List<FileField> required) {
        if (!serving.equals(wanted) || !present.equals(required)) {
            serving = wanted;
            present = required;
            served.clear();
        }
    }

    void keepOnly(Set<String> manifestPaths) {
        served.keySet().retainAll(manifestPaths);
    }

    /** For when the same files have other fields. */
    void forgetAll() {
        served.clear();
        misread = new MisreadFiles(layout);
        values = new MisreadValueFinder();
    }

    /** Of one that has been judged. It is empty if that may be listed as it is. */
    Optional<ServedManifest> inPlaceOf(CheckedManifest manifest) {
        return Objects.requireNonNull(served.get(manifest.path()));
    }

    /** Returns the misread values. */
    List<MisreadValueFinder.Misread> judgeOwn(
            String source, List<FileField> columns, List<CheckedManifest> manifests, List<Schema> written) {
        return judge(source, io, null, columns, manifests, written);
    }

    /** Settles what is listed for each manifest, and returns the misread values. */
    private List<MisreadValueFinder.Misread> judge(
            String source,
            FileIO files,
            @Nullable AttachedFileIO attached,
            List<FileField> columns,
            List<CheckedManifest> manifests,
            List<Schema> written) {
        if (attached == null || !serving.isSmall()) {
            requireNoneMisread(source, files, attached != null, columns, manifests, written);
        }
        List<MisreadValueFinder.Misread> misreadValues =
                requireNoneHidden(source, files, attached != null, columns, manifests);
        manifests.forEach(manifest -> served.computeIfAbsent(manifest.path(), unknown -> standIn(manifest, attached)));
        return misreadValues;
    }

    /** Unless the attachment or another front has settled it, new manifests are judged one by one, so that all checks share one reading of each footer. */
    List<MisreadValueFinder.Misread> judgeAttached(
            String source,
            Snapshot snapshot,
            AttachedFileIO attached,
            List<FileField> columns,
            List<CheckedManifest> manifests,
            List<Schema> written) {
        if (serving.isSmall()) {
            return judge(source, attached, attached, columns, manifests, written);
        }
        Optional<ManifestListPointer> pointer = ManifestListPointer.parse(snapshot.metadata());
        // Files that have sums are compared with them as they are opened, and so each is opened.
        boolean hasSums = pointer.map(ManifestListPointer::sums)
                .filter(sums -> !sums.isEmpty())
                .isPresent();
        Optional<OrdinaryFields> ordinary =
                pointer.flatMap(OrdinaryFields::in).filter(fields -> !hasSums && serving.isSettledBy(fields, written));
        boolean hasDeletes = pointer.filter(ManifestListPointer::hasDeletes).isPresent();
        List<CheckedManifest> doubtful = new ArrayList<>();
        List<CheckedManifest> unknown = new ArrayList<>();
        for (CheckedManifest manifest : manifests) {
            Optional<ServedManifest> known = served.get(manifest.path());
            if (known == null) {
                unknown.add(manifest);
            } else if (known.orElseThrow().verdict().isEmpty()) {
                doubtful.add(manifest);
            }
        }
        Set<UUID> copied = unknown.isEmpty() || ordinary.isPresent() || hasSums ? Set.of() : copiedManifests.get();
        List<MisreadValueFinder.Misread> found = judge(source, attached, attached, columns, doubtful, written);
        for (CheckedManifest manifest : unknown) {
            Function<Boolean, ServedManifest> asItIs =
                    listsOldFiles -> ServedManifest.ofOrdinary(manifest, layout, serving, listsOldFiles, hasDeletes);
            Optional<ServedManifest> settled = ordinary.map(fields -> asItIs.apply(serving.lacksAny(fields)))
                    .or(() -> Stream.of(false, true)
                            .filter(any -> !copied.isEmpty())
                            .map(asItIs)
                            .filter(each ->
                                    copied.contains(each.listing(Map.of()).digest()))
                            .findFirst());
            if (settled.isEmpty()) {
                doubtful.add(manifest);
                int valuesBefore = found.size();
                try (FootersOnce once = new FootersOnce(attached.io())) {
                    AttachedFileIO files = new AttachedFileIO(once, attached.ids(), attached.fields());
                    found = judge(source, files, files, columns, doubtful, written);
                }
                steps.incrementAndGet();
                ServedManifest judged =
                        Objects.requireNonNull(served.get(manifest.path())).orElseThrow();
                if (!judged.needsNothing() || found.size() > valuesBefore) {
                    continue;
                }
                doubtful.remove(doubtful.size() - 1);
                settled = Optional.of(asItIs.apply(judged.listsOldFiles()));
            }
            served.put(manifest.path(), settled);
        }
        return judge(source, attached, attached, columns, doubtful, written);
    }

    /** Empty for a manifest that may be listed as it is. */
    private Optional<ServedManifest> standIn(CheckedManifest manifest, @Nullable AttachedFileIO attached) {
        Listing listing = manifest.listing();
        ExportedManifest entry = manifest.entry();
        return attached == null
                ? ServedManifest.ofOwn(
                        entry, listing, layout, new AttachedFileIO(io, Map.of(), serving.fields()), present)
                : Optional.of(ServedManifest.ofAttached(entry, listing, layout, attached, serving));
    }

    /** Returns the values that hide no rows. Those that could in one of fedcat's own files have been refused by their footer. */
    private List<MisreadValueFinder.Misread> requireNoneHidden(
            String source, FileIO opener, boolean attached, List<FileField> fields, List<CheckedManifest> manifests) {
        Map<String, Supplier<List<String>>> files = new HashMap<>();
        List<FileField> suspects = MisreadValues.suspectsAmong(fields);
        manifests.stream()
                .filter(manifest -> !manifest.names().rulesOut(suspects))
                .forEach(manifest -> files.put(
                        manifest.path(), () -> manifest.listing().bareFiles(file -> layout.resolve(file.location()))));
        List<MisreadValueFinder.Misread> found = values.in(opener, files, fields);
        for (MisreadValueFinder.Misread each : found) {
            if (each.found().hidesRows() && attached && !serving.isSmall()) {
                throw new NotExportableException(
                        "expected files in '%s' that stock engines filter rightly; found %s, in which %s. Read this table with fedcat's plugins"
                                .formatted(source, each.found().file(), each.describe()));
            }
        }
        return found;
    }

    private void requireNoneMisread(
            String source,
            FileIO opener,
            boolean attached,
            List<FileField> fields,
            List<CheckedManifest> manifests,
            List<Schema> written) {
        List<Listing> doubtful = manifests.stream()
                .filter(manifest -> attached || manifest.names() == MisreadValues.Plainness.NONE)
                .map(CheckedManifest::listing)
                .toList();
        misread.first(opener, doubtful, fields, written, !attached).ifPresent(found -> {
            throw new NotExportableException(
                    "expected files in '%s' that stock engines filter rightly; found %s, in which %s. %s"
                            .formatted(
                                    source,
                                    found.file().location(),
                                    found.reason(),
                                    attached
                                            ? "Read this table with fedcat's plugins"
                                            : "An earlier release wrote it. Run 'fedcat folder TABLE --rewrite --once'"));
        });
    }
}
