package io.fedcat.workers.keyed;

import io.fedcat.model.table.Author;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.GraveMap;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.KeyMap;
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
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The deletes that arrived while a table was plain, as its publishers have noted them and as far as its log holds them. */
final class UnappliedDeletes {
    /**
     * @param record null if the log no longer has it
     * @param wasEdited whether a statement has killed the row that it was shown as
     * @param mayHaveAnOrder whether it is a tombstone whose order is lost
     */
    private record Delete(
            Key key,
            @Nullable NotedDelete noted,
            @Nullable Origin record,
            Order order,
            boolean wasEdited,
            boolean mayHaveAnOrder) {}

    private final Stores stores;
    private final Table table;
    private final DeleteNotes notes;
    private final GraveMap remembered;
    private final Graves graves;
    private final DeadSet.Builder losers;
    private final Doubts doubts;

    /** Those that must be compared with each row of their key. */
    private final Map<Key, List<Delete>> open = new HashMap<>();

    private Map<Origin, Long> timestamps = Map.of();

    /** It adds to the graves, the losers and the doubts. */
    UnappliedDeletes(
            Stores stores,
            Table table,
            DeleteNotes notes,
            GraveMap remembered,
            Graves graves,
            DeadSet.Builder losers,
            Doubts doubts) {
        this.stores = stores;
        this.table = table;
        this.notes = notes;
        this.remembered = remembered;
        this.graves = graves;
        this.losers = losers;
        this.doubts = doubts;
        notes.deletes()
                .forEach((key, deletes) -> deletes.forEach(delete -> {
                    Optional<Order> order = delete.isARow() ? Optional.of(Order.NONE) : notes.orderOf(key, delete);
                    openOf(key).add(new Delete(key, delete, null, order.orElse(Order.NONE), false, order.isEmpty()));
                }));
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
            if (notes.wasThereWhenKeyed(at) || (same.isEmpty() && dead.contains(at))) {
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
                        .add(new Delete(
                                key,
                                same.map(Delete::noted).orElse(null),
                                at,
                                delete.order(),
                                dead.contains(at),
                                false));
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
        open.keySet().forEach(key -> rowsByKey.put(key, new ArrayList<>(2)));
        LiveRows live = LiveRows.keysOf(stores, table);
        live.forAll(live.eachKey((key, row) -> {
            List<Version> rows = rowsByKey.get(key);
            if (rows != null) {
                synchronized (rows) {
                    rows.add(row);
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
            Version survivor = soundSurvivorOf(rows, deletes);
            if (!rows.isEmpty() && !rows.get(0).equals(survivor)) {
                losers.add(rows.get(0).origin());
                Optional.ofNullable(survivor).ifPresent(row -> spared.add(row.origin()));
            }
        });
        return spared.build();
    }

    /** It passes over the rows that a publisher would have set aside, and notes the doubts. */
    private @Nullable Version soundSurvivorOf(List<Version> highestFirst, List<Delete> deletes) {
        List<Version> rows = new ArrayList<>(highestFirst);
        Version survivor = survivorOf(rows, deletes);
        Set<Version> replays = survivor == null ? Set.of() : perhapsReplays(rows, deletes);
        while (survivor != null && replays.contains(survivor)) {
            doubts.mayBeAReplay(survivor.origin());
            rows.remove(survivor);
            survivor = survivorOf(rows, deletes);
        }
        Version ifOlder = survivorOf(
                rows, deletes.stream().filter(delete -> !delete.mayHaveAnOrder).toList());
        if (ifOlder != null && !ifOlder.equals(survivor) && !replays.contains(ifOlder)) {
            doubts.mayBeNewerThanItsTombstone(ifOlder.origin());
        }
        Origin stays = survivor == null ? null : survivor.origin();
        if (stays != null
                && !stays.source().equals(Edits.SOURCE)
                && deletes.stream()
                        .anyMatch(delete -> !delete.order.isKnown()
                                && arrivedAfter(delete, stays).isEmpty())) {
            doubts.mayBeDeleted(stays);
        }
        return survivor;
    }

    /** A row that ranks below a deleted one is older, unless it is known to have arrived after that delete. */
    private @Nullable Version survivorOf(List<Version> highestFirst, List<Delete> deletes) {
        Set<Delete> applied = new HashSet<>();
        for (Version row : highestFirst) {
            Predicate<Delete> counts = delete -> !isAReplay(delete, deletes, row);
            List<Delete> later = deletes.stream()
                    .filter(counts)
                    .filter(delete -> takes(delete, row))
                    .toList();
            if (later.isEmpty()
                    && applied.stream()
                            .filter(counts)
                            .noneMatch(
                                    delete -> arrivedAfter(delete, row.origin()).orElse(true))) {
                return row;
            }
            applied.addAll(later);
        }
        return null;
    }

    /** Whether a row is a statement's own, and its key had had a delete of that order or a higher one before. */
    private boolean isAReplay(Delete delete, List<Delete> all, Version row) {
        boolean wasInserted = notes.wasInserted(delete.key, row.origin());
        Origin root = notes.rootOf(delete.key, row.origin());
        if (!delete.order.isKnown()
                || root.author() != Author.STATEMENT
                || !(wasInserted || notes.wasThereWhenKeyed(root))) {
            return false;
        }
        Grave grave = remembered.get(delete.key);
        return (grave != null && grave.kind() != Grave.Kind.LOWERED && !delete.order.isAbove(grave.order()))
                || (wasInserted
                        && all.stream()
                                .anyMatch(earlier -> !delete.order.isAbove(earlier.order)
                                        && !arrivedAfter(earlier, root).orElse(true)));
    }

    private Set<Version> perhapsReplays(List<Version> rows, List<Delete> deletes) {
        Retrial retrial = new Retrial();
        for (Delete delete : deletes) {
            if (delete.noted != null) {
                retrial.delete(delete.noted.lane(), delete.noted.position(), delete.order);
            }
        }
        for (Version row : rows) {
            if (notes.wasThereWhenKeyed(row.origin())) {
                retrial.beginWith(row);
            } else if (notes.arrivedWhilePlain(row.origin())
                    && deletes.stream().noneMatch(delete -> isShownAs(delete, row))) {
                retrial.put(row);
            }
        }
        return retrial.inDoubt();
    }

    /** The row that a delete is shown as has its order. If a statement has deleted that row, and not only updated it, the delete is void. */
    private Stream<Delete> asShown(Delete delete, List<Version> rows) {
        NotedDelete noted = delete.noted;
        if (delete.wasEdited) {
            return Stream.of(delete)
                    .filter(same -> rows.stream()
                            .anyMatch(row -> isShownAs(delete, row) || (rows.size() > 1 && seemsItsCopy(delete, row))));
        }
        return noted == null || delete.record != null || !noted.isARow()
                ? Stream.of(delete)
                : rows.stream()
                        .filter(row -> isShownAs(delete, row))
                        .map(row -> new Delete(delete.key, noted, null, row.order(), false, false));
    }

    private boolean isShownAs(Delete delete, Version row) {
        return delete.noted != null && delete.noted.isAt(notes.rootOf(delete.key, row.origin()));
    }

    /** For the statements of an earlier release, which noted nothing. */
    private boolean seemsItsCopy(Delete delete, Version row) {
        return delete.wasEdited
                && delete.order.isKnown()
                && delete.order.tiesWith(row.order())
                && row.origin().author() == Author.STATEMENT
                && !notes.wasInserted(delete.key, row.origin())
                && notes.rootOf(delete.key, row.origin()).equals(row.origin());
    }

    /** A later row without an order may be new, so it stays. So does one that a statement has inserted later, whatever its order. */
    private boolean takes(Delete delete, Version row) {
        if (isShownAs(delete, row) || seemsItsCopy(delete, row)) {
            return true;
        }
        Optional<Boolean> isLater = arrivedAfter(delete, row.origin());
        if (notes.wasInserted(delete.key, row.origin()) && isLater.equals(Optional.of(false))) {
            return false;
        }
        return (row.order().isKnown() && delete.order.isKnown() && !delete.order.tiesWith(row.order()))
                ? delete.order.isAbove(row.order())
                : isLater.orElse(delete.order.isKnown());
    }

    /** An updated row arrived with the one that it was made of. It is empty if nothing tells. */
    private Optional<Boolean> arrivedAfter(Delete delete, Origin present) {
        Origin row = notes.rootOf(delete.key, present);
        NotedDelete noted = delete.noted;
        if (notes.wasThereWhenKeyed(row)) {
            return Optional.of(true);
        }
        if (noted != null && (row.source().equals(Edits.SOURCE) || noted.sharesALaneWith(row))) {
            return Optional.of(noted.follows(row));
        }
        return Optional.ofNullable(delete.record)
                .flatMap(record -> LogDeletes.followsInALane(record, row).or(() -> wasSentLater(record, row)))
                .or(() -> noted == null ? Optional.empty() : notes.followsAcrossLanes(delete.key, noted, row));
    }

    private Optional<Boolean> wasSentLater(Origin one, Origin other) {
        Long ofOne = timestamps.get(one);
        Long ofOther = timestamps.get(other);
        return ofOne == null || ofOther == null || ofOne.equals(ofOther)
                ? Optional.empty()
                : Optional.of(ofOne > ofOther);
    }

    /** The records of the keys that lie in several lanes. */
    private Set<Origin> acrossLanes(Map<Key, List<Version>> rowsByKey) {
        Set<Origin> records = new HashSet<>();
        rowsByKey.forEach((key, rows) -> {
            List<Origin> all = Stream.concat(
                            rows.stream().map(row -> notes.rootOf(key, row.origin())),
                            openOf(key).stream().flatMap(delete -> Stream.ofNullable(delete.record)))
                    .filter(origin -> !origin.source().equals(Edits.SOURCE))
                    .toList();
            if (all.stream().map(Origin::lane).distinct().count() > 1) {
                records.addAll(all);
            }
        });
        return records;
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
