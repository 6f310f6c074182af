package io.fedcat.stores.iceberg;

import io.fedcat.stores.iceberg.parquet.FileField;
import io.fedcat.stores.iceberg.parquet.Misreadings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.types.Type.TypeID;

/** Finds the files of one store in which a stock engine would lose rows. It reads a footer once for as long as the file is listed. */
final class MisreadFiles {
    record Misread(DataFile file, String reason) {}

    private final Layout layout;
    private final boolean withNarrowerDecimals;
    private List<FileField> judgedFields = List.of();

    /** By manifest, the files that are known to be sound. A fold lists the same files in another manifest. */
    private final Map<String, Set<String>> sound = new HashMap<>();

    MisreadFiles(Layout layout) {
        this(layout, false);
    }

    /** @param withNarrowerDecimals whether to find also the files on which Polars fails, which loses no rows */
    MisreadFiles(Layout layout, boolean withNarrowerDecimals) {
        this.withNarrowerDecimals = withNarrowerDecimals;
        this.layout = layout;
    }

    /**
     * @param written every schema that the files may have been written under. An attached table's are not known.
     * @param own whether fedcat wrote the files
     */
    synchronized Optional<Misread> first(
            FileIO io, List<Listing> listings, List<FileField> columns, List<Schema> written, boolean own) {
        List<FileField> fields = columns.stream()
                .filter(field -> Misreadings.canOccurIn(field.type().kind(), !own || wasInt(field, written)))
                .toList();
        if (!fields.equals(judgedFields)) {
            judgedFields = fields;
            sound.clear();
        }
        for (Listing listing : fields.isEmpty() ? List.<Listing>of() : listings) {
            if (sound.containsKey(pathOf(listing))) {
                continue;
            }
            List<DataFile> files = listing.bareFiles(DataFile::copyWithoutStats);
            Optional<Misread> found = files.parallelStream()
                    .filter(file -> sound.values().stream().noneMatch(known -> known.contains(file.location())))
                    .flatMap(file -> reasonIn(io.newInputFile(layout.resolve(file.location())), fields, own)
                            .map(reason -> new Misread(file, reason))
                            .stream())
                    .findAny();
            if (found.isPresent()) {
                return found;
            }
            sound.put(pathOf(listing), files.stream().map(DataFile::location).collect(Collectors.toSet()));
        }
        sound.keySet().retainAll(listings.stream().map(MisreadFiles::pathOf).collect(Collectors.toSet()));
        return Optional.empty();
    }

    private Optional<String> reasonIn(InputFile file, List<FileField> fields, boolean own) {
        return Misreadings.in(file, fields, own)
                .or(() -> withNarrowerDecimals ? Misreadings.narrowerDecimalIn(file, fields) : Optional.empty());
    }

    static boolean wasInt(FileField field, List<Schema> written) {
        return written.stream()
                .map(schema -> schema.findType(field.id()))
                .anyMatch(type -> type != null && type.typeId() == TypeID.INTEGER);
    }

    private static String pathOf(Listing listing) {
        return listing.manifest().path();
    }
}
