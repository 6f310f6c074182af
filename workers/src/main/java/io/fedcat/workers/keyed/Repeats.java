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
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A record that has the order and the values of its key's row leaves that row in place, so that whoever follows the table's changes sees none. */
final class Repeats {
    /** @param leftOut the columns that it says are unchanged */
    private record Tie(Key key, Version record, BitSet leftOut, ByteBuffer digest) {}

    private final KeyIndex index;
    private final KeyStates states;

    /** By the origin of a published row, the last record that has its order. */
    private final Map<Origin, Tie> ties = new HashMap<>();

    Repeats(KeyIndex index, KeyStates states) {
        this.index = index;
        this.states = states;
    }

    /** For a record that becomes its key's row. */
    void put(Key key, Version record, Batch batch, int row, BitSet leftOut) {
        Version published = record.order().isKnown() ? index.liveRow(key) : null;
        if (published != null && published.order().tiesWith(record.order())) {
            ties.put(published.origin(), new Tie(key, record, leftOut, digestOf(batch, row, leftOut)));
        }
    }

    /** Call it after all records. It reads the rows that they tie with. */
    void undo(ChangeRound round) {
        DeadSet.Builder tied = new DeadSet.Builder();
        ties.forEach((published, tie) -> {
            Version live = states.row(tie.key);
            if (live != null
                    && live.origin().equals(tie.record.origin())
                    && (tie.leftOut.isEmpty() || round.format().isByLsn())) {
                tied.add(published);
            }
        });
        Queue<Origin> repeated = new ConcurrentLinkedQueue<>();
        try {
            new LiveRows(round.stores(), TableScan.of(round.table())).forThose(tied.build(), batch -> {
                for (int row = 0; row < batch.size(); row++) {
                    Tie tie = requireNonNull(ties.get(batch.origin(row)));
                    if (tie.digest.equals(digestOf(batch, row, tie.leftOut))) {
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

    private static ByteBuffer digestOf(Batch batch, int row, BitSet leftOut) {
        return Fingerprints.digestOf(batch, row, column -> !leftOut.get(column));
    }
}
