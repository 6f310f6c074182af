package io.fedcat.workers.collect;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.report.RowCounts.FormerSource;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Store;
import io.fedcat.stores.Tenancy;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.RowTooLongException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.OriginRun;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.RowReader;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.origin.FittingRows;
import io.fedcat.workers.origin.Origins;
import io.fedcat.workers.turn.TableClient;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog believes a mover about what it has copied. So before the collector frees what has left a log or a row store, this looks
 * for each of those rows in the rest of the table, and has the store keep any that are missing until a discard. It checks all that has
 * moved, without waiting for the horizon, since the copies are then the newest rows and the quickest to find.
 */
final class CopyCheck {
    /** In place of a position. */
    private static final long NONE = Long.MAX_VALUE;

    /** Rows of other logs, and those that have moved since the cut, lie among the copies. */
    private static final int NEWEST_ROWS_PER_POSITION = 4;

    private final WorkerContext context;
    private final TableClient catalog;

    /** By source, how far this process has checked under one schema. */
    private final Map<String, LaneVector> checked = new HashMap<>();

    /** By log, what this process has checked, but could not note there. */
    private final Map<String, LaneBounds> unnoted = new HashMap<>();

    private final Set<Retention.Departed> triedFormerLogs = new HashSet<>();

    private long schemaId;

    CopyCheck(WorkerContext context) {
        this.context = context;
        this.catalog = new TableClient(context);
    }

    /**
     * @param table read after the retention
     * @throws StoreException if it could not tell, so that nothing of the source may be freed
     */
    void keepUncopied(Table table, Source source, Retention retention) {
        LaneVector start = source.lanes().start();
        LaneVector known = checkedOf(table, source, retention);
        if (!known.hasReached(start)) {
            if (source.kind() == SourceKind.LOG) {
                checkLog(table, source, known, retention);
            } else {
                checkRows(table, source, context.stores().rows(table, source), known, retention);
            }
            checked.put(source.name(), start);
        }
    }

    /**
     * Whether all that has left the table's logs has been looked for, and the next collector would know that. Until then a row store must keep its deleted rows, or their
     * records would pass for ones that a mover did not copy.
     */
    boolean hasCheckedLogs(Table table, Retention retention) {
        return table.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG)
                .allMatch(log ->
                        checkedOf(table, log, retention).hasReached(log.lanes().start()) && isNoted(table, log));
    }

    private boolean isNoted(Table table, Source log) {
        Optional.ofNullable(unnoted.get(log.name()))
                .ifPresent(shown -> noteChecked(context.stores().log(table, log), log.with(shown)));
        return !unnoted.containsKey(log.name());
    }

    /**
     * Checks the logs that were detached, without waiting for the horizon, since the search needs the deleted rows that a row store is
     * about to free. One that cannot be asked is left to {@link #keepUncopied(Table, Retention.Departed, Store, Retention)}.
     */
    void keepUncopiedInFormerLogs(Table table, Retention retention) {
        Set<Retention.Departed> logs = Stream.concat(
                        retention.stores().stream()
                                .map(store -> new Retention.Departed(
                                        0, 0, store.tableId(), store.source(), store.kind(), store.location())),
                        retention.departed().stream())
                .filter(log -> log.kind() == SourceKind.LOG && log.tableId() == table.id() && !log.freed())
                .filter(log -> table.find(log.source()).isEmpty())
                .collect(Collectors.toSet());
        triedFormerLogs.retainAll(logs);
        for (Retention.Departed log : logs) {
            try {
                // A log may have been detached because it is dead, and must not hold up every round.
                if (triedFormerLogs.add(log)) {
                    checkFormerLog(table, log, retention);
                }
            } catch (StoreException reportedWhenItIsVacated) {
                // Its hold keeps the records until then.
            }
        }
    }

    /**
     * For a source that was detached from the table, and is about to be vacated. The rows that it still showed were given up.
     *
     * @throws StoreException if it could not tell, so that nothing of the source may be freed
     */
    void keepUncopied(Table table, Retention.Departed source, Store store, Retention retention) {
        if (store instanceof LogStore) {
            checkFormerLog(table, source, retention);
        } else if (store instanceof RowStore rows) {
            LaneBounds moved = boundsAtDeparture(source, rows, retention);
            LaneVector first = LaneVector.of(IntStream.range(0, moved.count())
                    .mapToLong(lane -> moved.start().get(lane) == 0 ? 0 : firstLeftIn(rows, lane))
                    .toArray());
            checkRows(table, asSource(source, moved), rows, first, retention);
        }
    }

    /** An earlier release did not record what a row store had handed off, so all of its rows are looked for. */
    private static LaneBounds boundsAtDeparture(Retention.Departed source, RowStore store, Retention retention) {
        Retention.Shown shown = source.shown();
        LaneVector start = shown == null || shown.start().size() == 0 ? endsOf(store, retention) : shown.start();
        long revision = shown == null ? Long.MAX_VALUE : shown.token();
        return new LaneBounds(
                start,
                start,
                LaneVector.of(
                        LongStream.generate(() -> revision).limit(start.size()).toArray()));
    }

    private static LaneVector endsOf(RowStore store, Retention retention) {
        Set<Integer> lanes = store.confirmedRevisions(retention.version()).keySet();
        long[] ends = new long[lanes.stream().mapToInt(lane -> lane + 1).max().orElse(0)];
        for (int lane : lanes) {
            CopySearch.readWholeLane(store, lane, run -> {
                ends[lane] = Math.max(ends[lane], run.position() + run.length());
                return true;
            });
        }
        return LaneVector.of(ends);
    }

    private static long firstLeftIn(RowStore store, int lane) {
        try {
            return store.firstPosition(lane);
        } catch (MissingDataException vacatedAlready) {
            return NONE;
        }
    }

    private void checkFormerLog(Table table, Retention.Departed departed, Retention retention) {
        List<FormerSource> all = catalog.rowCounts().stream()
                .filter(counts -> counts.tableId() == table.id())
                .flatMap(counts -> counts.formerSources().stream())
                .toList();
        List<FormerSource> formers = all.stream()
                .filter(former -> former.name().equals(departed.source())
                        && former.takenBelow().size() > 0)
                .filter(former -> !former.takenFrom()
                        .edit(former.takenBelow().size())
                        .build()
                        .hasReached(former.takenBelow()))
                .toList();
        for (FormerSource former : formers) {
            LaneVector end = former.takenBelow();
            Source source = asSource(departed, new LaneBounds(end, end, LaneVector.EMPTY, former.identity()));
            LogStore log = context.stores().log(table, source);
            try {
                if (!log.ends(end.size()).hasReached(end)) {
                    continue;
                }
            } catch (MissingDataException goneOrReplaced) {
                continue;
            }
            // The catalog may no longer say where it was attached, but a hold shows what was never let go.
            Optional<LaneVector> from = former.takenFrom().size() > 0
                    ? Optional.of(former.takenFrom())
                    : log.heldFrom(end.size())
                            .map(held -> notBelowFirstAttachment(
                                    held, former, attachmentsOf(former.identity(), table, retention, all)));
            if (from.isPresent() && !notedIn(log, source, from.get()).hasReached(end)) {
                checkLog(table, source, from.get(), retention);
            }
        }
    }

    /**
     * A hold keeps everything until a collector has moved it, also the records that the table never took. The source that resumed a log
     * has inherited where that was first attached, unless it began beyond what had been taken.
     */
    private static LaneVector notBelowFirstAttachment(
            LaneVector held, FormerSource former, List<LaneVector> attachments) {
        LaneVector.Editor from = held.edit(held.size());
        for (LaneVector first : attachments) {
            IntStream.range(0, Math.min(held.size(), first.size()))
                    .filter(lane -> first.get(lane) < former.takenBelow().get(lane))
                    .forEach(lane -> from.set(lane, Math.max(held.get(lane), first.get(lane))));
        }
        return from.build();
    }

    /** Where a log was attached, according to each of the table's present and former sources that read it. */
    private static List<LaneVector> attachmentsOf(
            @Nullable String identity, Table table, Retention retention, List<FormerSource> formers) {
        if (identity == null) {
            return List.of();
        }
        return Stream.concat(
                        retention.stores().stream()
                                .filter(store -> store.tableId() == table.id() && identity.equals(store.identity()))
                                .map(Retention.Store::attachedAt),
                        formers.stream()
                                .filter(former -> identity.equals(former.identity()))
                                .map(FormerSource::takenFrom))
                .toList();
    }

    private static Source asSource(Retention.Departed source, LaneBounds bounds) {
        return new Source(source.source(), source.kind(), source.location(), 0, List.of(), bounds);
    }

    /** For a source that keeps all that has moved anyway, and whose discard gives all of that up. */
    void skip(Table table, Source source, Retention retention) {
        LaneVector start = source.lanes().start();
        if (!checkedOf(table, source, retention).hasReached(start)) {
            if (source.kind() == SourceKind.LOG) {
                noteChecked(context.stores().log(table, source), source);
            }
            checked.put(source.name(), start);
        }
    }

    private LaneVector checkedOf(Table table, Source source, Retention retention) {
        long now = Math.max(table.schema().id(), table.restoredAt());
        if (now != schemaId) {
            // A name may stand for another source now.
            checked.clear();
            unnoted.clear();
            schemaId = now;
        }
        return checked.getOrDefault(source.name(), Tenancy.of(table, source).attachedAt(retention))
                .edit(source.lanes().count())
                .build();
    }

    private void checkLog(Table table, Source source, LaneVector known, Retention retention) {
        LogStore log = context.stores().log(table, source);
        int lanes = source.lanes().count();
        LaneVector noted = notedIn(log, source, known);
        LaneVector floor = log.floor(lanes);
        List<LaneRange> moved = IntStream.range(0, lanes)
                .mapToObj(lane -> movedOf(source, lane, Math.max(noted.get(lane), floor.get(lane))))
                .filter(range -> range.length() > 0)
                .toList();
        Origins missing =
                recordsIn(table, source, log.skipsPositions() ? withoutAllCopies(table, source, moved) : moved);
        search(table, source, missing, retention);
        if (!missing.isEmpty()) {
            keepRecords(table, source, missing, noted, retention);
        }
        if (!noted.equals(source.lanes().start())) {
            noteChecked(log, source);
        }
    }

    /**
     * The parts of these ranges in which some position has no copy among the table's newest rows. Only there must the log be asked which
     * positions have records, and for most topics there is no such part.
     */
    private List<LaneRange> withoutAllCopies(Table table, Source log, List<LaneRange> ranges) {
        if (ranges.isEmpty()) {
            return ranges;
        }
        Origins positions = new Origins();
        ranges.forEach(range -> positions.addRun(log.name(), range));
        new CopySearch(context.stores(), log, formerNamesOf(log), positions)
                .runAmongNewest(
                        table,
                        NEWEST_ROWS_PER_POSITION
                                * ranges.stream().mapToLong(LaneRange::length).sum());
        return ranges.stream()
                .flatMap(range -> {
                    List<LaneRange> runs = positions.runsOf(log.name(), range.lane());
                    return runs.isEmpty()
                            ? Stream.empty()
                            : Stream.of(range.onFrom(runs.get(0).from())
                                    .upTo(runs.get(runs.size() - 1).to()));
                })
                .toList();
    }

    private Origins recordsIn(Table table, Source source, List<LaneRange> ranges) {
        LogStore log = context.stores().log(table, source);
        Origins records = new Origins();
        if (!log.skipsPositions()) {
            ranges.forEach(range -> records.addRun(source.name(), range));
        } else if (!ranges.isEmpty()) {
            Function<LaneRange, RowReader> open = log.prefetch(ranges, Projection.of(table, source, List.of()))
                    .andThen(BatchReader::rows);
            ranges.forEach(range -> addRecords(source, range, open, records));
        }
        return records;
    }

    private static void addRecords(Source log, LaneRange range, Function<LaneRange, RowReader> open, Origins records) {
        AtomicLong next = new AtomicLong(range.from());
        try {
            FittingRows.readWhile(range, open, record -> {
                records.add(record.origin());
                next.set(record.position() + 1);
                return true;
            });
        } catch (MissingDataException hasAHole) {
            // Any of the other positions may have a record.
            if (next.get() < range.to()) {
                records.addRun(log.name(), range.onFrom(next.get()));
            }
        }
    }

    private void keepRecords(Table table, Source source, Origins missing, LaneVector known, Retention retention) {
        LogStore log = context.stores().log(table, source);
        // Nothing says any more how a detached log was mapped.
        Projection columns =
                source.mapping().isEmpty() ? Projection.of(table, source, List.of()) : Projection.all(table, source);
        // Another collector may have found the rows meanwhile, and then freed those that were deleted.
        LaneVector noted = notedIn(log, source, known);
        long[] from = IntStream.range(0, noted.size())
                .mapToLong(lane -> missing.runsOf(source.name(), lane).stream()
                        .filter(run -> run.to() > noted.get(lane))
                        .mapToLong(run -> firstToKeep(log, run.onFrom(noted.get(lane)), columns))
                        .filter(position -> position < NONE)
                        .findFirst()
                        .orElse(NONE))
                .toArray();
        if (Arrays.stream(from).anyMatch(position -> position < NONE)) {
            log.keepUncopied(retention.version(), LaneVector.of(from));
        }
    }

    /** A record that fits no schema can only have been handed off to nowhere, as an operator is told to. */
    private static long firstToKeep(LogStore log, LaneRange run, Projection columns) {
        AtomicLong first = new AtomicLong(NONE);
        try {
            FittingRows.readWhile(run, range -> log.read(range, columns), record -> {
                first.set(record.position());
                return false;
            });
            return first.get();
        } catch (RowTooLongException e) {
            return e.position();
        } catch (MissingDataException e) {
            if (log.firstPositions(run.lane() + 1).get(run.lane()) > run.from()) {
                // It was trimmed meanwhile, so the next round begins later.
                throw e;
            }
            // Sound records may lie behind the hole.
            return run.from();
        }
    }

    private static LaneVector notedIn(LogStore log, Source source, LaneVector known) {
        long attachedIn =
                source.mapping().stream().mapToLong(Field::since).min().orElse(Long.MAX_VALUE);
        return log.checkedForCopies(attachedIn, source.lanes(), known);
    }

    private void noteChecked(LogStore log, Source source) {
        try {
            log.noteCheckedForCopies(source.lanes());
            unnoted.remove(source.name());
        } catch (StoreException perhapsFull) {
            // A full log must still be freed. Only the row stores wait for the note.
            unnoted.put(source.name(), source.lanes());
        }
    }

    private void checkRows(Table table, Source source, RowStore store, LaneVector known, Retention retention) {
        List<LaneRange> moved = IntStream.range(0, source.lanes().count())
                .filter(lane -> known.get(lane) < source.lanes().start().get(lane))
                .mapToObj(lane -> movedOf(source, lane, Math.max(known.get(lane), store.firstPosition(lane))))
                .toList();
        Origins missing = new Origins();
        moved.forEach(range -> forEachRun(store, range, missing::add));
        search(table, source, missing, retention);
        for (LaneRange range : moved) {
            LongSummaryStatistics positions = new LongSummaryStatistics();
            if (!missing.isEmpty()) {
                forEachRun(store, range, run -> {
                    long shift = run.position() - run.first().position();
                    for (LaneRange uncopied : missing.removeRun(run.first().source(), run.entered())) {
                        positions.accept(uncopied.from() + shift);
                        positions.accept(uncopied.to() - 1 + shift);
                    }
                });
            }
            if (positions.getCount() > 0) {
                store.keepUncopied(
                        retention.version(), LaneRange.of(range.lane(), positions.getMin(), positions.getMax() + 1));
            }
        }
    }

    private static void forEachRun(RowStore store, LaneRange range, Consumer<OriginRun> action) {
        for (long from = range.from(); from < range.to(); from += CopySearch.PAGE) {
            store.origins(range.onFrom(from).upTo(from + CopySearch.PAGE), false)
                    .forEach(action);
        }
    }

    private void search(Table table, Source source, Origins missing, Retention retention) {
        if (missing.isEmpty()) {
            return;
        }
        CopySearch search = new CopySearch(context.stores(), source, formerNamesOf(source), missing);
        search.run(() -> catalog.tableUnlessDropped()
                .filter(same -> same.id() == table.id())
                .orElse(table));
        if (source.kind() == SourceKind.LOG && !missing.isEmpty()) {
            for (Retention.Departed former : Salvages.formerRowStores(table, retention)) {
                try {
                    Store store = context.stores().open(retention.catalogId(), table.name(), former);
                    search.searchFormer((RowStore) store, retention.version());
                } catch (StoreException perhapsGoneForGood) {
                    // What only that store could have shown is kept.
                }
            }
        }
    }

    private List<FormerSource> formerNamesOf(Source source) {
        if (source.kind() != SourceKind.LOG) {
            return List.of();
        }
        String identity = source.lanes().identity();
        return catalog.rowCounts().stream()
                .flatMap(counts -> counts.formerSources().stream())
                .filter(former -> identity != null && identity.equals(former.identity()))
                .toList();
    }

    private static LaneRange movedOf(Source source, int lane, long from) {
        long start = source.lanes().start().get(lane);
        return new LaneRange(lane, Math.min(from, start), start, source.lanes().revisionOf(lane));
    }
}
