package io.fedcat.catalog.history;

import java.util.List;

/** Wording for the notes in history. It stays short however large a change is, because every commit keeps its notes. */
public final class Summaries {
    private Summaries() {}

    public static String firstFew(List<String> items) {
        int shown = Math.min(4, items.size());
        return String.join(", ", items.subList(0, shown)) + andMore(items.size() - shown);
    }

    public static String count(long count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }

    static String andMore(long others) {
        return others == 0 ? "" : " and " + others + " more";
    }
}
