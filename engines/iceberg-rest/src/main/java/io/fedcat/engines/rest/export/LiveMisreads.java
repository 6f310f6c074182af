package io.fedcat.engines.rest.export;

import io.fedcat.engines.rest.export.MisreadValueFinder.Misread;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.MisreadValues.Found;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/** Drops the misread values that only dead rows hold, which no engine is shown. It reads a file once for as long as it is listed. */
final class LiveMisreads {
    private final Map<Found, RoaringBitmap> holdingRows = new HashMap<>();

    /**
     * One for each field of which a live row holds such a value.
     *
     * @param masks by the files' paths
     * @param mostReadBytes if the files that may hold a field's value are this large together, it is taken to be there
     */
    List<Misread> among(List<Misread> all, Function<String, Optional<RoaringBitmap>> masks, long mostReadBytes) {
        holdingRows.keySet().retainAll(all.stream().map(Misread::found).collect(Collectors.toSet()));
        Map<FileField, Misread> live = new LinkedHashMap<>();
        Map<FileField, Long> unread = all.stream()
                .collect(Collectors.toMap(Misread::field, each -> each.found().unreadBytes(), Long::sum));
        all.stream()
                .filter(each -> each.isCertain()
                        ? masks.apply(each.found().file()).isEmpty()
                        : unread.getOrDefault(each.field(), 0L) >= mostReadBytes)
                .forEach(each -> live.putIfAbsent(each.field(), each));
        for (Misread each : all) {
            if (!live.containsKey(each.field())
                    && !masks.apply(each.found().file())
                            .orElseGet(RoaringBitmap::new)
                            .contains(holdingRows.computeIfAbsent(each.found(), unknown -> each.rows()))) {
                live.put(each.field(), each);
            }
        }
        return List.copyOf(live.values());
    }
}
