package io.fedcat.workers.salvage;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.workers.origin.FittingRows;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Recognises a record of one of a restored table's logs in a row that moved under a name which the table does not know. An origin has
 * only that name, and the catalog that knew its location is lost. So the record must have the row's lane, position and key, or each value
 * that the row has in a table without a key. A row is thus only ever left out in favour of one that the table is going to show.
 */
final class LogRecords {
    /** Files have a lane's rows mostly in order, so one read serves many questions. */
    private static final int BLOCK_POSITIONS = 1024;

    private final Stores stores;
    private final Losses losses;
    private final Table table;
    private final Map<String, Projection> columnsOf = new HashMap<>();
    private final Map<String, LaneVector> ends = new HashMap<>();
    private final Map<Lane, Block> lastRead = new HashMap<>();

    private record Lane(String log, int number) {}

    private record Block(LaneRange range, Map<Long, Row> byPosition) {}

    /** @param oldColumns gives the columns that a source had in the backup */
    LogRecords(Stores stores, Losses losses, Function<Source, Projection> oldColumns) {
        this.stores = stores;
        this.losses = losses;
        this.table = losses.table();
        losses.firsts().forEach((name, first) -> {
            Source log = table.source(name);
            columnsOf.put(name, oldColumns.apply(log));
            ends.put(name, stores.log(table, log).ends(first.size()));
        });
    }

    /** @param read the columns of the row */
    Optional<String> logThatHas(Row row, Projection read) {
        return losses.firsts().keySet().stream()
                .filter(log -> has(log, row, read))
                .findFirst();
    }

    /**
     * Gives a row that moved after the backup the values of its record, wherever it has none and the log still has the record. A column
     * that was dropped in between has left nothing else, and a drop by mistake is a common reason for a restore.
     *
     * @param values one for each of the table's columns
     * @return whether it changed any
     */
    boolean fillNulls(Origin origin, @Nullable Object[] values) {
        Projection columns = columnsOf.get(origin.source());
        if (columns == null || !Arrays.asList(values).contains(null)) {
            return false;
        }
        Row record = recordAt(origin.source(), origin, columns).orElse(null);
        boolean filled = false;
        for (int i = 0; record != null && i < columns.size(); i++) {
            int index = table.schema().columns().indexOf(columns.columns().get(i));
            if (values[index] == null && record.get(i) != null) {
                values[index] = record.get(i);
                filled = true;
            }
        }
        return filled;
    }

    private boolean has(String log, Row row, Projection read) {
        Projection columns = Objects.requireNonNull(columnsOf.get(log));
        boolean hasKey = columns.columns().stream().anyMatch(Column::key);
        Row record = recordAt(log, row.origin(), columns).orElse(null);
        if (record == null) {
            return false;
        }
        boolean sharesValue = false;
        boolean lacksValue = false;
        for (int i = 0; i < columns.size(); i++) {
            int index = read.columns().indexOf(columns.columns().get(i));
            if (index < 0 || (hasKey && !columns.columns().get(i).key())) {
                continue;
            }
            if (row.get(index) == null) {
                // The column may have been dropped after the backup, and before the row moved.
                lacksValue |= record.get(i) != null;
            } else if (Objects.deepEquals(record.get(i), row.get(index))) {
                sharesValue = true;
            } else {
                return false;
            }
        }
        return sharesValue || !lacksValue;
    }

    private Optional<Row> recordAt(String log, Origin origin, Projection columns) {
        Source source = table.source(log);
        LaneVector first = losses.firstOf(log);
        int lane = origin.lane();
        if (lane < 0 || lane >= first.size()) {
            return Optional.empty();
        }
        long position = origin.position();
        long start = lane < source.lanes().count() ? source.lanes().start().get(lane) : 0;
        long end = Objects.requireNonNull(ends.get(log)).get(lane);
        if (position < Math.max(start, first.get(lane)) || position >= end) {
            return Optional.empty();
        }
        Block block = lastRead.get(new Lane(log, lane));
        if (block == null
                || position < block.range().from()
                || position >= block.range().to()) {
            block = new Block(LaneRange.of(lane, position, Math.min(end, position + BLOCK_POSITIONS)), new HashMap<>());
            Map<Long, Row> byPosition = block.byPosition();
            FittingRows.readWhile(
                    block.range(), range -> stores.log(table, source).read(range, columns), record -> {
                        byPosition.put(record.position(), record);
                        return true;
                    });
            lastRead.put(new Lane(log, lane), block);
        }
        return Optional.ofNullable(block.byPosition().get(position));
    }
}
