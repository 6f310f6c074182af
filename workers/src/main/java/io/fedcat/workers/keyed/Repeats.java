package io.fedcat.workers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.engines.splits.TableScan;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.error.MisfitException;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.Origin;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * A record that has the order and the values of its key's row leaves that row in place, so that whoever follows the table's changes sees
 * none. Nor does a repeated change fill the nulls of {@link AddedColumns}.
 */
final class Repeats {
    /**
     * @param leftOut the columns that it says are unchanged
     * @param later the columns that were added after its change, and that it would give a value
     * @param values null if there are no such columns
     */
    private record Tie(
            Key key,
            Version record,
            BitSet leftOut,
            BitSet later,
            ByteBuffer digest,
            @Nullable List<@Nullable Object> values) {}

    private final ChangeRound round;
    private final KeyIndex index;
    private final KeyStates states;
    private final Completions completions;
    private final AddedColumns added;

    /** By the origin of a published row, the last record that has its order. */
    private final Map<Origin, Tie> ties = new HashMap<>();

    Repeats(ChangeRound round, KeyIndex index, KeyStates states, Completions completions) {
        this.round = round;
        this.index = index;
        this.states = states;
        this.completions = completions;
        this.added = new AddedColumns(round, states);
    }

    /** For a record that becomes its key's row. */
    void put(Key key, Version record, Batch decoded, Batch batch, int row) {
        Version published = record.order().isKnown() ? index.liveRow(key) : null;
        if (published != null && published.order().tiesWith(record.order())) {
            BitSet leftOut = round.format().leftOut(decoded, row);
            BitSet later = new BitSet();
            added.laterThan(record, decoded, row).stream()
                    .filter(place -> leftOut.get(place) || !batch.column(place).isNull(row))
                    .forEach(later::set);
            ties.put(
                    published.origin(),
                    new Tie(
                            key,
                            record,
                            leftOut,
                            later,
                            Fingerprints.digestOf(batch, row, column -> !leftOut.get(column) && !later.get(column)),
                            later.isEmpty() ? null : batch.row(row).values()));
        }
    }

    /** Call it after all records. It reads the rows that they tie with. */
    void undo() {
        DeadSet.Builder tied = new DeadSet.Builder();
        ties.forEach((published, tie) -> {
            Version live = states.row(tie.key);
            if (live != null && live.origin().equals(tie.record.origin()) && (mayRepeat(tie) || !tie.later.isEmpty())) {
                tied.add(published);
            }
        });
        Queue<Origin> repeated = new ConcurrentLinkedQueue<>();
        Map<Origin, BitSet> keptNull = new ConcurrentHashMap<>();
        try {
            new LiveRows(round.stores(), TableScan.of(round.table())).forThose(tied.build(), batch -> {
                for (int row = 0; row < batch.size(); row++) {
                    Tie tie = requireNonNull(ties.get(batch.origin(row)));
                    if (repeats(tie, batch, row)) {
                        repeated.add(batch.origin(row));
                    } else if (!tie.later.isEmpty()) {
                        keptNull.put(batch.origin(row), nullsAmong(tie.later, batch, row));
                    }
                }
            });
        } catch (MissingDataException | MisfitException unreadable) {
            // The record replaces a row that cannot be read, which keeps the table right.
        }
        for (Origin published : repeated) {
            Tie tie = requireNonNull(ties.get(published));
            states.restore(tie.key, tie.record, published);
        }
        keptNull.forEach((published, columns) -> {
            Tie tie = requireNonNull(ties.get(published));
            if (!columns.isEmpty()) {
                completions.empty(tie.key, tie.record, requireNonNull(tie.values), columns);
            }
        });
    }

    private boolean mayRepeat(Tie tie) {
        return tie.leftOut.isEmpty() || round.format().isByLsn();
    }

    private boolean repeats(Tie tie, Batch published, int row) {
        return mayRepeat(tie)
                && tie.digest.equals(Fingerprints.digestOf(
                        published, row, column -> !tie.leftOut.get(column) && !tie.later.get(column)))
                && tie.later.stream()
                        .filter(place -> !tie.leftOut.get(place)
                                && !published.column(place).isNull(row))
                        .allMatch(place -> Objects.equals(
                                requireNonNull(tie.values).get(place),
                                published.column(place).get(row)));
    }

    private static BitSet nullsAmong(BitSet columns, Batch batch, int row) {
        BitSet nulls = new BitSet();
        columns.stream().filter(place -> batch.column(place).isNull(row)).forEach(nulls::set);
        return nulls;
    }
}
