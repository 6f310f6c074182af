package io.fedcat.workers.keyed;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.RowImages;
import io.fedcat.data.row.RowLength;
import io.fedcat.data.row.Undecodable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Tells the arrays that PostgreSQL may store apart from their rows, and so leave out of a change. */
final class LongArrays {
    /** PostgreSQL stores a row's longest values apart until the rest take 2 kB. An element counts half as much here as it may take there. */
    private static final long LEAST_LONG_ROW = 1000;

    /** A value that is up to so many times longer than an array may be the shorter of the two there. */
    private static final int SLACK = 4;

    /** By a record that has a null for it, the length of an array that is short for the table's columns. */
    private final Map<Origin, Long> nulled = new HashMap<>();

    /** It is 0 if the column holds no array. */
    static long lengthOf(int column, List<@Nullable Object> row) {
        return (row.get(column) instanceof String json && !json.startsWith("["))
                ? 0
                : RowLength.of(row.subList(column, column + 1));
    }

    static boolean mayLieApart(int column, List<@Nullable Object> row) {
        return mayLieApart(
                lengthOf(column, row),
                IntStream.range(0, row.size()).mapToLong(place -> RowLength.of(row.subList(place, place + 1))));
    }

    private static boolean mayLieApart(long array, LongStream row) {
        return array > 0 && row.filter(length -> length <= SLACK * array).sum() >= LEAST_LONG_ROW;
    }

    /** For a change whose row has a null in its place, the least length of an array that may lie apart from that row. */
    static int leastApartFrom(Batch envelopes, int row) {
        long[] lengths = RowImages.lengthsIn(envelopes, row).toArray();
        return IntStream.rangeClosed(1, (int) LEAST_LONG_ROW)
                .filter(array -> mayLieApart(array, LongStream.concat(LongStream.of(array), LongStream.of(lengths))))
                .findFirst()
                .orElseThrow();
    }

    /** What {@link #leastApartFrom} takes. */
    static Projection rowsAfter(ChangeRound round) {
        return Projection.ofEnvelopes(round.table(), round.log(), List.of("after"))
                .asking(Undecodable.PASS_OVER_MISFITS);
    }

    void add(Origin record, long length) {
        nulled.merge(record, length, Math::max);
    }

    /** Reads those records again, since the source's row may have more than the table shows. */
    List<Origin> inWideRows(ChangeRound round) {
        List<Origin> found = new ArrayList<>();
        if (!nulled.isEmpty()) {
            round.readThose(nulled.keySet(), rowsAfter(round), (batch, row) -> {
                long array = nulled.getOrDefault(batch.origin(row), 0L);
                if (mayLieApart(array, LongStream.concat(LongStream.of(array), RowImages.lengthsIn(batch, row)))) {
                    found.add(batch.origin(row));
                }
            });
        }
        return found;
    }
}
