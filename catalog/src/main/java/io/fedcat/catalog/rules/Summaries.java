package io.fedcat.catalog.rules;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import java.util.List;

/** Wording for the notes in history. It stays short however large a change is, because every commit keeps its notes. */
final class Summaries {
    private Summaries() {}

    static String ranges(Source source, List<LaneRange> ranges) {
        LaneRange first = ranges.get(0);
        return source.name() + " lane " + first.lane() + " [" + first.from() + ", " + first.to() + ")"
                + andMore(ranges.size() - 1);
    }

    static String firstFew(List<String> items) {
        int shown = Math.min(4, items.size());
        return String.join(", ", items.subList(0, shown)) + andMore(items.size() - shown);
    }

    static String count(long count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }

    private static String andMore(int others) {
        return others == 0 ? "" : " and " + others + " more";
    }
}
