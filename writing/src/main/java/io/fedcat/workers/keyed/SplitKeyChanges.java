package io.fedcat.workers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.row.Key;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.RowImages;
import io.fedcat.data.row.Version;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.Mark;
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
 * The two halves of a change of key may fall into different rounds. The delete then marks the arrays that it lacks, and the insert its
 * nulls. Whichever comes second finds the other's mark, if a null may stand for such an array. For a short array, only the insert shows
 * whether the source's row is wide enough for that.
 */
final class SplitKeyChanges {
    private record Insert(Version record, BitSet nulls) {}

    /** @param length counts only if it is short for the table's row */
    private record Array(int column, boolean isLong, int length) {}

    private final ChangeRound round;
    private final KeyStates states;
    private final Map<Origin, Insert> inserts = new LinkedHashMap<>();

    /** By the row that each takes. */
    private final Map<Origin, Version> deletes = new LinkedHashMap<>();

    private final Set<Origin> unknowable = new LinkedHashSet<>();

    SplitKeyChanges(ChangeRound round, KeyStates states) {
        this.round = round;
        this.states = states;
    }

    void insert(Version record, BitSet nulls) {
        inserts.put(record.origin(), new Insert(record, (BitSet) nulls.clone()));
    }

    void delete(Version record, Origin row) {
        deletes.put(row, record);
    }

    /** Call it once, after all records. It gives the second halves of those that may have lost an array. */
    Set<Origin> unknowable(int[] arrayPlaces) {
        if (!inserts.isEmpty()) {
            round.readThose(inserts.keySet(), LongArrays.rowsAfter(round), (batch, row) -> {
                Insert insert = requireNonNull(inserts.get(batch.origin(row)));
                int least = LongArrays.leastApartFrom(batch, row);
                insert.nulls.stream().forEach(column -> meetNull(insert.record, column, least));
            });
        }
        if (!deletes.isEmpty()) {
            meetDeletes(arrayPlaces);
        }
        return unknowable;
    }

    private void meetDeletes(int[] arrayPlaces) {
        DeadSet.Builder taken = new DeadSet.Builder();
        deletes.keySet().forEach(taken::add);
        Map<Origin, Map.Entry<Version, List<Array>>> withArrays = new HashMap<>();
        ChangeRound.drain(new LiveRows(round.stores(), TableScan.of(round.table())).those(taken.build()), rows -> {
            for (int row = 0; row < rows.size(); row++) {
                List<@Nullable Object> values = rows.row(row).values();
                Version delete = requireNonNull(deletes.get(rows.origin(row)));
                List<Array> arrays = IntStream.of(arrayPlaces)
                        .filter(column -> LongArrays.lengthOf(column, values) > 0)
                        .mapToObj(column -> new Array(column, LongArrays.mayLieApart(column, values), (int)
                                LongArrays.lengthOf(column, values)))
                        .toList();
                if (!arrays.isEmpty()) {
                    withArrays.put(delete.origin(), Map.entry(delete, arrays));
                }
            }
        });
        RowImages images = new RowImages(round.table(), round.log());
        round.readThose(withArrays.keySet(), images.decoded(), (batch, row) -> {
            Map.Entry<Version, List<Array>> delete = requireNonNull(withArrays.get(batch.origin(row)));
            delete.getValue().stream()
                    .filter(array ->
                            images.places().contains(array.column) && images.before(batch, row, array.column) == null)
                    .forEach(array -> meetArray(delete.getKey(), array));
        });
    }

    /** @param least its mark holds this length in place of a lane */
    private void meetNull(Version insert, int column, int least) {
        Grave shortArray = states.grave(markOf(Mark.SHORT_IN_OLD_KEY, insert, column));
        if (states.grave(markOf(Mark.LONG_IN_OLD_KEY, insert, column)) != null
                || (shortArray != null && shortArray.lane() >= least)) {
            unknowable.add(insert.origin());
        } else {
            states.bury(
                    markOf(Mark.NULL_IN_NEW_KEY, insert, column), new Grave(Grave.Kind.MARK, insert.order(), least));
        }
    }

    private void meetArray(Version delete, Array array) {
        Grave aNull = states.grave(markOf(Mark.NULL_IN_NEW_KEY, delete, array.column));
        // An earlier release marked no length.
        if (aNull != null && (array.isLong || (aNull.lane() > 0 && array.length >= aNull.lane()))) {
            unknowable.add(delete.origin());
        } else {
            states.bury(
                    markOf(array.isLong ? Mark.LONG_IN_OLD_KEY : Mark.SHORT_IN_OLD_KEY, delete, array.column),
                    new Grave(Grave.Kind.MARK, delete.order(), array.isLong ? 0 : array.length));
        }
    }

    private Key markOf(Mark mark, Version half, int column) {
        return mark.of(new Key(round.table().schema().columns().get(column).id(), 0), half.order());
    }
}
