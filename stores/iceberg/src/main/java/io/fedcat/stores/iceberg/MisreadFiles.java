package io.fedcat.stores.iceberg;

import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.IcebergTypes;
import io.fedcat.stores.parquet.Misreadings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.types.Type.TypeID;

/** Finds the files of one store in which a stock engine would lose rows. It reads a footer once for as long as the file is listed. */
public final class MisreadFiles {
    public record Misread(DataFile file, String reason) {}

    /** @param mayBeOutdated unless its entry and the schemas rule that out */
    private record Entry(DataFile file, boolean mayBeOutdated) {}

    private final Layout layout;
    private final UnaryOperator<List<FileField>> requiredOf;
    private List<FileField> judgedFields = List.of();

    /** By manifest, the files that are known to be sound. A fold lists the same files in another manifest. */
    private final Map<String, Set<String>> sound = new HashMap<>();

    /** By manifest, one of its files that is not. */
    private final Map<String, Misread> unsound = new HashMap<>();

    public MisreadFiles(Layout layout) {
        this(layout, columns -> List.of());
    }

    /** @param requiredOf gives those scalars of the columns that a file must have in their very types, for PyIceberg or Polars */
    public MisreadFiles(Layout layout, UnaryOperator<List<FileField>> requiredOf) {
        this.requiredOf = requiredOf;
        this.layout = layout;
    }

    /**
     * @param written every schema that the files may have been written under. An attached table's are not known.
     * @param own whether fedcat wrote the files
     */
    public synchronized Optional<Misread> first(
            FileIO io, List<Listing> listings, List<FileField> columns, List<Schema> written, boolean own) {
        List<FileField> fields = columns.stream()
                .filter(field -> Misreadings.canOccurIn(field.type().kind(), !own || wasInt(field, written)))
                .toList();
        List<FileField> required = requiredOf.apply(columns);
        List<FileField> judged =
                Stream.concat(fields.stream(), required.stream()).toList();
        if (!judged.equals(judgedFields)) {
            judgedFields = judged;
            sound.clear();
            unsound.clear();
        }
        Set<String> manifests = listings.stream().map(MisreadFiles::pathOf).collect(Collectors.toSet());
        unsound.keySet().retainAll(manifests);
        if (!unsound.isEmpty()) {
            return unsound.values().stream().findAny();
        }
        boolean wasWidened = required.stream().anyMatch(field -> hadAnotherType(field, written));
        for (Listing listing : judged.isEmpty() ? List.<Listing>of() : listings) {
            if (sound.containsKey(pathOf(listing))) {
                continue;
            }
            List<Entry> entries = required.isEmpty()
                    ? listing.bareFiles(file -> new Entry(file.copyWithoutStats(), false))
                    : listing.files(file -> new Entry(file.copyWithoutStats(), wasWidened || !counts(file, required)));
            Optional<Misread> found = entries.parallelStream()
                    .filter(entry -> sound.values().stream()
                            .noneMatch(known -> known.contains(entry.file().location())))
                    .flatMap(entry ->
                            reasonIn(io, entry, fields, required, own)
                                    .map(reason -> new Misread(entry.file(), reason))
                                    .stream())
                    .findAny();
            if (found.isPresent()) {
                unsound.put(pathOf(listing), found.get());
                return found;
            }
            sound.put(
                    pathOf(listing),
                    entries.stream().map(entry -> entry.file().location()).collect(Collectors.toSet()));
        }
        sound.keySet().retainAll(manifests);
        return Optional.empty();
    }

    private Optional<String> reasonIn(
            FileIO io, Entry entry, List<FileField> fields, List<FileField> required, boolean own) {
        InputFile file = io.newInputFile(layout.resolve(entry.file().location()));
        return (fields.isEmpty() ? Optional.<String>empty() : Misreadings.in(file, fields, own))
                .or(() -> entry.mayBeOutdated() ? Misreadings.outdatedIn(file, required) : Optional.empty());
    }

    private static boolean counts(DataFile file, List<FileField> fields) {
        Map<Integer, Long> nulls = file.nullValueCounts();
        return nulls != null && fields.stream().allMatch(field -> nulls.containsKey(field.id()));
    }

    private static boolean hadAnotherType(FileField field, List<Schema> written) {
        return written.stream()
                .map(schema -> schema.findType(field.id()))
                .anyMatch(type -> type != null && !type.equals(IcebergTypes.of(field.type())));
    }

    public static boolean wasInt(FileField field, List<Schema> written) {
        return written.stream()
                .map(schema -> schema.findType(field.id()))
                .anyMatch(type -> type != null && type.typeId() == TypeID.INTEGER);
    }

    private static String pathOf(Listing listing) {
        return listing.manifest().path();
    }
}
