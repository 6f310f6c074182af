package io.fedcat.workers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Key;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Version;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.stores.dead.DeadSet;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * A record that has the order and the values of its key's row leaves that row in place, so that whoever follows the table's changes sees
 * none.
 */
final class Repeats {
    /** @param leftOut the columns that it says are unchanged */
    private record Tie(Key key, Version record, BitSet leftOut, ByteBuffer digest) {}

    private final ChangeRound round;
    private final KeyIndex index;
    private final KeyStates states;

    /** By the origin of a published row, the last record that has its order. */
    private final Map<Origin, Tie> ties = new HashMap<>();

    Repeats(ChangeRound round, KeyIndex index, KeyStates states) {
        this.round = round;
        this.index = index;
        this.states = states;
    }

    /** For a record that becomes its key's row. */
    void put(Key key, Version record, Batch decoded, Batch batch, int row) {
        Version published = record.order().isKnown() ? index.liveRow(key) : null;
        if (published != null && published.order().tiesWith(record.order())) {
            BitSet leftOut = round.format().leftOut(decoded, row);
            ties.put(
                    published.origin(),
                    new Tie(key, record, leftOut, Fingerprints.digestOf(batch, row, column -> !leftOut.get(column))));
        }
    }

    /** Call it after all records. It reads the rows that they tie with. */
    void undo() {
        DeadSet.Builder tied = new DeadSet.Builder();
        ties.forEach((published, tie) -> {
            Version live = states.row(tie.key);
            if (live != null && live.origin().equals(tie.record.origin()) && mayRepeat(tie)) {
                tied.add(published);
            }
        });
        Queue<Origin> repeated = new ConcurrentLinkedQueue<>();
        try {
            new LiveRows(round.stores(), TableScan.of(round.table())).forThose(tied.build(), batch -> {
                for (int row = 0; row < batch.size(); row++) {
                    Tie tie = requireNonNull(ties.get(batch.origin(row)));
                    if (repeats(tie, batch, row)) {
                        repeated.add(batch.origin(row));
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
    }

    private boolean mayRepeat(Tie tie) {
        return tie.leftOut.isEmpty() || round.format().isByLsn();
    }

    private static boolean repeats(Tie tie, Batch published, int row) {
        return tie.digest.equals(Fingerprints.digestOf(published, row, column -> !tie.leftOut.get(column)));
    }
}
