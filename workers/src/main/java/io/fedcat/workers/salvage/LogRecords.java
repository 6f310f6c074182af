package io.fedcat.workers.salvage;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.MarkChain;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.workers.origin.FittingRows;
import io.fedcat.workers.origin.MappingNotes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Recognises a record of one of a restored table's logs in a row that moved under a name which the table does not know. An origin has
 * only that name, and the catalog that knew its location is lost. So the record must have the row's lane, position and key, or each value
 * that the row has in a table without a key, if it is read by the table's mapping or by one that a mover has noted for that name.
 * A row is thus only ever left out in favour of one that the table is going to show.
 */
final class LogRecords {
    /** Files have a lane's rows mostly in order, so one read serves many questions. */
    private static final int BLOCK_POSITIONS = 1024;

    private final Stores stores;
    private final Losses losses;
    private final Table table;
    private final Map<String, Projection> columnsOf = new HashMap<>();
    private final Map<String, LaneVector> ends = new HashMap<>();
    private final Map<Alias, List<Projection>> notedColumns = new HashMap<>();
    private final Map<Lane, Block> lastRead = new HashMap<>();

    private record Alias(String log, String otherName) {}

    private record Lane(Projection columns, int number) {}

    private record Block(LaneRange range, Map<Long, Row> byPosition) {}

    /** @param oldColumns gives the columns that a source had in the backup */
    LogRecords(Stores stores, Losses losses, Function<Source, Projection> oldColumns) {
        this.stores = stores;
        this.losses = losses;
        this.table = losses.table();
        losses.firsts().forEach((name, first) -> {
            Source log = table.source(name);
            Projection columns = oldColumns.apply(log);
            columnsOf.put(name, columns);
            new MappingNotes(stores.log(table, log), table.catalogId(), table.id())
                    .read()
                    .forEach(note -> notedColumns
                            .computeIfAbsent(new Alias(name, note.source()), any -> new ArrayList<>())
                            .add(asNoted(log, columns.columns(), note.fields())));
            ends.put(name, stores.log(table, log).ends(first.size()));
        });
    }

    /** @param read the columns of the row */
    Optional<String> logThatHas(Row row, Projection read) {
        return losses.firsts().keySet().stream()
                .filter(log -> has(log, Objects.requireNonNull(columnsOf.get(log)), row, read)
                        || notedColumns.getOrDefault(new Alias(log, row.origin().source()), List.of()).stream()
                                .anyMatch(columns -> has(log, columns, row, read)))
                .findFirst();
    }

    /**
     * A row that is left to its log must be there. It cannot be put into the files either, since the log would give its position to another.
     *
     * @throws StoreException if the log ends before the row's position, or has another record there
     */
    void requireInItsLog(Row row, Projection read) {
        Origin origin = row.origin();
        String log = origin.source();
        requireReached(origin);
        if (contradicts(Objects.requireNonNull(columnsOf.get(log)), row, read)
                && notedColumns.getOrDefault(new Alias(log, log), List.of()).stream()
                        .allMatch(columns -> contradicts(columns, row, read))) {
            throw new StoreException(
                    ("expected lane %1$d of '%2$s' to have, at the position %3$d, the record of the row that moved from there after the backup;"
                                    + " found another record. If the log was moved since: fedcat table relocate %4$s %2$s LOCATION --no-check."
                                    + " If you have remapped a column since the restore, undo that. If the log went back or was replaced:"
                                    + " fedcat table detach %4$s %2$s --discard. Then run this again."
                                    + " Afterwards a detached log can be attached under another name, from the first record that the table lacks")
                            .formatted(origin.lane(), log, origin.position(), table.name()));
        }
    }

    /** Only a key tells in a table that has one, since the other values may have been corrected. */
    private boolean contradicts(Projection columns, Row row, Projection read) {
        boolean hasKey = table.schema().columns().stream().anyMatch(Column::key);
        Row record = recordAt(row.origin().source(), row.origin(), columns).orElse(null);
        for (int i = 0; record != null && i < columns.size(); i++) {
            Column column = columns.columns().get(i);
            int index = read.columns().indexOf(column);
            Object value = index < 0 || (hasKey && !column.key()) ? null : row.get(index);
            if (value != null && !mayBeSame(value, record.get(i))) {
                return true;
            }
        }
        return false;
    }

    /** The column may have been a float when the row moved. */
    private static boolean mayBeSame(Object moved, @Nullable Object recorded) {
        return Objects.deepEquals(moved, recorded)
                || ((moved instanceof Double || moved instanceof Float)
                        && recorded instanceof Number number
                        && Math.abs(((Number) moved).floatValue() - number.floatValue())
                                <= Math.ulp(number.floatValue()));
    }

    private void requireReached(Origin origin) {
        long end = Objects.requireNonNull(ends.get(origin.source())).get(origin.lane());
        if (origin.position() >= end) {
            throw new StoreException(
                    ("expected lane %1$d of '%2$s' to have the position %3$d, since its row moved after the backup; found that it ends at %4$d."
                                    + " If the log was moved since: fedcat table relocate %5$s %2$s LOCATION --no-check."
                                    + " If it has lost those records: fedcat table detach %5$s %2$s --discard. Then run this again")
                            .formatted(origin.lane(), origin.source(), origin.position(), end, table.name()));
        }
    }

    /** A column that the noted mapping lacks had been dropped, so no row has a value of it to compare. */
    private Projection asNoted(Source log, List<Column> columns, List<Field> noted) {
        Map<Integer, Field> byColumn = noted.stream().collect(Collectors.toMap(Field::column, field -> field));
        List<Field> mapping = log.mapping().stream()
                .map(own -> byColumn.getOrDefault(own.column(), own))
                .toList();
        return Projection.of(
                table,
                log.with(mapping, MarkChain.NONE),
                columns.stream()
                        .filter(column -> byColumn.containsKey(column.id()))
                        .toList());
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

    /**
     * As {@link #fillNulls}, for a row that had left its log before the backup. Its nulls may be corrections, so only the dropped columns
     * are filled. Nothing says any more how its record was read then, so each must have had its field since the log was attached.
     *
     * @param row with a value for each of the table's columns
     * @return the row, if it changed any
     */
    Optional<Row> fillDropped(Row row, Collection<String> dropped) {
        String log = row.origin().source();
        Projection columns = columnsOf.get(log);
        if (columns == null) {
            return Optional.empty();
        }
        Source source = table.source(log);
        long attachedAt =
                columns.fields().stream().mapToLong(Field::since).min().orElse(0);
        Row record = recordThatHadMoved(log, row.origin(), columns)
                .filter(some -> matches(some, columns, row, Projection.all(table, source)))
                .orElse(null);
        List<@Nullable Object> values = new ArrayList<>(row.values());
        boolean filled = false;
        for (int i = 0; record != null && i < columns.size(); i++) {
            Column column = columns.columns().get(i);
            Field field = columns.fields().get(i);
            int index = table.schema().columns().indexOf(column);
            boolean isAsAttached = field.exposed() && field.keptFrom() == null && field.since() == attachedAt;
            if (isAsAttached && dropped.contains(column.name()) && values.get(index) == null && record.get(i) != null) {
                values.set(index, record.get(i));
                filled = true;
            }
        }
        return filled ? Optional.of(row.with(values)) : Optional.empty();
    }

    /** The table does not need such a record, so its loss stops nothing. */
    private Optional<Row> recordThatHadMoved(String log, Origin origin, Projection columns) {
        try {
            return recordAt(log, origin, columns, 0);
        } catch (MissingDataException gone) {
            return Optional.empty();
        }
    }

    private boolean has(String log, Projection columns, Row row, Projection read) {
        return recordAt(log, row.origin(), columns)
                .filter(record -> matches(record, columns, row, read))
                .isPresent();
    }

    private static boolean matches(Row record, Projection columns, Row row, Projection read) {
        boolean hasKey = columns.columns().stream().anyMatch(Column::key);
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
        LaneVector start = table.source(log).lanes().start();
        int lane = origin.lane();
        return recordAt(log, origin, columns, lane >= 0 && lane < start.size() ? start.get(lane) : 0);
    }

    private Optional<Row> recordAt(String log, Origin origin, Projection columns, long start) {
        Source source = table.source(log);
        LaneVector first = losses.firstOf(log);
        int lane = origin.lane();
        if (lane < 0 || lane >= first.size()) {
            return Optional.empty();
        }
        long position = origin.position();
        long end = Objects.requireNonNull(ends.get(log)).get(lane);
        if (position < Math.max(start, first.get(lane)) || position >= end) {
            return Optional.empty();
        }
        Block block = lastRead.get(new Lane(columns, lane));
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
            lastRead.put(new Lane(columns, lane), block);
        }
        return Optional.ofNullable(block.byPosition().get(position));
    }
}
