package io.fedcat.engines.rest.export;

import io.fedcat.data.error.NotExportableException;
import io.fedcat.data.util.Futures;
import io.fedcat.model.schema.ColumnType.Kind;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.iceberg.metadata.LooseManifest;
import io.fedcat.stores.parquet.AttachedFile;
import io.fedcat.stores.parquet.AttachedFileIO;
import io.fedcat.stores.parquet.Copy;
import io.fedcat.stores.parquet.Copy.Stored;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.FooterCheck;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/**
 * What a snapshot lists in place of a manifest that it cannot list as it is. That is every attached one: PyIceberg remembers a manifest
 * list's entries by their paths, and would write ours, which have no partitions, into the owner's next snapshot.
 *
 * @param copies of those of its files that stock engines would misread, by their locations in the manifest
 * @param unbounded by the same, the fields for which it has bounds or counts that could hide rows
 * @param spellings the locations in the manifest that differ from the paths by which fedcat knows their files, by those paths
 * @param listsOldFiles whether an attached file that lacks a field, or has it in a narrower type, is not converted
 * @param verdict is empty unless all its files are known to need nothing. It goes into the name of its copy, which so tells other fronts.
 */
record ServedManifest(
        Listing listing,
        ExportedManifest entry,
        List<FileField> fields,
        SortedMap<String, Copy> copies,
        SortedMap<String, Set<Integer>> unbounded,
        Map<String, String> spellings,
        boolean listsOldFiles,
        boolean isAttached,
        String verdict) {

    /**
     * Empty if one of fedcat's own may be listed as it is.
     *
     * @param io for the fields that may be misread
     * @param present those that each listed file must have, in their very types
     */
    static Optional<ServedManifest> ofOwn(
            ExportedManifest entry, Listing listing, Layout layout, AttachedFileIO io, List<FileField> present) {
        List<FileField> fields = io.fields();
        Map<String, Copy> copies = new ConcurrentHashMap<>();
        if (!present.isEmpty()) {
            listing.bareFiles(DataFile::copyWithoutStats).parallelStream()
                    .forEach(file -> ConvertedCopy.ifOutdated(
                                    io.io(),
                                    new io.fedcat.data.file.DataFile(
                                            layout.resolve(file.location()),
                                            file.recordCount(),
                                            file.fileSizeInBytes(),
                                            Map.of()),
                                    present)
                            .ifPresent(copy -> copies.put(file.location(), copy)));
        }
        if (fields.stream().anyMatch(FileField::isStoredUnderAnotherName)) {
            listing.bareFiles(DataFile::location).parallelStream().forEach(location -> {
                AttachedFile file = io.newInputFile(layout.resolve(location));
                if (file.footer().hasTimeUnderItsName()) {
                    copies.putIfAbsent(location, FooterCopy.of(io, file, Map.of()));
                }
            });
        }
        return copies.isEmpty() && (fields.isEmpty() || !hasMisreadBounds(listing, fields))
                ? Optional.empty()
                : Optional.of(new ServedManifest(
                        listing,
                        entry,
                        fields,
                        new TreeMap<>(copies),
                        new TreeMap<>(),
                        copies.keySet().stream().collect(Collectors.toMap(layout::resolve, listed -> listed)),
                        false,
                        false,
                        ""));
    }

    /**
     * Reads the footer of each file.
     *
     * @throws NotExportableException if a file's own footer hides a NaN
     */
    static ServedManifest ofAttached(
            ExportedManifest entry, Listing listing, Layout layout, AttachedFileIO io, Serving serving) {
        Map<Integer, Integer> ids = serving.newIds();
        Map<String, Copy> copies = new ConcurrentHashMap<>();
        Map<String, Set<Integer>> unbounded = new ConcurrentHashMap<>();
        Map<String, String> spellings = new ConcurrentHashMap<>();
        AtomicBoolean listsOldFiles = new AtomicBoolean();
        Futures.map(FooterCheck.READERS, listing.wholeFiles(), listed -> {
            if (!layout.resolve(listed.location()).equals(listed.location())) {
                spellings.put(layout.resolve(listed.location()), listed.location());
            }
            AttachedFile file = io.newInputFile(layout.resolve(listed.location()));
            FooterCheck.compare(file, listed, io.fields());
            Map<FileField, NaNs> floats = io.fields().stream()
                    .filter(field ->
                            field.type().kind() == Kind.FLOAT || field.type().kind() == Kind.DOUBLE)
                    .collect(Collectors.toMap(field -> field, field -> NaNs.in(io, file, listed, field)));
            boolean converts =
                    serving.converts(file) || (serving.isSmall() && floats.containsValue(NaNs.HIDDEN_BY_FOOTER));
            if (!converts && file.footer().isOutdated()) {
                listsOldFiles.set(true);
            }
            if (converts) {
                copies.put(listed.location(), ConvertedCopy.of(io, file, serving.allIds()));
            } else if (file.footer().differs()
                    || (serving.forPython() && file.footer().hasTimeUnderItsName())
                    || file.footer().fieldIds().stream().anyMatch(ids::containsKey)) {
                copies.put(listed.location(), FooterCopy.of(io, file, ids));
            }
            Set<Integer> fields = new HashSet<>(file.footer().unboundedIn(listed));
            floats.forEach((field, found) -> {
                if (converts || hidesNaN(listed, field, found)) {
                    fields.add(field.id());
                }
            });
            if (serving.hasMisleadingIds()) {
                fields.addAll(serving.allIds().values());
            }
            if (!fields.isEmpty()) {
                unbounded.put(listed.location(), Set.copyOf(fields));
            }
            return listed;
        });
        return new ServedManifest(
                listing,
                entry,
                io.fields(),
                new TreeMap<>(copies),
                new TreeMap<>(unbounded),
                spellings,
                listsOldFiles.get(),
                true,
                "");
    }

    /**
     * For an attached manifest whose files are known to need nothing.
     *
     * @param hasDeletes only then do the {@link #spellings} matter
     */
    static ServedManifest ofOrdinary(
            CheckedManifest manifest, Layout layout, Serving serving, boolean listsOldFiles, boolean hasDeletes) {
        Map<String, String> spellings = new HashMap<>();
        if (hasDeletes) {
            manifest.listing().bareFiles(DataFile::location).stream()
                    .filter(location -> !layout.resolve(location).equals(location))
                    .forEach(location -> spellings.put(layout.resolve(location), location));
        }
        return new ServedManifest(
                manifest.listing(),
                manifest.entry(),
                serving.fields(),
                new TreeMap<>(),
                new TreeMap<>(),
                spellings,
                listsOldFiles,
                true,
                "ordinary %s %s".formatted(serving, listsOldFiles));
    }

    boolean needsNothing() {
        return copies.isEmpty() && unbounded.isEmpty();
    }

    private static boolean hasMisreadBounds(Listing listing, List<FileField> fields) {
        return listing.files(file -> !ListedBounds.of(file.lowerBounds(), file.upperBounds(), fields)
                        .equals(ListedBounds.of(file.lowerBounds(), file.upperBounds(), List.of())))
                .contains(true);
    }

    /** @param stored where its {@link #copies} are, by their digests */
    ManifestCopy listing(Map<UUID, Stored> stored) {
        StringBuilder content =
                new StringBuilder(listing.manifest().path()).append(fields).append(verdict);
        copies.values().forEach(copy -> content.append(stored.get(copy.digest())));
        unbounded.values().forEach(ids -> content.append(new TreeSet<>(ids)));
        return new ManifestCopy(
                listing.manifest().path(),
                Copy.digestOf(content.toString()),
                listing::schema,
                () -> listing.wholeFiles().stream()
                        .map(file -> served(file, stored))
                        .toList());
    }

    /** The locations of the manifest, and of its files that are copied. */
    Stream<String> originals() {
        return Stream.concat(
                Stream.of(listing.manifest().path()), copies.values().stream().map(Copy::location));
    }

    ExportedManifest at(Stored stored) {
        return new ExportedManifest(
                new LooseManifest(stored.path(), stored.bytes(), entry.rows()),
                entry.files(),
                entry.rows(),
                entry.bytes());
    }

    /** Spark would skip such a row under {@code d > 1e9}. */
    private static boolean hidesNaN(DataFile listed, FileField field, NaNs found) {
        if (found == NaNs.HIDDEN_BY_FOOTER) {
            throw new NotExportableException(
                    ("expected attached files that stock engines filter rightly; found %s, in which '%s' has a NaN that the"
                                    + " footer's bounds leave out. Read this table with fedcat's plugins")
                            .formatted(listed.location(), field.name()));
        }
        return found != NaNs.HARMLESS;
    }

    /** It says nothing about the fields that have new ids, so no engine skips a file by them. */
    private DataFile served(DataFile file, Map<UUID, Stored> stored) {
        ListedBounds bounds = ListedBounds.of(file.lowerBounds(), file.upperBounds(), fields);
        Set<Integer> hiding = unbounded.getOrDefault(file.location(), Set.of());
        bounds.lower().keySet().removeAll(hiding);
        bounds.upper().keySet().removeAll(hiding);
        Copy copy = copies.get(file.location());
        Stored at = copy == null
                ? new Stored(file.location(), file.fileSizeInBytes())
                : Objects.requireNonNull(stored.get(copy.digest()));
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(at.path())
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(at.bytes())
                .withSplitOffsets(copy instanceof ConvertedCopy ? null : file.splitOffsets())
                .withMetrics(new Metrics(
                        file.recordCount(),
                        file.columnSizes(),
                        without(hiding, file.valueCounts()),
                        // Polars fails on a file that has no map at all.
                        without(hiding, file.nullValueCounts()),
                        null,
                        bounds.lower(),
                        bounds.upper()))
                .build();
    }

    private static Map<Integer, Long> without(Set<Integer> fields, @Nullable Map<Integer, Long> counts) {
        Map<Integer, Long> kept = new HashMap<>(Objects.requireNonNullElse(counts, Map.of()));
        kept.keySet().removeAll(fields);
        return kept;
    }
}
