package io.fedcat.workers.salvage;

import static io.fedcat.client.Blocking.await;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.report.RestoreList;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.SpareSnapshot;
import io.fedcat.stores.Stores;
import io.fedcat.stores.error.DamagedRecordException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.origin.FittingRows;
import io.fedcat.workers.origin.Origins;
import io.fedcat.workers.origin.PlaceNotes;
import io.fedcat.workers.turn.Untouched;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that an {@link Untouched} table lacks among those that its stores were given after the backup: in the fullest spare
 * snapshot, in the row stores' later positions, and in what the logs still have below their floors. It never reads a file that no snapshot lists, which may be a refused hand-off's.
 */
final class Recovery {
    private final Stores stores;
    private final Table table;
    private final Losses losses;
    private final List<RestoreList.Restore> restores;
    private final RowCounts counts;
    private final Lineage lineage;
    private final Set<PlaceNotes.Named> notedColumns;

    /** Of the rows that the table will show anyway, and of those that have been brought back. */
    private final Origins present = new Origins();

    private final SurvivingRows survivors;
    private final Set<String> remarks = new TreeSet<>();
    private final LogRecords logRecords;
    private int fileStoresAsked;
    private long recovered;

    /**
     * @param losses of all of the table's sources
     * @param survivors gives the rows that a lane of a row store will have after its own salvage
     */
    Recovery(WorkerContext context, Losses losses, SurvivingRows survivors) {
        this.survivors = survivors;
        this.stores = context.stores();
        this.table = losses.table();
        this.losses = losses;
        this.restores = await(context.client().cluster().restores(null)).restores();
        this.counts = await(context.client().rowCounts(table.name()));
        this.notedColumns = OtherPlaces.find(context, table).columns();
        this.logRecords = new LogRecords(stores, losses, this::oldColumns);
        this.lineage = Lineage.of(context, table);
        losses.files().forEach((name, remains) -> {
            Source source = table.source(name);
            Projection none = Projection.of(table, source, List.of());
            remains.files()
                    .forEach(file -> present.addAll(stores.files(table, source).read(file, none)));
        });
        for (Source source : rowStores()) {
            for (int lane = 0; lane < source.lanes().count(); lane++) {
                if (!survivors.mustLeave(source, lane)) {
                    present.addAll(readSurvivors(source, lane, oldColumns(source)));
                }
            }
        }
    }

    /** The rows to add to one of the file stores, with a value for each column. The last to ask also gets those of the lanes. */
    RowReader rowsFor(Source files) {
        List<LongPredicate> catalogs = lineage.catalogsThatWentOn(stores.files(table, files));
        List<Supplier<RowReader>> parts = new ArrayList<>();
        List<SpareSnapshot> spares = catalogs.stream()
                .flatMap(catalog -> sparesOf(files, catalog).stream())
                .distinct()
                // A row's first copy is taken, and only some of the catalogs may have dropped a column.
                .sorted(Comparator.comparingInt(spare -> spare.absentColumns().size()))
                .toList();
        spares.forEach(this::requireFit);
        for (SpareSnapshot spare : spares) {
            List<Supplier<RowReader>> own = partsOf(files, spare);
            parts.add(() -> refilled(
                    droppedFrom(spare, files, spares).fill(RowReader.concat(own, Supplier::get)),
                    spare.absentColumns()));
        }
        // A row's copy in any file store is its latest, and may have been corrected.
        if (++fileStoresAsked == losses.files().size()) {
            parts.addAll(partsOfLanes(token -> catalogs.stream().anyMatch(catalog -> catalog.test(token))));
        }
        return RowReader.concat(parts, Supplier::get);
    }

    /**
     * A catalog's fullest snapshot has all of its rows, unless it lost some. Those that the backup had given up must stay out, and
     * those that moved after a later loss are only in smaller snapshots.
     */
    private List<SpareSnapshot> sparesOf(Source files, LongPredicate isOfTheCatalog) {
        Snapshot backedUp = files.files().snapshot();
        long salvagedAt =
                backedUp == null ? 0 : stores.files(table, files).lastKeptUpTo(Snapshot.tokenIn(backedUp.metadata()));
        Optional<SpareSnapshot> next = fullestOf(files, isOfTheCatalog.and(token -> token >= salvagedAt))
                .or(() -> fullestOf(files, isOfTheCatalog));
        List<SpareSnapshot> spares = new ArrayList<>();
        while (next.isPresent()) {
            SpareSnapshot spare = next.get();
            if (spares.isEmpty()
                    || spare.remains().rows()
                            < spares.get(spares.size() - 1).remains().rows()) {
                spares.add(spare);
            }
            next = fullestOf(files, isOfTheCatalog.and(token -> token > Snapshot.tokenIn(spare.metadata())));
        }
        return spares;
    }

    private Optional<SpareSnapshot> fullestOf(Source files, LongPredicate isOfTheCatalog) {
        FileStore store = stores.files(table, files);
        return store.fullestSnapshot(isOfTheCatalog, oldColumns(files)).map(fullest -> {
            long token = Snapshot.tokenIn(fullest.metadata());
            return store.fullestSnapshot(other -> other == token, columnsKnownTo(token, files))
                    .orElse(fullest);
        });
    }

    private List<Supplier<RowReader>> partsOf(Source files, SpareSnapshot spare) {
        FileStore store = stores.files(table, files);
        Projection columns = columnsKnownTo(Snapshot.tokenIn(spare.metadata()), files);
        Set<String> shown = Objects.requireNonNull(losses.files().get(files.name())).files().stream()
                .map(DataFile::path)
                .collect(Collectors.toSet());
        return spare.remains().files().stream()
                .filter(file -> !shown.contains(file.path()))
                .<Supplier<RowReader>>map(file -> () -> lacking(store.read(file, columns), columns))
                .toList();
    }

    private DroppedValues droppedFrom(SpareSnapshot spare, Source files, List<SpareSnapshot> spares) {
        List<DroppedValues.Donor> donors = new ArrayList<>();
        for (SpareSnapshot other : spares) {
            List<Column> wanted = columnsKnownTo(Snapshot.tokenIn(other.metadata()), files).columns().stream()
                    .filter(column -> spare.absentColumns().contains(column.name())
                            && !other.absentColumns().contains(column.name()))
                    .toList();
            if (!wanted.isEmpty()) {
                Projection columns = Projection.of(table, files, wanted);
                other.remains().files().forEach(file -> donors.add(new DroppedValues.Donor(file, columns)));
            }
        }
        return new DroppedValues(stores.files(table, files), table.schema().columns(), donors);
    }

    private List<Supplier<RowReader>> partsOfLanes(LongPredicate wentOnFromTheBackup) {
        List<Supplier<RowReader>> parts = new ArrayList<>();
        for (Source source : rowStores()) {
            RowStore rows = stores.rows(table, source);
            IntStream.range(0, source.lanes().count())
                    .filter(lane -> survivors.mustLeave(source, lane))
                    .forEach(lane -> {
                        Projection left = without(rows.collectedFields(lane), oldColumns(source), source);
                        remarks.add(
                                "rows of '%s' that had lost a column were moved to the files, and can no longer be corrected"
                                        .formatted(source.name()));
                        List<String> dropped = oldColumns(source).columns().stream()
                                .filter(column -> !left.columns().contains(column))
                                .map(Column::name)
                                .toList();
                        parts.add(() -> refilled(lacking(readSurvivors(source, lane, left), left), dropped));
                    });
            rows.writtenAfterBackup(source.lanes()).stream()
                    .filter(range -> wentOnFromTheBackup.test(range.revision()))
                    .forEach(range -> {
                        Projection old = without(
                                rows.collectedFields(range.lane()), columnsKnownTo(range.revision(), source), source);
                        remarkOnDamage(source, range, old);
                        requireOnlyFloats(source, old, doubles -> rows.readSurvivors(range, true, doubles));
                        parts.add(() -> lacking(rows.readSurvivors(range, true, old), old));
                    });
        }
        // These come last, since the other copies may have been corrected.
        for (String log : losses.floors().keySet()) {
            Source source = table.source(log);
            Projection old = oldColumns(source);
            losses.endangered(log)
                    .forEach(range ->
                            parts.add(() -> lacking(stores.log(table, source).read(range, old), old)));
        }
        return parts;
    }

    /** Nothing could mend these positions, so they must not stop the salvage. That of another backup may have erased their rows. */
    private void remarkOnDamage(Source source, LaneRange later, Projection columns) {
        try {
            FittingRows.readAll(later, range -> stores.rows(table, source).read(range, columns));
        } catch (DamagedRecordException e) {
            remarks.add(
                    ("lane %d of '%s' has missing or damaged rows among those that came after the backup, from position %d on."
                                    + " They were left out, unless another store had them")
                            .formatted(later.lane(), source.name(), e.position()));
        }
    }

    private RowReader readSurvivors(Source source, int lane, Projection columns) {
        requireOnlyFloats(source, columns, doubles -> survivors.read(source, lane, doubles));
        return survivors.read(source, lane, columns);
    }

    /** A row store keeps floats and doubles alike, so the values of a column that was widened after the backup would just be rounded. */
    private void requireOnlyFloats(Source source, Projection columns, Function<Projection, RowReader> read) {
        Projection doubles = Projection.ofFloatsAsDoubles(table, source, columns.columns());
        if (doubles.size() == 0) {
            return;
        }
        try (RowReader rows = read.apply(doubles)) {
            for (Row row = rows.next(); row != null; row = rows.next()) {
                for (int i = 0; i < doubles.size(); i++) {
                    if (row.get(i) instanceof Double value && Double.compare(value, value.floatValue()) != 0) {
                        throw new StoreException(
                                "expected '%s' to have only floats in '%s'; found a double, as after a widening. Run fedcat schema widen-column first"
                                        .formatted(doubles.columns().get(i).name(), source.name()));
                    }
                }
            }
        }
    }

    /** To fail on a column that was dropped after the backup would leave only the way of dropping it again, with all its other values. */
    private Projection without(Set<String> collectedFields, Projection columns, Source source) {
        List<Column> left = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            Column column = columns.columns().get(i);
            if (collectedFields.contains(columns.fields().get(i).name()) && !column.key()) {
                noteDropped(column.name());
            } else {
                left.add(column);
            }
        }
        return Projection.of(table, source, left);
    }

    long recovered() {
        return recovered;
    }

    /** What an operator should know of the rows that were read. */
    List<String> remarks() {
        return List.copyOf(remarks);
    }

    private void requireFit(SpareSnapshot spare) {
        if (!spare.misfitColumns().isEmpty()) {
            throw new StoreException(
                    "expected the table's columns to hold the values of %s; found that it has %s. Run fedcat schema widen-column first"
                            .formatted(spare.metadata(), String.join(", ", spare.misfitColumns())));
        }
        spare.absentColumns().forEach(this::noteDropped);
    }

    private void noteDropped(String column) {
        remarks.add("the column '%s' was dropped after the backup, so rows that were brought back may lack its values"
                .formatted(column));
    }

    private Projection oldColumns(Source source) {
        return columnsKnownTo(table.restoredAt() - 1, source);
    }

    /** The columns that the table shares with the catalog that issued a token, however many restores have followed. */
    private Projection columnsKnownTo(long token, Source source) {
        long end = restores.stream()
                .mapToLong(RestoreList.Restore::version)
                .filter(version -> version > token)
                .reduce(table.restoredAt(), Math::min);
        return Projection.of(table, source, new SharedColumns(table, end, notedColumns).in(source));
    }

    private RowReader lacking(RowReader rows, Projection read) {
        int[] indexes = table.schema().columns().stream()
                .mapToInt(read.columns()::indexOf)
                .toArray();
        return new RowReader() {
            @Override
            public @Nullable Row next() {
                Row row = rows.next();
                while (row != null && !(belongsInFiles(row, read) && present.add(row.origin()))) {
                    row = rows.next();
                }
                if (row == null) {
                    return null;
                }
                recovered++;
                @Nullable Object[] values = new Object[indexes.length];
                for (int i = 0; i < indexes.length; i++) {
                    values[i] = indexes[i] < 0 ? null : row.get(indexes[i]);
                }
                if (read.kind() != SourceKind.LOG && logRecords.fillNulls(row.origin(), values)) {
                    remarks.add("values that rows had lost since the backup were taken from their records in the log");
                }
                return Row.of(row.origin(), row.position(), values);
            }

            @Override
            public void close() {
                rows.close();
            }
        };
    }

    /** It comes last, since any other copy of a value may have been corrected. */
    private RowReader refilled(RowReader rows, List<String> droppedColumns) {
        return droppedColumns.isEmpty()
                ? rows
                : new RowReader() {
                    @Override
                    public @Nullable Row next() {
                        Row row = rows.next();
                        Optional<Row> filled =
                                row == null ? Optional.empty() : logRecords.fillDropped(row, droppedColumns);
                        if (filled.isPresent()) {
                            remarks.add(
                                    "values of %s were taken from the log, so corrections of them are undone, also those from before the backup"
                                            .formatted(droppedColumns));
                        }
                        return filled.orElse(row);
                    }

                    @Override
                    public void close() {
                        rows.close();
                    }
                };
    }

    private boolean belongsInFiles(Row row, Projection read) {
        Origin origin = row.origin();
        Source source = table.find(origin.source())
                .filter(some -> some.kind() != SourceKind.FILES)
                .orElse(null);
        if (source == null) {
            boolean isKnown = table.find(origin.source()).isPresent()
                    || counts.formerSources().stream()
                            .anyMatch(former -> former.gave(origin.source(), origin.lane(), origin.position()));
            Optional<String> log = isKnown ? Optional.empty() : logRecords.logThatHas(row, read);
            if (log.isPresent()) {
                remarks.add(
                        "'%s' seems to have been another name of '%s', so the records that the log still has were taken from there"
                                .formatted(origin.source(), log.get()));
                return false;
            }
            remarks.add(
                    ("rows were brought back that came from '%s', which the table does not have. Attaching it at positions"
                                    + " that had moved would show them twice")
                            .formatted(origin.source()));
            return true;
        }
        LaneBounds lanes = source.lanes();
        boolean hasLane = origin.lane() < lanes.count();
        if (source.kind() == SourceKind.LOG) {
            boolean hasLeftTheLog = !hasLane
                    || origin.position()
                            < Math.max(
                                    lanes.start().get(origin.lane()),
                                    losses.nextStartOf(source.name()).get(origin.lane()));
            if (!hasLeftTheLog) {
                logRecords.requireInItsLog(row, read);
            }
            return hasLeftTheLog;
        }
        // The lane will give later positions to other rows.
        boolean wasBackedUp = hasLane && origin.position() < lanes.end().get(origin.lane());
        if (!wasBackedUp) {
            remarks.add("rows that were written straight to '%s' after the backup were left out. Send them again"
                    .formatted(source.name()));
        }
        return wasBackedUp;
    }

    private List<Source> rowStores() {
        return table.sources().stream()
                .filter(source -> source.kind() == SourceKind.ROWS)
                .toList();
    }
}
