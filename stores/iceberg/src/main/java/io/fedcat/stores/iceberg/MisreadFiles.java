package io.fedcat.stores.iceberg;

import io.fedcat.data.util.Futures;
import io.fedcat.data.util.SharedThreads;
import io.fedcat.data.util.Slices;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.FooterCheck;
import io.fedcat.stores.parquet.IcebergTypes;
import io.fedcat.stores.parquet.MisreadValues.Plainness;
import io.fedcat.stores.parquet.Misreadings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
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

    private static final int MANIFESTS_AT_ONCE = 16;
    private static final int FOOTERS_AT_ONCE = 256;
    private static final Executor MANIFEST_READERS = new SharedThreads("misread-files", MANIFESTS_AT_ONCE);

    /**
     * @param mayBeMisread unless its name rules that out
     * @param mayBeOutdated unless its entry and the schemas rule that out
     */
    private record Entry(DataFile file, boolean mayBeMisread, boolean mayBeOutdated) {}

    private final Layout layout;
    private final UnaryOperator<List<FileField>> requiredOf;
    private List<FileField> judgedFields = List.of();

    /** By manifest, those of its files whose footers were found sound. A fold lists the same files in another manifest. */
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
        List<Listing> unread = judged.isEmpty()
                ? List.of()
                : listings.stream()
                        .filter(listing -> !sound.containsKey(pathOf(listing)))
                        .toList();
        for (List<Listing> some : Slices.of(unread, listing -> 1, MANIFESTS_AT_ONCE)) {
            List<List<Entry>> doubtful = Futures.map(
                    MANIFEST_READERS, some, listing -> doubtfulIn(listing, fields, required, wasWidened, own));
            for (int i = 0; i < some.size(); i++) {
                Optional<Misread> found = firstAmong(doubtful.get(i), io, fields, required, own);
                if (found.isPresent()) {
                    unsound.put(pathOf(some.get(i)), found.get());
                    return found;
                }
                sound.put(
                        pathOf(some.get(i)),
                        doubtful.get(i).stream()
                                .map(entry -> entry.file().location())
                                .collect(Collectors.toSet()));
            }
        }
        sound.keySet().retainAll(manifests);
        return Optional.empty();
    }

    /** The files whose footers must be read. */
    private static List<Entry> doubtfulIn(
            Listing listing, List<FileField> fields, List<FileField> required, boolean wasWidened, boolean own) {
        Function<DataFile, Optional<Entry>> keep = file -> {
            boolean mayBeMisread = !fields.isEmpty() && !(own && Plainness.of(file.location()) != Plainness.NONE);
            boolean mayBeOutdated = !required.isEmpty() && (wasWidened || !counts(file, required));
            return mayBeMisread || mayBeOutdated
                    ? Optional.of(new Entry(file.copyWithoutStats(), mayBeMisread, mayBeOutdated))
                    : Optional.empty();
        };
        return (required.isEmpty() ? listing.bareFiles(keep) : listing.files(keep))
                .stream().flatMap(Optional::stream).toList();
    }

    private Optional<Misread> firstAmong(
            List<Entry> entries, FileIO io, List<FileField> fields, List<FileField> required, boolean own) {
        List<Entry> unread = entries.stream()
                .filter(entry -> sound.values().stream()
                        .noneMatch(known -> known.contains(entry.file().location())))
                .toList();
        for (List<Entry> some : Slices.of(unread, entry -> 1, FOOTERS_AT_ONCE)) {
            Optional<Misread> found = Futures.map(
                            FooterCheck.READERS,
                            some,
                            entry -> reasonIn(io, entry, fields, required, own)
                                    .map(reason -> new Misread(entry.file(), reason)))
                    .stream()
                    .flatMap(Optional::stream)
                    .findFirst();
            if (found.isPresent()) {
                return found;
            }
        }
        return Optional.empty();
    }

    private Optional<String> reasonIn(
            FileIO io, Entry entry, List<FileField> fields, List<FileField> required, boolean own) {
        InputFile file = io.newInputFile(layout.resolve(entry.file().location()));
        return (entry.mayBeMisread() ? Misreadings.in(file, fields, own) : Optional.<String>empty())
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
