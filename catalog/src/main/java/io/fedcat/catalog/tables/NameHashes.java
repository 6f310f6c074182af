package io.fedcat.catalog.tables;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Stream;

/** Tells that a name is not among some others, in any case, without keeping them. */
final class NameHashes {
    private final int[] sorted;

    NameHashes(Stream<String> names) {
        sorted = names.mapToInt(NameHashes::of).sorted().toArray();
    }

    static int of(String name) {
        return name.toLowerCase(Locale.ROOT).hashCode();
    }

    boolean has(int hash) {
        return Arrays.binarySearch(sorted, hash) >= 0;
    }
}
