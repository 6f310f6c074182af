package io.fedcat.stores.core;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.Json;
import io.fedcat.model.report.RestoreList;
import io.fedcat.stores.RowStore;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.LongPredicate;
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

    /**
     * Notes those of the discards that a backup had behind it once more, for the restored table. It may have yet to move the rows of the others.
     *
     * @param restores those that the catalog has come through, oldest first
     */
    public static void carryOver(RowStore store, List<RestoreList.Restore> restores) {
        long restoredAt = restores.get(restores.size() - 1).version();
        List<LaneRange> carried = in(store, restoredAt);
        note(
                store,
                restoredAt,
                notedAt(store, version -> restores.stream().noneMatch(restore -> restore.hasLost(version))).stream()
                        .filter(range -> !carried.contains(range))
                        .distinct()
                        .toList());
    }

    /** @param since a version before which the same positions may have had other rows */
    public static List<LaneRange> in(RowStore store, long since) {
        return notedAt(store, version -> version >= since);
    }

    private static List<LaneRange> notedAt(RowStore store, LongPredicate version) {
        List<LaneRange> ranges = new ArrayList<>();
        store.noticeBoard().read().forEach((name, json) -> {
            Matcher parts = NAME.matcher(name);
            if (parts.matches() && version.test(Long.parseLong(parts.group(1)))) {
                ranges.addAll(List.of(Json.readReply(json, LaneRange[].class)));
            }
        });
        return ranges;
    }
}
