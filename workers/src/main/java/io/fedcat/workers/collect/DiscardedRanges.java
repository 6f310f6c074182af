package io.fedcat.workers.collect;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.Json;
import io.fedcat.stores.RowStore;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Notes in a row store which of its moved rows a discard has given up. The collector would otherwise miss them in the table, and keep them again. */
public final class DiscardedRanges {
    private static final String PREFIX = "discarded-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "(\\d{1,18})-.*");

    private DiscardedRanges() {}

    /** @param version of the catalog that discards them */
    public static void note(RowStore store, long version, List<LaneRange> ranges) {
        if (!ranges.isEmpty()) {
            store.noticeBoard().post(PREFIX + version + "-" + UUID.randomUUID(), Json.write(ranges));
        }
    }

    /** @param since a version before which the same positions may have had other rows */
    static List<LaneRange> in(RowStore store, long since) {
        List<LaneRange> ranges = new ArrayList<>();
        store.noticeBoard().read().forEach((name, json) -> {
            Matcher parts = NAME.matcher(name);
            if (parts.matches() && Long.parseLong(parts.group(1)) >= since) {
                ranges.addAll(List.of(Json.readReply(json, LaneRange[].class)));
            }
        });
        return ranges;
    }
}
