package io.fedcat.stores.iceberg;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.schema.ScalarType;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.iceberg.parquet.AttachedFile;
import io.fedcat.stores.iceberg.parquet.FileField;
import io.fedcat.stores.iceberg.parquet.IcebergTypes;
import io.fedcat.stores.iceberg.parquet.MendedFooter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.mapping.NameMappingParser;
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
    private final Map<Integer, String> misfits = new ConcurrentHashMap<>();

    FooterSurvey(FileIO io, TableMetadata table) {
        this.io = io;
        this.columns = table.schema().columns();
        this.fields = columns.stream()
                .flatMap(
                        column -> IcebergTypes.toColumnType(column.type()).filter(ScalarType.class::isInstance).stream()
                                .map(type -> new FileField(column.fieldId(), column.name(), type)))
                .toList();
        columns.forEach(column -> inEveryFile.add(column.fieldId()));
        String json = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
        this.hasMapping = json != null;
        try {
            if (json != null) {
                NameMappingParser.fromJson(json).asMappedFields().fields().stream()
                        .filter(field -> field.id() != null)
                        .forEach(field -> field.names().forEach(name -> mapping.put(name, field.id())));
            }
        } catch (RuntimeException e) {
            throw new StoreException("could not read the property " + TableProperties.DEFAULT_NAME_MAPPING, e);
        }
    }

    /** Compares the footer of each of a manifest's files with what the manifest says, and returns their rows. */
    long check(Listing listing) {
        Set<Integer> partitioning = requireNonNull(
                        listing.specs().get(listing.manifest().partitionSpecId()))
                .identitySourceIds();
        List<DataFile> files = listing.wholeFiles();
        files.parallelStream().forEach(file -> check(file, partitioning));
        return files.stream().mapToLong(DataFile::recordCount).sum();
    }

    /** See {@link ManifestListPointer#ids}. */
    Map<String, Integer> ids() {
        return ids;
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

    private void check(DataFile listed, Set<Integer> partitioning) {
        InputFile input = io.newInputFile(listed.location());
        MendedFooter footer = new AttachedFile(input, mapping, fields).footer();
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
        unbounded.addAll(footer.unboundedIn(listed));
        // A name that the mapping lacks is no field's, which the footer alone could not know.
        fields.stream()
                .map(FileField::id)
                .filter(id -> present.contains(id) && footer.misfits().containsKey(id))
                .forEach(id -> misfits.putIfAbsent(
                        id, listed.location() + " has " + footer.misfits().get(id)));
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
