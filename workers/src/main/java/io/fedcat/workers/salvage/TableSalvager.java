package io.fedcat.workers.salvage;

import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.LogEnds;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.RowReader;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.ingest.IngestNotes;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.StrandedRows;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Untouched;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Puts a table back into service without the files and log records that are lost. It must come before the {@link Salvager} of any
 * lane, because it also brings back the rows of an {@link Untouched} table, which a lane's salvage would touch.
 */
public final class TableSalvager {
    private final WorkerContext context;
    private final TableClient catalog;
    private final Predicate<Source> named;
    private final boolean ignoresOtherStores;

    /**
     * @param recovered how many rows were brought back
     * @param remarks what an operator should know of those
     * @param positionsLeftOut for a row store, how many it no longer had at the start of its lanes. Their rows may have come back.
     */
    public record Result(long recovered, List<String> remarks, Map<String, Long> positionsLeftOut) {}

    /** @param source the only one to mend, if not all. An untouched table is always mended as a whole. */
    public TableSalvager(WorkerContext context, @Nullable String source) {
        this(context, source, false);
    }

    /** @param ignoresOtherStores whether to give up the rows in the {@link #otherStores} */
    public TableSalvager(WorkerContext context, @Nullable String source, boolean ignoresOtherStores) {
        this.ignoresOtherStores = ignoresOtherStores;
        this.context = context;
        this.catalog = new TableClient(context);
        this.named = some -> source == null || some.name().equals(source);
    }

    /** The sources that are to be mended. */
    public Predicate<Source> scopeIn(Table table) {
        return Untouched.is(table) ? any -> true : named;
    }

    /** It changes nothing. */
    public Losses findLosses() {
        Table table = catalog.table();
        // To a catalog that has gone back, a sound log looks trimmed.
        ConfirmedRows.requireShown(context, table);
        Losses losses = Losses.find(context, table, scopeIn(table));
        losses.requireWholeLogs(context);
        return losses;
    }

    /**
     * Whether a salvage would bring rows back although every store has what the table shows, as after a lost log was detached. It changes
     * nothing.
     *
     * @throws StoreException if a salvage would stop, since the rows may be in a place that the table does not know
     */
    public boolean findsRowsToBringBack(Losses losses) {
        Table table = losses.table();
        requireAllStores(table);
        if (!losses.bringsRowsBack()) {
            return false;
        }
        // Writers wait for a salvage because of such rows, so it must run even if it then takes none of them.
        if (StrandedRows.findSource(context, table).isPresent()) {
            return true;
        }
        Recovery trial = new Recovery(context, losses, new SurvivingRows(context, table, false));
        return losses.files().keySet().stream().anyMatch(files -> {
            try (RowReader rows = trial.rowsFor(table.source(files))) {
                return rows.next() != null;
            }
        });
    }

    /** Says, for people, where the restore of an older backup has left rows that a salvage does not take. */
    public List<String> snapshotsOfOlderRestores(Losses losses) {
        return losses.bringsRowsBack() ? Lineage.of(context, losses.table()).describeOthers() : List.of();
    }

    /** Says, for people, to which stores and fields rows may have moved after the backup without the table's knowing, and how to tell it. */
    public List<String> otherStores(Table table) {
        return Untouched.is(table) ? OtherPlaces.find(context, table).describe() : List.of();
    }

    /** Says, for people, where the rows of snapshots that are lost may still be found. */
    public List<String> spareSnapshots(Losses losses) {
        Table table = losses.table();
        String advice = Untouched.is(table)
                ? ""
                : ". To have them brought back, first back this catalog up, restore that backup and accept the table";
        return losses.files().entrySet().stream()
                .filter(store -> store.getValue().lacksSnapshot())
                .map(store -> table.source(store.getKey()))
                .flatMap(source -> context
                        .stores()
                        .files(table, source)
                        .fullestSnapshot(any -> true, Projection.of(table, source, List.of()))
                        .stream())
                .map(spare -> "the fullest snapshot that is left is %s, in which any Iceberg reader finds %d rows%s"
                        .formatted(spare.metadata(), spare.remains().rows(), advice))
                .toList();
    }

    /**
     * Commits, all at once, a snapshot of what is left in each file store, and a start for each log from which it has its records.
     *
     * @param keepLastWrite what the salvage of each lane will be told
     * @throws CatalogException if the commit is refused. It then has changed no bounds, and may be tried again.
     */
    public Result salvage(boolean keepLastWrite) {
        Losses expected = findLosses();
        requireAllStores(expected.table());
        addLanes(expected);
        Table before = catalog.table();
        try (Turns turns = Turns.seize(context, before)) {
            Table table = catalog.table();
            if (table.schema().id() != before.schema().id() || table.restoredAt() != before.restoredAt()) {
                throw ErrorCode.SCHEMA_CHANGED.exception(
                        "expected %s to keep its definition; found another. Run this again", table.name());
            }
            table.sources().stream().filter(scopeIn(table)).forEach(source -> secure(table, source));
            ConfirmedRows.requireShown(context, table);
            Losses losses = Losses.find(context, table, scopeIn(table));
            List<Change> changes = new ArrayList<>();
            losses.floors().keySet().forEach(log -> changes.addAll(skipTrimmed(turns, losses, table.source(log))));
            SurvivingRows survivors = new SurvivingRows(context, table, keepLastWrite);
            Optional<Recovery> recovery = Optional.of(losses)
                    .filter(Losses::bringsRowsBack)
                    .map(found -> new Recovery(context, found, survivors));
            losses.files().forEach((name, remains) -> {
                if (recovery.isPresent() || !remains.lost().isEmpty()) {
                    changes.add(rebuild(turns, table, table.source(name), recovery));
                }
            });
            long recovered = recovery.map(Recovery::recovered).orElse(0L);
            Map<String, Long> leftOut = new HashMap<>();
            for (Source source : table.sources()) {
                // If no row came back, a better copy of the row store may still fill those positions.
                if (source.kind() == SourceKind.ROWS
                        && recovery.isPresent()
                        && (recovered > 0 || survivors.mustAnyLeave(source))) {
                    changes.addAll(leaveLanes(turns, table, source, survivors.leaving(source)));
                    leftOut.put(source.name(), survivors.countGone(source));
                }
            }
            if (!changes.isEmpty()) {
                changes.addAll(IngestNotes.doubting(context, "the table has been salvaged since"));
                turns.any().commit(changes, recovered, "salvaged the table").ifPresent(refusal -> {
                    throw new CatalogException(refusal);
                });
            }
            return new Result(recovered, recovery.map(Recovery::remarks).orElse(List.of()), leftOut);
        }
    }

    private void requireAllStores(Table table) {
        List<String> others = ignoresOtherStores ? List.of() : otherStores(table);
        if (!others.isEmpty()) {
            throw new StoreException(
                    ("nothing was changed, because %s may not know where its rows and values were put after the backup. %s. Then run"
                                    + " the salvage again. If such a store is gone, or the table is right as it is,"
                                    + " add --ignore-other-stores")
                            .formatted(table.name(), String.join(". ", others)));
        }
    }

    /** A publisher would add them later, and then find their first records gone. */
    private void addLanes(Losses losses) {
        losses.floors().forEach((log, floor) -> {
            Table table = catalog.table();
            int count = table.source(log).lanes().count();
            if (floor.size() > count) {
                catalog.save(List.of(new AddLanes(
                        table.name(), table.schema().id(), log, count, LaneVector.zeros(floor.size() - count))));
            }
        });
    }

    /** No other catalog's collector, and no other table's, may free more once the losses have been counted. */
    private void secure(Table table, Source source) {
        context.stores().takeOverIfRestored(table, source);
        if (source.kind() == SourceKind.LOG) {
            context.stores().join(table, source, table.schema().id());
        }
    }

    private List<Change> skipTrimmed(Turns turns, Losses losses, Source log) {
        List<LaneRange> trimmed = losses.trimmed(log.name());
        List<Integer> unpublished =
                losses.unpublished(log.name()).stream().map(LaneRange::lane).toList();
        Table table = losses.table();
        LaneBounds shown = log.lanes();
        // What is left must still be what was published.
        LogEnds now = context.stores().log(table, log).check(Losses.from(losses.nextStartOf(log.name()), shown));
        List<Change> changes = new ArrayList<>();
        if (!unpublished.isEmpty()) {
            List<LaneRange> ranges = unpublished.stream()
                    .map(lane -> new LaneRange(
                            lane,
                            shown.end().get(lane),
                            now.end().get(lane),
                            now.revision().get(lane)))
                    .toList();
            changes.add(new Publish(
                    table.name(),
                    log.name(),
                    turns.token(log, ClaimKind.WRITE),
                    table.schema().id(),
                    ranges,
                    now.identity()));
        }
        if (trimmed.isEmpty()) {
            return changes;
        }
        changes.add(new HandOff(
                table.name(),
                log.name(),
                turns.token(log, ClaimKind.MOVE),
                table.schema().id(),
                trimmed,
                new Destination.Nowhere(),
                // Where rows are brought back, nothing tells any more which of the other positions had a record.
                losses.bringsRowsBack() ? RowCounts.UNCOUNTED : 0));
        return changes;
    }

    /** It is in the commit that brings their rows back, so that no copy of the row store that is put back can show them again. */
    private static List<Change> leaveLanes(Turns turns, Table table, Source rows, List<LaneRange> ranges) {
        return ranges.isEmpty()
                ? List.of()
                : List.of(new HandOff(
                        table.name(),
                        rows.name(),
                        turns.token(rows, ClaimKind.MOVE),
                        table.schema().id(),
                        ranges,
                        new Destination.Nowhere()));
    }

    private Fold rebuild(Turns turns, Table table, Source source, Optional<Recovery> recovery) {
        long token = turns.token(source, ClaimKind.WRITE);
        FileStore store = context.stores().files(table, source);
        FileBounds bounds = source.files();
        Snapshot next;
        try (RowReader added = recovery.map(some -> some.rowsFor(source)).orElseGet(() -> RowReader.of(List.of()))) {
            next = store.salvage(token, Projection.all(table, source), bounds, added);
        }
        long rows = store.count(next);
        if (rows < store.confirmedRows(token)) {
            // Before the commit, or the table would then look like one whose catalog has gone back.
            store.confirm(token, rows);
        }
        return new Fold(
                table.name(),
                source.name(),
                token,
                table.schema().id(),
                bounds.snapshot() == null ? null : bounds.snapshot().id(),
                bounds.manifests().stream().map(Manifest::path).toList(),
                next.id(),
                next.metadata());
    }
}
