package io.fedcat.workers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.engines.splits.TableScan;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Key;
import io.fedcat.stores.key.Mark;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.RowImages;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The two halves of a change of key may fall into different rounds. The delete then marks the long arrays that it lacks, and the insert
 * its nulls. Whichever comes second finds the other's mark, if a null may stand for such an array.
 */
final class SplitKeyChanges {
    private final ChangeRound round;
    private final KeyStates states;

    /** By the row that each takes. */
    private final Map<Origin, Version> deletes = new LinkedHashMap<>();

    private final Set<Origin> unknowable = new LinkedHashSet<>();

    SplitKeyChanges(ChangeRound round, KeyStates states) {
        this.round = round;
        this.states = states;
    }

    void insert(Version record, BitSet nulls) {
        nulls.stream().forEach(column -> meet(record, column, Mark.NULL_IN_NEW_KEY, Mark.LONG_IN_OLD_KEY));
    }

    void delete(Version record, Origin row) {
        deletes.put(row, record);
    }

    /** Call it once, after all records. It gives the second halves of those that may have lost an array. */
    Set<Origin> unknowable(int[] arrayPlaces) {
        if (deletes.isEmpty()) {
            return unknowable;
        }
        DeadSet.Builder taken = new DeadSet.Builder();
        deletes.keySet().forEach(taken::add);
        Map<Origin, Map.Entry<Version, int[]>> withLongArrays = new HashMap<>();
        ChangeRound.drain(new LiveRows(round.stores(), TableScan.of(round.table())).those(taken.build()), rows -> {
            for (int row = 0; row < rows.size(); row++) {
                List<@Nullable Object> values = rows.row(row).values();
                Version delete = requireNonNull(deletes.get(rows.origin(row)));
                int[] columns = IntStream.of(arrayPlaces)
                        .filter(column -> LongArrays.mayLieApart(column, values))
                        .toArray();
                if (columns.length > 0) {
                    withLongArrays.put(delete.origin(), Map.entry(delete, columns));
                }
            }
        });
        RowImages images = new RowImages(round.table(), round.log());
        round.readThose(withLongArrays.keySet(), images.decoded(), (batch, row) -> {
            Map.Entry<Version, int[]> delete = requireNonNull(withLongArrays.get(batch.origin(row)));
            IntStream.of(delete.getValue())
                    .filter(column -> images.places().contains(column) && images.before(batch, row, column) == null)
                    .forEach(column -> meet(delete.getKey(), column, Mark.LONG_IN_OLD_KEY, Mark.NULL_IN_NEW_KEY));
        });
        return unknowable;
    }

    private void meet(Version half, int column, Mark own, Mark others) {
        Key ofColumn = new Key(round.table().schema().columns().get(column).id(), 0);
        if (states.markOf(others.of(ofColumn, half.order())).isPresent()) {
            unknowable.add(half.origin());
        } else {
            states.mark(own.of(ofColumn, half.order()), half.order());
        }
    }
}
