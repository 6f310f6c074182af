package io.fedcat.stores;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Chooses the files that a compaction makes into one. */
public final class SmallFiles {
    private static final int MAX_FILES = 1000;

    private SmallFiles() {}

    /**
     * The smallest files, as many as fit the target. The largest is left out while it is over twice all the others
     * together. So a row's file grows by half each time that it is rewritten, and that happens only a few times.
     *
     * @param files the newest first
     * @return two files or more, the oldest first, so that neighbours in time stay together; or none
     */
    public static <T> List<T> choose(Stream<T> files, ToLongFunction<T> bytes, long targetBytes) {
        List<T> small = files.filter(file -> bytes.applyAsLong(file) <= targetBytes / 2)
                .limit(MAX_FILES)
                .toList();
        List<T> bySize = small.stream().sorted(Comparator.comparingLong(bytes)).toList();
        int chosen = 0;
        long total = 0;
        for (int i = 0; i < bySize.size() && total + bytes.applyAsLong(bySize.get(i)) <= targetBytes; i++) {
            if (bytes.applyAsLong(bySize.get(i)) <= 2 * total) {
                chosen = i + 1;
            }
            total += bytes.applyAsLong(bySize.get(i));
        }
        return bySize.subList(0, chosen).stream()
                .sorted(Comparator.<T>comparingInt(small::indexOf).reversed())
                .toList();
    }
}
