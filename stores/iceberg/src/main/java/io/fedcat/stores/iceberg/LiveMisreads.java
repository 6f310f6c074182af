package io.fedcat.stores.iceberg;

import io.fedcat.stores.iceberg.MisreadValueFinder.Misread;
import io.fedcat.stores.iceberg.parquet.MisreadValues;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.apache.iceberg.io.FileIO;
import org.roaringbitmap.RoaringBitmap;

/** Drops the misread values that only dead rows hold, which no engine is shown. It looks only if few files have any. */
final class LiveMisreads {
    static final int MOST_FILES = 16;

    private record Question(MisreadValues.Found found, RoaringBitmap mask) {}

    private Map<Question, Boolean> known = new HashMap<>();

    /** @param masks by the paths of the table's own files */
    List<Misread> among(List<Misread> all, FileIO io, Function<String, Optional<RoaringBitmap>> masks) {
        if (all.size() > MOST_FILES) {
            return all;
        }
        Map<Question, Boolean> earlier = known;
        known = new HashMap<>();
        return all.stream()
                .filter(each -> masks.apply(each.found().file())
                        .map(mask -> known.computeIfAbsent(
                                new Question(each.found(), mask),
                                question -> Objects.requireNonNullElseGet(
                                        earlier.get(question),
                                        () -> MisreadValues.isLive(
                                                io, each.found().file(), each.field(), mask))))
                        .orElse(true))
                .toList();
    }
}
