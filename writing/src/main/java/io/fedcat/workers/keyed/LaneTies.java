package io.fedcat.workers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.row.Key;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Version;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.key.KeyMap;
import io.fedcat.stores.core.key.Precedence;
import io.fedcat.stores.dead.DeadSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The records of a key that rank alike and lie in several lanes, as after a topic has gained partitions. Their timestamps tell which is the latest. */
final class LaneTies {
    private final Table table;
    private final Comparator<Version> byAge;

    /** Of each such key, the best that has lost in each lane. */
    private final Map<Key, List<Version>> rivals = new HashMap<>();

    LaneTies(Table table) {
        this.table = table;
        this.byAge = Duplicates.byAge(table);
    }

    /** For any two rows of a key that were compared. One thread at a time may call it. */
    void note(Key key, Version one, Version other) {
        if (!areTied(one, other)) {
            return;
        }
        Version loser = byAge.compare(one, other) < 0 ? one : other;
        List<Version> known = rivals.computeIfAbsent(key, unseen -> new ArrayList<>(1));
        known.removeIf(rival -> laneOf(rival) == laneOf(loser) && byAge.compare(rival, loser) < 0);
        if (known.stream().noneMatch(rival -> laneOf(rival) == laneOf(loser))) {
            known.add(loser);
        }
    }

    /** Gives the losers, in which a key's winner has changed places with a rival that was sent later. */
    DeadSet settle(Stores stores, KeyMap winners, DeadSet losers) {
        Set<Origin> wanted = new HashSet<>();
        rivals.forEach((key, rows) -> {
            Version winner = requireNonNull(winners.get(key));
            rows.removeIf(rival -> !areTied(rival, winner));
            rows.add(winner);
            rows.forEach(row -> wanted.add(row.origin()));
        });
        Map<Origin, Long> sentAtMs = LogDeletes.timestampsOf(stores, table, wanted);
        Comparator<Version> bySending = Comparator.<Version>comparingLong(
                        row -> requireNonNull(sentAtMs.get(row.origin())))
                .thenComparing(byAge);
        DeadSet.Builder overtaken = new DeadSet.Builder();
        DeadSet.Builder spared = new DeadSet.Builder();
        for (List<Version> rows : rivals.values()) {
            if (rows.stream().allMatch(row -> sentAtMs.containsKey(row.origin()))) {
                overtaken.add(Collections.max(rows, byAge).origin());
                spared.add(Collections.max(rows, bySending).origin());
            }
        }
        return losers.plus(overtaken.build()).minus(spared.build());
    }

    private boolean areTied(Version one, Version other) {
        return laneOf(one) != laneOf(other)
                && one.origin().source().equals(other.origin().source())
                && Precedence.OF_ROWS.compare(one, other) == 0
                && table.find(one.origin().source()).isPresent();
    }

    private static int laneOf(Version row) {
        return row.origin().lane();
    }
}
