package io.fedcat.harness.torture.checks.model;

import io.fedcat.harness.torture.history.Cargo;
import io.fedcat.harness.torture.history.Errand;
import io.fedcat.harness.torture.history.Event.Sent;
import io.fedcat.harness.torture.history.Tally;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The rows of an edited table by their ids, as promises 13.2, 13.7 and 13.8 have them. In a table that is not keyed, no id comes twice. */
public final class Dictionary {
    private record Values(long amount, long seq) {}

    private final Map<Long, Values> rows = new HashMap<>();
    private final Map<Long, Long> deletedAt = new HashMap<>();

    /** No two records share a seq. So on a tie the row is this record's already, or a statement's, which stays. */
    public void publish(Sent.Entry entry) {
        Values row = rows.get(entry.id());
        Long amount = entry.amount();
        if (entry.seq() <= deletedAt.getOrDefault(entry.id(), -1L) || (row != null && entry.seq() < row.seq)) {
            return;
        }
        if (amount == null) {
            delete(entry.id(), entry.seq());
        } else if (row == null || entry.seq() > row.seq) {
            rows.put(entry.id(), new Values(amount, entry.seq()));
        }
    }

    /** Those of an errand's ids that it would change now. */
    public List<Long> matches(Errand errand) {
        return errand.ids().stream()
                .filter(id -> rows.containsKey(id) != (errand.kind() == Errand.Kind.INSERT))
                .toList();
    }

    public void apply(Errand errand) {
        for (long id : matches(errand)) {
            Values row = rows.getOrDefault(id, new Values(0, errand.seq()));
            switch (errand.kind()) {
                case ADD -> rows.put(id, new Values(row.amount + errand.amount(), row.seq));
                case INSERT, CORRECT -> rows.put(id, new Values(errand.amount(), row.seq));
                case DELETE -> delete(id, row.seq);
            }
        }
    }

    public Map<Long, Sent.Entry> entries() {
        Map<Long, Sent.Entry> entries = new HashMap<>();
        rows.forEach((id, row) -> entries.put(id, new Sent.Entry(id, row.seq, row.amount)));
        return entries;
    }

    /** What a scan must find. */
    public Map<Integer, Tally> tallies() {
        Map<Integer, Tally.Counter> counters = new HashMap<>();
        rows.forEach((id, row) -> counters.computeIfAbsent(Cargo.lane(id), lane -> new Tally.Counter(3))
                .add(List.of(id, row.amount, row.seq)));
        Map<Integer, Tally> tallies = new TreeMap<>();
        counters.forEach((lane, counter) -> tallies.put(lane, counter.tally()));
        return tallies;
    }

    private void delete(long id, long seq) {
        rows.remove(id);
        deletedAt.merge(id, seq, Math::max);
    }
}
