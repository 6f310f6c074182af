package io.fedcat.recovery.salvage;

import io.fedcat.client.Blocking;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.Projection;
import io.fedcat.engines.splits.SalvageNote;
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
import io.fedcat.model.report.ProgressList;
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
import io.fedcat.stores.core.cache.LastCopies;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.load.LoadHistory;
import io.fedcat.workers.publish.FloatScreen;
import io.fedcat.workers.publish.Screening;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Puts a table back into service without the files and log records that are lost. It only gives up, and brings no row back. */
public final class TableSalvager {
    private final WorkerContext context;
    private final TableClient catalog;
    private final Predicate<Source> named;

    /** @param source the only one to mend, if not all */
    public TableSalvager(WorkerContext context, @Nullable String source) {
        this.context = context;
        this.catalog = new TableClient(context);
        this.named = some -> source == null || some.name().equals(source);
    }

    /** It changes nothing. */
    public Losses findLosses() {
        Table table = catalog.table();
        // To a catalog that has gone back, a sound log looks trimmed.
        ConfirmedRows.requireShown(context, table);
        Losses losses = Losses.find(context, table, named);
        losses.requireWholeLogs(context);
        return losses;
    }

    /** Below format level 14 a salvage set no note of its own. */
    public boolean wasSalvagedBefore(Table table) {
        ProgressList notes = catalog.progress();
        return notes.find(SalvageNote.ID).isPresent()
                || table.sources().stream().anyMatch(source -> switch (source.kind()) {
                    case LOG -> false;
                    case ROWS ->
                        IntStream.range(0, source.lanes().count())
                                .anyMatch(lane -> notes.find(GivenUp.noteId(source.name(), lane))
                                        .isPresent());
                    case FILES ->
                        !source.showsAttachedTable()
                                && context.stores().files(table, source).stemsFromASalvage(source.files());
                });
    }

    /**
     * Commits, all at once, a snapshot of what is left in each file store, and a start for each log from which it has its records.
     *
     * @throws CatalogException if the commit is refused. It then has changed no bounds, and may be tried again.
     */
    public void salvage() {
        addLanes(findLosses());
        Table before = catalog.table();
        try (Turns turns = Turns.seize(context, before)) {
            Table table = catalog.table();
            if (table.schema().id() != before.schema().id() || table.restoredAt() != before.restoredAt()) {
                throw ErrorCode.SCHEMA_CHANGED.exception(
                        "expected %s to keep its definition; found another. Run this again", table.name());
            }
            table.sources().stream().filter(named).forEach(source -> secure(table, source));
            ConfirmedRows.requireShown(context, table);
            Losses losses = Losses.find(context, table, named);
            losses.badRecords()
                    .forEach(name -> context.stores()
                            .files(table, table.editStore().orElseThrow())
                            .badRecords()
                            .delete(name));
            List<Change> changes = new ArrayList<>();
            losses.floors().keySet().forEach(log -> changes.addAll(skipTrimmed(turns, losses, table.source(log))));
            losses.files().forEach((name, remains) -> {
                if (!remains.lost().isEmpty()) {
                    changes.add(rebuild(turns, table, table.source(name)));
                }
            });
            if (changes.stream().anyMatch(Fold.class::isInstance)) {
                LoadHistory.doubting(context).ifPresent(changes::add);
            }
            if (!changes.isEmpty() || !losses.graves().isEmpty()) {
                if (table.keyed() || !losses.graves().isEmpty()) {
                    KeyedSalvage.requireResolvable(losses, changes);
                    changes.add(
                            0,
                            KeyedSalvage.editFor(
                                    context.stores(),
                                    losses,
                                    turns.token(table.editStore().orElseThrow(), ClaimKind.EDIT),
                                    Blocking.await(context.client().clock()),
                                    changes));
                }
                changes.addAll(SalvageNotes.of(context, "the table"));
                turns.any().commit(changes, 0, "salvaged the table").ifPresent(refusal -> {
                    throw new CatalogException(refusal);
                });
            }
        }
    }

    /** Whether {@link #replaceDeadFiles} would mend the loss of these dead files. It changes nothing. */
    public boolean canReplaceDeadFiles(Losses losses) {
        return LaterDeaths.find(context, losses.table(), losses.deadFiles()).isPresent();
    }

    /** See {@link LaterDeaths}. */
    public void replaceDeadFiles(Losses losses) {
        try (Turn turn =
                Turn.seize(context, losses.table().editStore().orElseThrow().name(), ClaimKind.EDIT)) {
            LaterDeaths later = LaterDeaths.find(context, turn.table(), losses.deadFiles())
                    .orElseThrow(() -> new MissingDataException(losses.lostDeaths()));
            List<Change> changes = new ArrayList<>(later.stage(context.stores(), turn.token(), turn.level()));
            changes.addAll(SalvageNotes.of(context, "the table"));
            turn.commit(changes, 0, "replaced the lost dead files").ifPresent(refusal -> {
                throw new CatalogException(refusal);
            });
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
        LogEnds now = context.stores().log(table, log).check(Losses.from(losses.firstOf(log.name()), shown));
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
            LaneVector first = losses.firstOf(log.name());
            List<LaneRange> left = ranges.stream()
                    .map(range -> range.onFrom(Math.max(range.from(), first.get(range.lane()))))
                    .toList();
            FloatScreen.require(context.stores().log(table, log), table, log, left);
            if (log.setsAside() && !table.keyed()) {
                Screening.of(context, table, log, turns.token(log, ClaimKind.WRITE), left)
                        .ifPresent(changes::add);
            }
        }
        if (trimmed.isEmpty()) {
            return changes;
        }
        LastCopies cached = new LastCopies(context.stores(), table, log);
        long token = turns.token(log, ClaimKind.MOVE);
        trimmed.forEach(
                range -> cached.rescue(range.lane(), (revision, position) -> position < range.to(), revision -> token));
        changes.add(new HandOff(
                table.name(),
                log.name(),
                turns.token(log, ClaimKind.MOVE),
                table.schema().id(),
                trimmed,
                new Destination.Nowhere(),
                0));
        return changes;
    }

    private Fold rebuild(Turns turns, Table table, Source source) {
        long token = turns.token(source, ClaimKind.WRITE);
        FileStore store = context.stores().files(table, source);
        FileBounds bounds = source.files();
        Snapshot next = store.salvage(token, Projection.all(table, source), bounds);
        long rows = store.count(bounds.with(next, List.of()));
        // Before the commit, or the table would then look like one whose catalog has gone back.
        store.confirm(token, rows);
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
