package io.fedcat.workers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.error.MisfitException;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.Origin;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/** A record that has the order and the values of its key's row leaves that row in place, so that whoever follows the table's changes sees none. */
final class Repeats {
    /**
     * @param leftOut the columns that it says are unchanged
     * @param ofSuccessors a digest for each of the {@link #successors}
     */
    private record Tie(Key key, Version record, BitSet leftOut, ByteBuffer digest, LongBuffer ofSuccessors) {}

    private final ChangeRound round;
    private final KeyIndex index;
    private final KeyStates states;

    /** By the origin of a published row, the last record that has its order. */
    private final Map<Origin, Tie> ties = new HashMap<>();

    /**
     * The places of the columns that may have a dropped one's field. Debezium repeats changes from before that drop, which must not fill
     * their nulls.
     */
    private final BitSet successors = new BitSet();

    Repeats(ChangeRound round, KeyIndex index, KeyStates states) {
        List<Column> columns = round.table().schema().columns();
        // Ids count from 1 in the columns' order, so a drop leaves a gap.
        IntStream.range(0, columns.size())
                .filter(place -> round.format().isByLsn() && columns.get(place).id() > place + 1)
                .forEach(successors::set);
        this.round = round;
        this.index = index;
        this.states = states;
    }

    /** For a record that becomes its key's row. */
    void put(Key key, Version record, Batch batch, int row, BitSet leftOut) {
        Version published = record.order().isKnown() ? index.liveRow(key) : null;
        if (published != null && published.order().tiesWith(record.order())) {
            long[] ofSuccessors = successors.stream()
                    .mapToLong(place -> Fingerprints.ofValue(batch, row, place))
                    .toArray();
            ties.put(
                    published.origin(),
                    new Tie(key, record, leftOut, digestOf(batch, row, leftOut), LongBuffer.wrap(ofSuccessors)));
        }
    }

    /** Call it after all records. It reads the rows that they tie with. */
    void undo() {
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

    private boolean repeats(Tie tie, Batch published, int row) {
        int[] places = successors.stream().toArray();
        return tie.digest.equals(digestOf(published, row, tie.leftOut))
                && IntStream.range(0, places.length)
                        .filter(i -> !tie.leftOut.get(places[i])
                                && !published.column(places[i]).isNull(row))
                        .allMatch(i -> tie.ofSuccessors.get(i) == Fingerprints.ofValue(published, row, places[i]));
    }

    private ByteBuffer digestOf(Batch batch, int row, BitSet leftOut) {
        return Fingerprints.digestOf(batch, row, column -> !leftOut.get(column) && !successors.get(column));
    }
}
