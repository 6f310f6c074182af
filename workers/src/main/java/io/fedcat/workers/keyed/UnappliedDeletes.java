package io.fedcat.workers.keyed;

import io.fedcat.model.table.Author;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.KeyMap;
import io.fedcat.stores.key.Mark;
import io.fedcat.stores.key.NotedDelete;
import io.fedcat.stores.key.Order;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.Origin;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The deletes that arrived while a table was plain, as its publishers have noted them and as far as its log holds them. */
final class UnappliedDeletes {
    /**
     * @param record null if the log no longer has it
     * @param wasEdited whether a statement has killed the row that it was shown as
     */
    private record Delete(
            @Nullable NotedDelete noted, @Nullable Origin record, Order order, boolean wasEdited) {}

    private final Stores stores;
    private final Table table;
    private final Graves graves;
    private final DeadSet.Builder losers;

    /** The last position of each lane from before the table was made plain, if that was noted. */
    private final List<NotedDelete> keyedThrough;

    /** Those that must be compared with each row of their key. */
    private final Map<Key, List<Delete>> open = new HashMap<>();

    private Map<Origin, Long> timestamps = Map.of();

    /** It adds to the graves and the losers. */
    UnappliedDeletes(Stores stores, Table table, Graves graves, DeadSet.Builder losers) {
        this.stores = stores;
        this.table = table;
        this.graves = graves;
        this.losers = losers;
        Map<Key, List<NotedDelete>> noted = PlainDeletes.of(stores, table);
        this.keyedThrough = noted.getOrDefault(Mark.TABLE, List.of());
        noted.remove(Mark.TABLE);
        noted.forEach((key, deletes) ->
                deletes.forEach(delete -> openOf(key).add(new Delete(delete, null, Order.NONE, false))));
    }

    /**
     * Reads the log. A delete that shares a lane with all its key's rows, of which the last ranks highest, is applied at once.
     *
     * @param outOfTurn has the keys whose rows are not so
     */
    void gather(KeyMap winners, KeyMap outOfTurn) {
        DeadSet dead = stores.deadRows().of(table);
        LogDeletes.forEach(stores, table, LogDeletes.Reach.PUBLISHED, (key, delete) -> {
            Origin at = delete.origin();
            Optional<Delete> same = open.getOrDefault(key, List.of()).stream()
                    .filter(other -> other.noted != null && other.noted.isAt(at))
                    .findAny();
            if (wasThereWhenKeyed(at) || (same.isEmpty() && dead.contains(at))) {
                return;
            }
            Version row = winners.get(key);
            if (same.isPresent()
                    || (row != null
                            && (outOfTurn.get(key) != null
                                    || (delete.order().isKnown() && !row.order().isKnown())
                                    || LogDeletes.followsInALane(at, row.origin())
                                            .isEmpty()))) {
                openOf(key).removeIf(other -> other.noted != null && other.noted.isAt(at));
                openOf(key)
                        .add(new Delete(same.map(Delete::noted).orElse(null), at, delete.order(), dead.contains(at)));
                return;
            }
            bury(key, delete.order());
            if (row != null && LogDeletes.follows(delete, row).orElseThrow()) {
                losers.add(row.origin());
            }
        });
    }

    /**
     * Reads the rows of the keys that are still open.
     *
     * @param counts tells the rows that may stay
     * @return those that stay although they rank below another
     */
    DeadSet judge(Comparator<Version> byAge, BiPredicate<Key, Version> counts) {
        DeadSet.Builder spared = new DeadSet.Builder();
        if (open.isEmpty()) {
            return spared.build();
        }
        Map<Key, List<Version>> rowsByKey = new HashMap<>();
        LiveRows live = LiveRows.keysOf(stores, table);
        live.forAll(live.eachKey((key, row) -> {
            if (open.containsKey(key)) {
                synchronized (rowsByKey) {
                    rowsByKey.computeIfAbsent(key, unseen -> new ArrayList<>(2)).add(row);
                }
            }
        }));
        timestamps = LogDeletes.timestampsOf(stores, table, acrossLanes(rowsByKey));
        rowsByKey.forEach((key, rows) -> {
            List<Delete> deletes = openOf(key).stream()
                    .flatMap(delete -> asShown(delete, rows))
                    .toList();
            deletes.forEach(delete -> bury(key, delete.order));
            rows.removeIf(row -> !counts.test(key, row));
            rows.sort(byAge.reversed());
            Version survivor = survivorOf(rows, deletes);
            if (!rows.isEmpty() && !rows.get(0).equals(survivor)) {
                losers.add(rows.get(0).origin());
                Optional.ofNullable(survivor).ifPresent(row -> spared.add(row.origin()));
            }
        });
        return spared.build();
    }

    /** A row that ranks below a deleted one is older, unless it is known to have arrived after that delete. */
    private @Nullable Version survivorOf(List<Version> highestFirst, List<Delete> deletes) {
        Set<Delete> applied = new HashSet<>();
        for (Version row : highestFirst) {
            List<Delete> later =
                    deletes.stream().filter(delete -> takes(delete, row)).toList();
            if (later.isEmpty()
                    && applied.stream()
                            .noneMatch(
                                    delete -> arrivedAfter(delete, row.origin()).orElse(true))) {
                return row;
            }
            applied.addAll(later);
        }
        return null;
    }

    /** The row that a delete is shown as has its order. If a statement has deleted that row, and not only updated it, the delete is void. */
    private static Stream<Delete> asShown(Delete delete, List<Version> rows) {
        NotedDelete noted = delete.noted;
        if (delete.wasEdited) {
            return Stream.of(delete)
                    .filter(same -> rows.size() > 1 && rows.stream().anyMatch(row -> isItsCopy(delete, row)));
        }
        return noted == null || delete.record != null || !noted.isARow()
                ? Stream.of(delete)
                : rows.stream()
                        .filter(row -> noted.isAt(row.origin()))
                        .map(row -> new Delete(noted, null, row.order(), false));
    }

    private static boolean isItsCopy(Delete delete, Version row) {
        return delete.wasEdited
                && delete.order.isKnown()
                && delete.order.tiesWith(row.order())
                && row.origin().author() == Author.STATEMENT;
    }

    /** A later row without an order may be new, so it stays. */
    private boolean takes(Delete delete, Version row) {
        if (!row.order().isKnown()) {
            return arrivedAfter(delete, row.origin()).orElse(delete.order.isKnown());
        }
        return (delete.order.isKnown() && !delete.order.tiesWith(row.order()))
                ? delete.order.isAbove(row.order())
                : isItsCopy(delete, row) || arrivedAfter(delete, row.origin()).orElse(delete.order.isKnown());
    }

    /** It is empty if nothing tells. */
    private Optional<Boolean> arrivedAfter(Delete delete, Origin row) {
        if (wasThereWhenKeyed(row)) {
            return Optional.of(true);
        }
        if (delete.noted != null && (row.source().equals(Edits.SOURCE) || delete.noted.sharesALaneWith(row))) {
            return Optional.of(delete.noted.follows(row));
        }
        Origin record = delete.record;
        if (record == null) {
            return Optional.empty();
        }
        Long ofDelete = timestamps.get(record);
        Long ofRow = timestamps.get(row);
        return LogDeletes.followsInALane(record, row)
                .or(() -> ofDelete == null || ofRow == null || ofDelete.equals(ofRow)
                        ? Optional.empty()
                        : Optional.of(ofDelete > ofRow));
    }

    /** The records of the keys that lie in several lanes. */
    private Set<Origin> acrossLanes(Map<Key, List<Version>> rowsByKey) {
        Set<Origin> records = new HashSet<>();
        rowsByKey.forEach((key, rows) -> {
            List<Origin> all = Stream.concat(
                            rows.stream().map(Version::origin),
                            openOf(key).stream().flatMap(delete -> Stream.ofNullable(delete.record)))
                    .filter(origin -> !origin.source().equals(Edits.SOURCE))
                    .toList();
            if (all.stream().map(Origin::lane).distinct().count() > 1) {
                records.addAll(all);
            }
        });
        return records;
    }

    private boolean wasThereWhenKeyed(Origin origin) {
        return keyedThrough.stream().anyMatch(last -> last.follows(origin));
    }

    private List<Delete> openOf(Key key) {
        return open.computeIfAbsent(key, unseen -> new ArrayList<>(1));
    }

    private void bury(Key key, Order order) {
        if (order.isKnown()) {
            graves.add(key, new Grave(Grave.Kind.CLOSED, order));
        }
    }
}
