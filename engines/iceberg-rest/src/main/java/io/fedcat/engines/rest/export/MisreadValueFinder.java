package io.fedcat.engines.rest.export;

import static java.util.stream.Collectors.toConcurrentMap;

import io.fedcat.data.util.Futures;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.FooterCheck;
import io.fedcat.stores.parquet.MisreadRows;
import io.fedcat.stores.parquet.MisreadValues;
import io.fedcat.stores.parquet.MisreadValues.Found;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.iceberg.io.FileIO;
import org.roaringbitmap.RoaringBitmap;

/** Finds {@link MisreadValues} in the files of successive snapshots, and looks at a file once for as long as it is listed. */
final class MisreadValueFinder {
    /**
     * @param field under its present name
     * @param io which opens the file
     */
    record Misread(FileField field, Found found, FileIO io) {
        String describe() {
            return "'%s' %s %s"
                    .formatted(field.name(), isCertain() ? "has" : "may have", MisreadValues.describe(field));
        }

        boolean isCertain() {
            return found.unreadBytes() == 0;
        }

        /** It reads the column. */
        RoaringBitmap rows() {
            return MisreadRows.in(io, found.file(), field);
        }
    }

    private record Group(Map<String, List<Found>> byFile, List<Found> found) {}

    private final Map<String, Group> known = new HashMap<>();
    private List<Integer> judgedFields = List.of();

    List<Misread> inEach(FileIO io, List<CachedFile> files, List<FileField> columns) {
        Map<String, Supplier<List<String>>> groups = new HashMap<>();
        files.forEach(file -> groups.put(file.path(), () -> List.of(file.path())));
        return in(io, groups, columns);
    }

    /** @param groups lists of files, such as manifests, each under a name that no other list will ever have */
    List<Misread> in(FileIO io, Map<String, Supplier<List<String>>> groups, List<FileField> columns) {
        List<FileField> fields = MisreadValues.suspectsAmong(columns);
        List<Integer> ids = fields.stream().map(FileField::id).toList();
        if (!ids.equals(judgedFields)) {
            judgedFields = ids;
            known.clear();
        }
        if (fields.isEmpty()) {
            return List.of();
        }
        known.putAll(
                groups.entrySet().stream().filter(group -> !known.containsKey(group.getKey())).toList().parallelStream()
                        .collect(toConcurrentMap(
                                Map.Entry::getKey,
                                group -> judge(io, group.getValue().get(), fields))));
        known.keySet().retainAll(groups.keySet());
        return known.values().stream()
                .flatMap(group -> group.found().stream())
                .map(found -> new Misread(fields.get(ids.indexOf(found.field())), found, io))
                .toList();
    }

    private Group judge(FileIO io, List<String> files, List<FileField> fields) {
        List<String> doubtful = files.stream()
                .filter(file -> !MisreadValues.isRuledOutBy(file, fields))
                .distinct()
                .toList();
        Map<String, List<Found>> byFile = new ConcurrentHashMap<>();
        Futures.map(FooterCheck.READERS, doubtful, file -> byFile.put(file, judge(io, file, fields)));
        return new Group(byFile, byFile.values().stream().flatMap(List::stream).toList());
    }

    /** A fold lists the same files in another manifest. */
    private List<Found> judge(FileIO io, String file, List<FileField> fields) {
        return known.values().stream()
                .map(group -> group.byFile().get(file))
                .filter(Objects::nonNull)
                .findAny()
                .orElseGet(() -> MisreadValues.in(io, file, fields));
    }
}
