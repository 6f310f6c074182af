package io.fedcat.workers.salvage;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.RowReader;
import io.fedcat.workers.WorkerContext;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What is left in the lanes of a restored table's row stores, and which of their positions leave them in a {@link Recovery}.
 *
 * @param keepLastWrite what the salvage of each lane will be told
 */
record SurvivingRows(WorkerContext context, Table table, boolean keepLastWrite) {
    /** Whether the collector of the lost catalog has freed a field that the source maps. */
    static boolean lacksAColumn(RowStore store, Source rows, int lane) {
        Set<String> collected = store.collectedFields(lane);
        return rows.mapping().stream().anyMatch(field -> collected.contains(field.name()));
    }

    /** The rows that a lane will have after its own salvage, unless they {@link #mustLeave}. */
    RowReader read(Source rows, int lane, Projection columns) {
        return new Salvager(context, rows.name()).readSurvivors(table, lane, keepLastWrite, columns);
    }

    /** A lane never reads a lost value as null, so rows that have lost a column can go on only in the files. */
    boolean mustLeave(Source rows, int lane) {
        return gone(rows, lane).length() < LaneRange.shownBy(rows, lane).length()
                && lacksAColumn(context.stores().rows(table, rows), rows, lane);
    }

    boolean mustAnyLeave(Source rows) {
        return IntStream.range(0, rows.lanes().count()).anyMatch(lane -> mustLeave(rows, lane));
    }

    List<LaneRange> leaving(Source rows) {
        return IntStream.range(0, rows.lanes().count())
                .mapToObj(lane -> mustLeave(rows, lane) ? LaneRange.shownBy(rows, lane) : gone(rows, lane))
                .filter(range -> range.length() > 0)
                .toList();
    }

    long countGone(Source rows) {
        return IntStream.range(0, rows.lanes().count())
                .mapToLong(lane -> gone(rows, lane).length())
                .sum();
    }

    /** The positions at the start of a lane that the store no longer has. */
    private LaneRange gone(Source rows, int lane) {
        LaneRange shown = LaneRange.shownBy(rows, lane);
        return shown.upTo(
                Math.max(shown.from(), context.stores().rows(table, rows).firstPosition(lane)));
    }
}
