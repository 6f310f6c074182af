package io.fedcat.workers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.row.ChangeOp;
import io.fedcat.data.row.Key;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Undecodable;
import io.fedcat.data.row.Version;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Author;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.key.Precedence;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.Mark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The deletes in the log of a plain table that is being keyed, and the rows of their keys. */
final class UnappliedDeletes {
    private record History(List<Version> deletes, List<Version> rows) {
        Stream<Version> all() {
            return Stream.concat(deletes.stream(), rows.stream());
        }
    }

    /** @param replays the rows that a publisher would have set aside */
    private record Outcome(@Nullable Version row, @Nullable Grave grave, Order taken, List<Version> replays) {}

    private final Stores stores;
    private final Table table;
    private final boolean appliesAll;
    private final Comparator<Version> byAge;
    private final Map<Key, History> histories = new LinkedHashMap<>();

    /** A tombstone's key that looks like JSON may be meant as text. These have no field for the key column, so they must be. */
    private final Set<Key> needARow = new HashSet<>();

    /** The others, as text. A row with such a key would leave open which is meant. */
    private final Set<Key> mustHaveNoRow = new HashSet<>();

    private volatile boolean hasUnreadKeys;

    /** The deletes that are no tombstones. A plain table shows each as a row. */
    private final DeadSet shown;

    /**
     * @param keyed with the schema that it is to have
     * @param appliesAll if not, only those count that the plain table shows, and only if one is its key's latest row
     */
    UnappliedDeletes(Stores stores, Table plain, Table keyed, boolean appliesAll) {
        this.stores = stores;
        this.table = keyed;
        this.appliesAll = appliesAll;
        this.byAge = Duplicates.byAge(keyed);
        DeadSet dead = stores.deadRows().of(keyed);
        Undecodable misfits = (lane, position, why, raw) -> {
            if (why instanceof MisfitException
                    && keyed.sources().stream()
                            .noneMatch(log -> dead.contains(new Origin(log.name(), lane, position)))) {
                hasUnreadKeys = true;
            }
            return why instanceof MisfitException;
        };
        DeadSet.Builder all = new DeadSet.Builder();
        if (keyed.schema().recordFormat() == Upsert.Format.PLAIN) {
            LogDeletes.forEach(stores, keyed, LogDeletes.Reach.PUBLISHED, misfits, (key, delete, literal) -> {
                if (!dead.contains(delete.origin())) {
                    all.add(delete.origin());
                    if (literal != null && appliesAll) {
                        (literal.equals(key) ? needARow : mustHaveNoRow).add(literal);
                    }
                    histories
                            .computeIfAbsent(key, unseen -> new History(new ArrayList<>(1), new ArrayList<>(1)))
                            .deletes
                            .add(delete);
                }
            });
        }
        DeadSet.Builder asRows = new DeadSet.Builder();
        ChangeRound.drain(LiveRows.keysOf(stores, plain).those(all.build()), batch -> {
            for (int row = 0; row < batch.size(); row++) {
                asRows.add(batch.origin(row));
            }
        });
        this.shown = asRows.build();
        if (!appliesAll) {
            histories.values().forEach(history -> history.deletes.removeIf(delete -> !shown.contains(delete.origin())));
            histories.values().removeIf(history -> history.deletes.isEmpty());
        }
    }

    /** Keeps a row if its key has a delete. Any number of threads may call it. */
    boolean takes(Key key, Version row) {
        if (mustHaveNoRow.contains(key)) {
            hasUnreadKeys = true;
        }
        History history = histories.get(key);
        if (history != null && !shown.contains(row.origin())) {
            synchronized (history.rows) {
                history.rows.add(row);
            }
        }
        return history != null;
    }

    /**
     * Call it after all rows. It gives those of its keys that must die, and adds to the graves and the replays.
     *
     * @throws io.fedcat.model.error.CatalogException if nothing tells whether a row or its key's delete came first
     */
    DeadSet judge(Graves graves, Replays replays) {
        if (appliesAll
                && (hasUnreadKeys
                        || needARow.stream()
                                .anyMatch(key ->
                                        requireNonNull(histories.get(key)).rows.isEmpty()))) {
            throw PlainPast.refusal(table, "a record that may be a delete, and whose key is unclear");
        }
        Map<Origin, Long> sentAtMs = appliesAll ? LogDeletes.timestampsOf(stores, table, acrossLanes()) : Map.of();
        DeadSet.Builder losers = new DeadSet.Builder();
        histories.forEach((key, history) -> {
            Version survivor = appliesAll
                    ? asIfKeyed(key, history, sentAtMs, graves, replays)
                    : history.all().max(byAge).orElseThrow();
            history.rows.stream()
                    .filter(row -> survivor == null || !row.origin().equals(survivor.origin()))
                    .forEach(row -> losers.add(row.origin()));
        });
        return losers.build().plus(shown);
    }

    private @Nullable Version asIfKeyed(
            Key key, History history, Map<Origin, Long> sentAtMs, Graves graves, Replays replays) {
        Outcome outcome = play(history, inTurn(history, sentAtMs, Comparator.naturalOrder()));
        // Whichever lane came last may decide.
        if (history.all()
                .filter(this::isARecord)
                .map(record -> record.origin().lane())
                .distinct()
                .map(last -> play(history, inTurn(history, sentAtMs, endingWith(last))))
                .anyMatch(other -> !Objects.equals(originOf(outcome.row), originOf(other.row)))) {
            throw PlainPast.refusal(
                    table,
                    "a delete and a row of its key in different lanes, and no timestamps that tell which came first");
        }
        if (outcome.grave != null) {
            graves.add(key, outcome.grave);
        }
        if (outcome.taken.isKnown()) {
            graves.add(Mark.TAKEN.of(key), new Grave(Grave.Kind.MARK, outcome.taken));
        }
        outcome.replays.stream()
                .filter(row -> outcome.row == null || byAge.compare(row, outcome.row) > 0)
                .forEach(row -> replays.add(row.origin()));
        Version latest = Stream.concat(
                        Stream.ofNullable(outcome.row), history.rows.stream().filter(this::hasNoPlace))
                .max(byAge)
                .orElse(null);
        if (latest != null
                && hasNoPlace(latest)
                && !history.deletes.stream()
                        .allMatch(delete ->
                                delete.order().isKnown() && latest.order().isAbove(delete.order()))) {
            throw PlainPast.refusal(
                    table,
                    "a delete of a key that a statement has inserted or a row store had, and nothing that tells which came first");
        }
        return latest;
    }

    /** As a publisher would have. Loaded rows come before all records. */
    private Outcome play(History history, List<Version> records) {
        Set<Origin> deletes = new HashSet<>();
        history.deletes.forEach(delete -> deletes.add(delete.origin()));
        boolean isOrdered = !table.schema().orderColumns().isEmpty();
        Version live = history.rows.stream()
                .filter(row -> !isARecord(row) && !hasNoPlace(row))
                .max(byAge)
                .orElse(null);
        Grave grave = null;
        Order taken = Order.NONE;
        List<Version> replays = new ArrayList<>();
        for (Version record : records) {
            boolean isADelete = deletes.contains(record.origin());
            Precedence.Change change = new Precedence.Change(
                    isADelete ? ChangeOp.DELETE : ChangeOp.PUT,
                    record.order(),
                    Order.NONE,
                    record.origin().lane());
            Precedence.Verdict verdict = isOrdered ? Precedence.of(change, live, grave) : Precedence.Verdict.WINS;
            if (verdict == Precedence.Verdict.IN_DOUBT && !isADelete && grave != null) {
                replays.add(record);
            } else if (verdict == Precedence.Verdict.WINS && isADelete) {
                if (live != null && !record.order().isKnown() && live.order().isAbove(taken)) {
                    taken = live.order();
                }
                Grave later = Precedence.graveOf(change, live, taken, grave);
                grave = later == null ? grave : later;
                live = null;
            } else if (verdict == Precedence.Verdict.WINS) {
                live = record;
            }
        }
        return new Outcome(live, grave, taken, replays);
    }

    /** A key's records, by their timestamps as far as that keeps each lane's own order. */
    private List<Version> inTurn(History history, Map<Origin, Long> sentAtMs, Comparator<Integer> tiedLanes) {
        List<Version> records =
                new ArrayList<>(history.all().filter(this::isARecord).toList());
        records.sort(Comparator.comparingLong(record -> record.origin().position()));
        boolean areTimed = records.stream().allMatch(record -> sentAtMs.containsKey(record.origin()));
        Map<Integer, Long> ofLanes = new HashMap<>();
        Map<Origin, Long> times = new HashMap<>();
        for (Version record : records) {
            Origin at = record.origin();
            times.put(at, ofLanes.merge(at.lane(), areTimed ? requireNonNull(sentAtMs.get(at)) : 0L, Math::max));
        }
        records.sort(Comparator.<Version>comparingLong(record -> requireNonNull(times.get(record.origin())))
                .thenComparing(record -> record.origin().lane(), tiedLanes));
        return records;
    }

    /** The records of the keys that lie in several lanes. */
    private Set<Origin> acrossLanes() {
        Set<Origin> records = new HashSet<>();
        for (History history : histories.values()) {
            List<Origin> all =
                    history.all().filter(this::isARecord).map(Version::origin).toList();
            if (all.stream().map(Origin::lane).distinct().count() > 1) {
                records.addAll(all);
            }
        }
        return records;
    }

    private boolean isARecord(Version row) {
        return table.find(row.origin().source()).isPresent();
    }

    /** Whether it may have been written between any two records, as a statement's row and a row store's. */
    private boolean hasNoPlace(Version row) {
        return !isARecord(row) && row.origin().author() != Author.LOAD;
    }

    private static Comparator<Integer> endingWith(int last) {
        return Comparator.<Integer, Boolean>comparing(lane -> lane == last).thenComparing(Comparator.naturalOrder());
    }

    private static @Nullable Origin originOf(@Nullable Version row) {
        return row == null ? null : row.origin();
    }
}
