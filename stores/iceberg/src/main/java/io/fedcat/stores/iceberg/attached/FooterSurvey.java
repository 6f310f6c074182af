package io.fedcat.stores.iceberg.attached;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.util.Futures;
import io.fedcat.stores.attach.FieldNotes;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.attach.OrdinaryFields;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.iceberg.metadata.Ranges;
import io.fedcat.stores.parquet.AttachedFile;
import io.fedcat.stores.parquet.CheckedFile;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.FooterCheck;
import io.fedcat.stores.parquet.FootersOnce;
import io.fedcat.stores.parquet.IcebergTypes;
import io.fedcat.stores.parquet.MendedFooter;
import io.fedcat.stores.parquet.MisreadValues;
import io.fedcat.stores.parquet.Misreadings;
import io.fedcat.stores.parquet.ParquetFooter;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Reads the footer of each file of a table that is to be attached, and gathers what the catalog must remember of them. */
final class FooterSurvey {
    private final FileIO io;
    private final List<NestedField> columns;
    private final List<FileField> fields;
    private final boolean hasMapping;
    private final Map<String, Integer> mapping = new HashMap<>();

    private final Set<Integer> inEveryFile = ConcurrentHashMap.newKeySet();
    private final Map<String, Integer> ids = new ConcurrentHashMap<>();
    private final Set<Integer> unbounded = ConcurrentHashMap.newKeySet();
    private final Set<Integer> ordinary = ConcurrentHashMap.newKeySet();
    private final Set<Integer> lacking = ConcurrentHashMap.newKeySet();
    private final Map<Integer, String> misfits = new ConcurrentHashMap<>();

    private final NameMapping names;

    /** With these, a footer is judged under the owner's present schema. */
    private final Map<String, Integer> asOwned = new HashMap<>();

    /** By the id of each top-level field: it and all that lie inside it. */
    private final Map<Integer, Collection<NestedField>> families = new HashMap<>();

    /** The manifests of an earlier snapshot, whose files have been checked. */
    private List<Listing> earlier = List.of();

    private Optional<OrdinaryFields> earlierFields = Optional.empty();
    private boolean isLarge;

    FooterSurvey(FileIO io, TableMetadata table) {
        this.io = io;
        this.columns = table.schema().columns();
        this.fields = columns.stream()
                .flatMap(column -> IcebergTypes.toColumnType(column.type()).stream()
                        .map(type -> new FileField(column.fieldId(), column.name(), type)))
                .toList();
        columns.forEach(column -> inEveryFile.add(column.fieldId()));
        fields.forEach(field -> ordinary.add(field.id()));
        String json = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
        this.hasMapping = json != null;
        try {
            this.names = json == null ? NameMapping.of(List.of()) : NameMappingParser.fromJson(json);
            names.asMappedFields().fields().stream()
                    .filter(field -> field.id() != null)
                    .forEach(field -> field.names().forEach(name -> mapping.put(name, field.id())));
        } catch (RuntimeException e) {
            throw new StoreException("could not read the property " + TableProperties.DEFAULT_NAME_MAPPING, e);
        }
        asOwned.putAll(mapping);
        noteMapped(names.asMappedFields(), List.of());
        for (NestedField column : columns) {
            families.put(
                    column.fieldId(),
                    TypeUtil.indexById(Types.StructType.of(column)).values());
        }
        for (FileField field : fields) {
            field.type()
                    .descendants()
                    .forEach(inner -> asOwned.put(FieldNotes.keyOfName(inner.id(), inner.name()), field.id()));
        }
    }

    private void noteMapped(MappedFields mapped, List<String> parent) {
        for (MappedField field : mapped.fields()) {
            for (String name : field.names()) {
                List<String> path =
                        Stream.concat(parent.stream(), Stream.of(name)).toList();
                if (field.id() != null) {
                    asOwned.put(FieldNotes.keyOfStored(path), field.id());
                }
                if (field.nestedMapping() != null) {
                    noteMapped(field.nestedMapping(), path);
                }
            }
        }
    }

    /** Spares the files of an earlier snapshot under the same schema, unless the name mapping now says something else of them. */
    void takeOver(ManifestListPointer found, List<Listing> listings) {
        Map<String, Integer> ofFiles = new HashMap<>(found.ids());
        ofFiles.keySet().removeIf(key -> !FieldNotes.isOfFiles(key));
        Optional<OrdinaryFields> surveyed = OrdinaryFields.in(found);
        boolean lacksInnerIds =
                ofFiles.size() == found.ids().size() - surveyed.stream().count()
                        && hasMapping
                        && columns.stream().anyMatch(column -> column.type().isNestedType())
                        && ofFiles.keySet().stream()
                                .flatMap(key -> FieldNotes.mappedPath(key).stream())
                                .allMatch(path -> path.size() == 1);
        if (!lacksInnerIds
                && ofFiles.entrySet().stream()
                        .allMatch(id -> FieldNotes.mappedPath(id.getKey()).stream()
                                .allMatch(path -> id.getValue() == mappedId(path)))) {
            ids.putAll(ofFiles);
            unbounded.addAll(found.unbounded());
            earlier = listings;
            earlierFields = surveyed;
        }
    }

    /** Compares the footer of each file with what its manifest says, and returns their rows. */
    long check(List<Listing> listings) {
        isLarge = isLarge(listings);
        if (isLarge && !isLarge(earlier)) {
            // Nothing was noted of so few.
            earlier = List.of();
        }
        if (!earlier.isEmpty()) {
            ordinary.retainAll(earlierFields.map(OrdinaryFields::ids).orElse(Set.of()));
            earlierFields.ifPresent(found -> lacking.addAll(found.lacking()));
        }
        Set<String> before =
                earlier.stream().map(listing -> listing.manifest().path()).collect(Collectors.toSet());
        Set<String> now =
                listings.stream().map(listing -> listing.manifest().path()).collect(Collectors.toSet());
        Set<String> relisted = earlier.stream()
                .filter(listing -> !now.contains(listing.manifest().path()))
                .flatMap(listing -> listing.bareFiles(DataFile::location).stream())
                .collect(Collectors.toSet());
        return listings.stream()
                .mapToLong(listing ->
                        before.contains(listing.manifest().path()) ? listing.countRows() : check(listing, relisted))
                .sum();
    }

    private long check(Listing listing, Set<String> spared) {
        Set<Integer> partitioning = requireNonNull(
                        listing.specs().get(listing.manifest().partitionSpecId()))
                .identitySourceIds();
        List<DataFile> files = listing.wholeFiles();
        Futures.map(
                FooterCheck.READERS,
                files.stream().filter(file -> !spared.contains(file.location())).toList(),
                file -> check(file, partitioning));
        return files.stream().mapToLong(DataFile::recordCount).sum();
    }

    /** See {@link ManifestListPointer#ids}. */
    Map<String, Integer> ids() {
        return isLarge && !ordinary.isEmpty() ? new OrdinaryFields(ordinary, lacking).addedTo(ids) : ids;
    }

    /** See {@link ManifestListPointer#unbounded}. */
    Set<Integer> unbounded() {
        return fields.stream()
                .filter(field -> unbounded.contains(field.id()) && Ranges.areUsedIfAttached(field.type()))
                .map(FileField::id)
                .collect(Collectors.toSet());
    }

    boolean isInEveryFile(int field) {
        return inEveryFile.contains(field);
    }

    /** Why no column can read this field, if that is so. */
    @Nullable
    String misfitOf(int field) {
        return misfits.get(field);
    }

    private static boolean isLarge(List<Listing> listings) {
        return listings.stream()
                        .map(Listing::manifest)
                        .flatMap(manifest -> Stream.of(manifest.addedFilesCount(), manifest.existingFilesCount()))
                        .mapToLong(count -> requireNonNullElse(count, OrdinaryFields.FROM_FILES))
                        .sum()
                >= OrdinaryFields.FROM_FILES;
    }

    private DataFile check(DataFile listed, Set<Integer> partitioning) {
        InputFile input = new FootersOnce(io).newInputFile(listed.location());
        AttachedFile file = new AttachedFile(input, asOwned, fields);
        MendedFooter footer = file.footer();
        expect(listed, "bytes", listed.fileSizeInBytes(), input.getLength());
        expect(listed, "rows", listed.recordCount(), footer.rows());
        Set<Integer> present = footer.fieldIds();
        if (!footer.namesWithoutId().isEmpty()) {
            requireOneReading(listed, footer, present);
            footer.namesWithoutId()
                    .forEach(name -> ids.put(name, mapping.getOrDefault(name, ManifestListPointer.NO_FIELD)));
        }
        // Iceberg's readers would take such a field's values from the manifest. Ours would read null.
        if (!present.containsAll(partitioning)) {
            throw new StoreException(
                    "expected %s to have the columns that it is partitioned by. Rewrite the table's data files first."
                            .formatted(listed.location()));
        }
        inEveryFile.retainAll(present);
        fields.forEach(field -> noteFamily(listed, field.id(), present, footer.innerIdsOf(field.id())));
        unbounded.addAll(footer.unboundedIn(listed));
        // A name that the mapping lacks is no field's, which the footer alone could not know.
        fields.stream()
                .map(FileField::id)
                .filter(id -> present.contains(id) && footer.misfits().containsKey(id))
                .forEach(id -> misfits.putIfAbsent(
                        id, listed.location() + " has " + footer.misfits().get(id)));
        if (isLarge && !ordinary.isEmpty()) {
            noteOrdinary(listed, file);
        }
        return listed;
    }

    /** It reads no more than the footer, which the file has in memory. */
    private void noteOrdinary(DataFile listed, AttachedFile file) {
        MendedFooter mended = file.footer();
        if (mended.differs() || mended.needsConversion() || !agrees(listed, file)) {
            ordinary.clear();
            return;
        }
        ordinary.removeAll(mended.misfits().keySet());
        ordinary.removeAll(mended.unboundedIn(listed));
        Set<Integer> present = mended.fieldIds();
        Map<Integer, Long> nans = requireNonNullElse(listed.nanValueCounts(), Map.of());
        try (CheckedFile opened = CheckedFile.open(file)) {
            ParquetFooter footer = opened.footer();
            for (FileField field : fields) {
                boolean isPresent = present.contains(field.id());
                if (!isPresent) {
                    lacking.add(field.id());
                }
                if (!Misreadings.areRuledOut(footer, field)
                        || mended.hasNarrower(field.type().kind())
                        || (isPresent && MisreadValues.isFloating(field) && nans.getOrDefault(field.id(), 1L) != 0)) {
                    ordinary.remove(field.id());
                }
            }
        }
    }

    private boolean agrees(DataFile listed, AttachedFile file) {
        try {
            FooterCheck.compare(file, listed, fields);
            return true;
        } catch (StoreException forAFrontToReport) {
            return false;
        }
    }

    private int mappedId(List<String> path) {
        return asOwned.getOrDefault(FieldNotes.keyOfStored(path), ManifestListPointer.NO_FIELD);
    }

    /** Notes what readers must know of a top-level field and those inside it. */
    private void noteFamily(DataFile listed, int top, Set<Integer> withIds, Map<List<String>, Integer> stored) {
        Collection<NestedField> family = requireNonNull(families.get(top));
        Set<Integer> mapped = new HashSet<>();
        Set<String> unknown = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        stored.forEach((path, own) -> {
            int id = own == ManifestListPointer.NO_FIELD ? mappedId(path) : own;
            String name = path.get(path.size() - 1);
            if (own == ManifestListPointer.NO_FIELD) {
                ids.put(FieldNotes.keyOfStored(path), id);
                mapped.add(id);
            }
            if (id == ManifestListPointer.NO_FIELD) {
                unknown.add(name);
            }
            if (!asOwned.containsKey(FieldNotes.keyOfName(id, name))) {
                ids.put(FieldNotes.keyOfMisleading(top, path), ManifestListPointer.NO_FIELD);
            }
        });
        for (NestedField field : family) {
            if (withIds.contains(field.fieldId()) || mapped.contains(field.fieldId())) {
                continue;
            }
            if (unknown.contains(field.name())) {
                misfits.putIfAbsent(
                        field.fieldId(),
                        "%s has a field '%s' with neither an id nor a name mapping"
                                .formatted(listed.location(), field.name()));
            } else if (field.initialDefaultLiteral() != null) {
                ids.put(FieldNotes.keyOfDefault(field.fieldId()), top);
                misfits.putIfAbsent(
                        field.fieldId(), listed.location() + " lacks it, and its initial default would read as null");
            }
        }
    }

    /** Refuses a file with fields that lack ids, unless all of Iceberg's readers take each field for the same column. */
    private void requireOneReading(DataFile listed, MendedFooter footer, Set<Integer> present) {
        for (String name : footer.namesWithoutId()) {
            boolean mayBeAbsentColumn = columns.stream()
                    .filter(column -> !present.contains(column.fieldId()))
                    .anyMatch(column -> !hasMapping || column.name().equalsIgnoreCase(name));
            if (!mapping.containsKey(name) && mayBeAbsentColumn) {
                throw new StoreException(
                        ("expected %s to have field ids, or its table a name mapping; found neither for '%s'. Add it to the"
                                        + " table's property %s, or rewrite its data files")
                                .formatted(listed.location(), name, TableProperties.DEFAULT_NAME_MAPPING));
            }
        }
        // In such a file PyIceberg goes by every name, and Iceberg's Java reader by every id.
        footer.ownIds().forEach((name, id) -> {
            if (!mapping.getOrDefault(name, id).equals(id)) {
                throw new StoreException(
                        ("expected the field ids that %s has for some of its columns to agree with the table's name mapping;"
                                        + " found %s and %s for '%s'. Rewrite the file")
                                .formatted(listed.location(), id, mapping.get(name), name));
            }
        });
    }

    private static void expect(DataFile file, String unit, long listed, long found) {
        if (listed != found) {
            throw new MissingDataException("expected %s to have %d %s, as its manifest says; found %d"
                    .formatted(file.location(), listed, unit, found));
        }
    }
}
