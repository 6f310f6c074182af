package io.fedcat.recovery;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LaneStore;
import io.fedcat.stores.LogEnds;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.origin.FittingRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows that a cut shows, and the records that its logs have yet to publish. Those count as shown, since their copies in kept files would
 * otherwise be ingested, and then be published as well.
 *
 * @param onMisfit is told of each record that does not fit the schema. It is not shown, but will be once it fits.
 */
record ShownRows(Stores stores, Table table, Consumer<Origin> onMisfit) {
    /** Passes on every row whose origin is wanted, and perhaps others, with all of its values. So it does the dead ones that are still stored. */
    void withOrigins(Predicate<Origin> wanted, Consumer<Row> action) {
        TableScan origins = TableScan.of(table).select(List.of());
        for (Source source : table.sources()) {
            // An attached table's rows have no origin.
            if (!source.showsAttachedTable()) {
                read(
                        TableScan.of(table),
                        source,
                        file -> hasAny(origins.stored(stores, file).rows(), wanted),
                        action);
            }
        }
    }

    /** Passes on every row, with these columns, and apart from them the dead ones that are still stored. */
    void withColumns(List<Column> columns, Consumer<Row> action, Consumer<Row> onDead) {
        DeadSet dead = stores.deadRows().of(table);
        for (Source source : table.sources()) {
            read(TableScan.of(table).select(columns), source, any -> true, row -> {
                if (source.showsAttachedTable() || !dead.contains(row.origin())) {
                    action.accept(row);
                } else {
                    onDead.accept(row);
                }
            });
        }
    }

    private void read(TableScan scan, Source source, Predicate<Split> isFileWanted, Consumer<Row> action) {
        if (source.kind() == SourceKind.FILES) {
            try (Stream<Split> files = scan.splits(stores, source)) {
                files.filter(isFileWanted)
                        .forEach(file -> readAll(scan.stored(stores, file).rows(), action));
            }
            return;
        }
        Projection plain = Projection.of(table, source, scan.columns());
        Projection columns = source.kind() != SourceKind.LOG
                ? plain
                : plain.asking((lane, position, why, raw) -> {
                    onMisfit.accept(new Origin(source.name(), lane, position));
                    return false;
                });
        List<LaneRange> ranges = new ArrayList<>();
        IntStream.range(0, source.lanes().count()).forEach(lane -> ranges.add(LaneRange.shownBy(source, lane)));
        LaneStore store = (LaneStore) stores.open(table, source);
        if (store instanceof LogStore log) {
            ranges.addAll(unpublished(log, source.lanes()));
        }
        ranges.forEach(range -> FittingRows.readEach(range, rest -> store.read(rest, columns), action, notShown -> {}));
    }

    /** No publisher takes a lane whose next records a collector has let go. */
    private static List<LaneRange> unpublished(LogStore log, LaneBounds shown) {
        LogEnds now = log.check(shown);
        int lanes = now.end().size();
        LaneVector from = shown.end().edit(lanes).build();
        LaneVector floor = log.floor(lanes);
        List<LaneRange> ranges = new ArrayList<>();
        for (int lane = 0; lane < lanes; lane++) {
            if (from.get(lane) < floor.get(lane)) {
                throw new MissingDataException(
                        "expected to publish lane %d from %d on; a collector has let go of all below %d"
                                .formatted(lane, from.get(lane), floor.get(lane)));
            }
            ranges.add(new LaneRange(
                    lane, from.get(lane), now.end().get(lane), now.revision().get(lane)));
        }
        return ranges;
    }

    private static boolean hasAny(RowReader rows, Predicate<Origin> wanted) {
        try (rows) {
            Row row = rows.next();
            while (row != null && !wanted.test(row.origin())) {
                row = rows.next();
            }
            return row != null;
        }
    }

    private static void readAll(RowReader rows, Consumer<Row> action) {
        try (rows) {
            for (Row row = rows.next(); row != null; row = rows.next()) {
                action.accept(row);
            }
        }
    }
}
