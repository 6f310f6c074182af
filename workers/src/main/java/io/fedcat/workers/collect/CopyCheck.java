package io.fedcat.workers.collect;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.RowTooLongException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.OriginRun;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.report.RowCounts.FormerSource;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Store;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.core.DiscardedRanges;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.origin.DefaultMapping;
import io.fedcat.workers.origin.FittingRows;
import io.fedcat.workers.origin.Origins;
import io.fedcat.workers.turn.TableClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog believes a mover about what it has copied. So before the collector frees what has left a log or a row store, this looks
 * for each of those rows in the rest of the table, and has the store keep any that are missing or altered until a discard. It checks all that has
 * moved, without waiting for the horizon, since the copies are then the newest rows and the quickest to find.
 */
final class CopyCheck {
    /** In place of a position. */
    private static final long NONE = Long.MAX_VALUE;

    private static final long MOST_BYTES_OF_FINGERPRINTS = Runtime.getRuntime().maxMemory() / 128;

    private final WorkerContext context;
    private final TableClient catalog;
    private final Supplier<List<Chunk>> cached;

    /** By source, how far this process has checked under one schema. */
    private final Map<String, LaneVector> checked = new HashMap<>();

    /** By log, what this process has checked, but could not note there. */
    private final Map<String, LaneBounds> unnoted = new HashMap<>();

    private final Set<Retention.Departed> triedFormerLogs = new HashSet<>();

    private List<Object> reading = List.of();

    /** The check was overtaken by a change of the schema or by the horizon, so the round must begin again. */
    static final class Outdated extends RuntimeException {}

    /** @param cached gives files that may hold the records which have moved lately */
    CopyCheck(WorkerContext context, Supplier<List<Chunk>> cached) {
        this.cached = cached;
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
                checkLog(table, source, known, retention, (searched, missing) -> false);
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
        if (triedFormerLogs.containsAll(logs)) {
            return;
        }
        // Of two attachments of one log, the later is searched from where the earlier one's search has ended.
        List<String> oldestFirst = catalog.rowCounts().stream()
                .flatMap(counts -> counts.formerSources().stream())
                .map(FormerSource::name)
                .toList();
        for (Retention.Departed log : logs.stream()
                .sorted(Comparator.comparing(former -> oldestFirst.indexOf(former.source())))
                .toList()) {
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
                                    held,
                                    former,
                                    Stream.concat(
                                                    attachmentsOf(former.identity(), table, retention, all).stream(),
                                                    log.proofs().attachments().stream())
                                            .toList()));
            if (from.isPresent() && !notedIn(log, source, from.get()).hasReached(end)) {
                checkLog(
                        table,
                        source,
                        from.get(),
                        retention,
                        (searched, missing) -> !log.skipsPositions()
                                && new AttachmentGaps(context, table).explain(former, searched, missing));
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
        List<Object> now = readingOf(table);
        if (!now.equals(reading)) {
            // A name may stand for another source now.
            checked.clear();
            unnoted.clear();
            reading = now;
        }
        return checked.getOrDefault(source.name(), Tenancy.of(table, source).attachedAt(retention))
                .edit(source.lanes().count())
                .build();
    }

    /** @param wereNeverTaken is asked of the records that are missing in some ranges */
    private void checkLog(
            Table table,
            Source source,
            LaneVector known,
            Retention retention,
            BiPredicate<List<LaneRange>, Origins> wereNeverTaken) {
        LogStore log = context.stores().log(table, source);
        int lanes = source.lanes().count();
        LaneVector noted = notedIn(log, source, known);
        LaneVector floor = log.floor(lanes);
        List<LaneRange> moved = IntStream.range(0, lanes)
                .mapToObj(lane -> movedOf(source, lane, Math.max(noted.get(lane), floor.get(lane))))
                .filter(range -> range.length() > 0)
                .toList();
        Origins missing = uncopied(
                table,
                source,
                leftByBulkCheck(table, source, moved),
                retention,
                (ranges, values) -> recordsIn(table, source, ranges, values));
        if (!missing.isEmpty() && !wereNeverTaken.test(moved, missing)) {
            keepRecords(table, source, missing, noted, retention);
        }
        if (!noted.equals(source.lanes().start())) {
            noteChecked(log, source);
        }
    }

    private List<LaneRange> leftByBulkCheck(Table table, Source log, List<LaneRange> moved) {
        MovePolicy move = log.move();
        boolean goesToRows = move != null && table.source(move.to()).kind() == SourceKind.ROWS;
        if (moved.isEmpty() || log.mapping().isEmpty() || goesToRows) {
            return moved;
        }
        try {
            return new BulkCheck(context.stores(), table, log, moved, cached.get())
                    .run(proved -> noteChecked(
                            context.stores().log(table, log),
                            log.with(log.lanes().withStart(proved))));
        } catch (OutOfReachException e) {
            throw e;
        } catch (StoreException explainedByTheSearch) {
            return moved;
        }
    }

    /**
     * The origins of those rows of some ranges that the rest of the table lacks, or has only with other values.
     *
     * @param read gives the origins in some of the ranges, and notes their values
     */
    private Origins uncopied(
            Table table,
            Source source,
            List<LaneRange> moved,
            Retention retention,
            BiFunction<List<LaneRange>, Fingerprints, Origins> read) {
        Origins all = new Origins();
        long positions = moved.stream().mapToLong(LaneRange::length).sum();
        if (positions == 0) {
            return all;
        }
        ColumnHistory history = historyOf(table, source, moved, retention);
        long slices = 1 + positions / (MOST_BYTES_OF_FINGERPRINTS / new Fingerprints(history, moved).bytesPerRow());
        for (long slice = 0; slice < slices; slice++) {
            // Each takes a part of every lane, as a file does.
            List<LaneRange> ranges = new ArrayList<>();
            for (LaneRange range : moved) {
                long length = range.length() / slices + 1;
                if (slice * length < range.length()) {
                    ranges.add(range.onFrom(range.from() + slice * length).upTo(range.from() + (slice + 1) * length));
                }
            }
            Fingerprints values = new Fingerprints(history, ranges);
            Origins missing = read.apply(ranges, values);
            search(table, source, missing, values, retention);
            missing.runsBySource().forEach((name, runs) -> runs.forEach(run -> all.addRun(name, run)));
        }
        return all;
    }

    /** A column of a detached source that no name plate knows is read by its default field. If it had another, its rows may seem altered, and are kept. */
    private Projection columnsOf(Table table, Source source) {
        if (!source.mapping().isEmpty()) {
            return Projection.all(table, source);
        }
        Map<Integer, Field> last = lastMappingOf(table, source);
        List<Field> mapping = DefaultMapping.of(table, source.kind()).stream()
                .map(field -> last.getOrDefault(field.column(), field))
                .toList();
        return Projection.all(
                table, new Source(source.name(), source.kind(), source.location(), 0, mapping, source.bounds()));
    }

    /** By the ids of the columns. The catalog forgets it when the source is detached. */
    private Map<Integer, Field> lastMappingOf(Table table, Source detached) {
        return context.stores().namePlatesAround(table).values().stream()
                .filter(plate -> plate.tableId() == table.id())
                .flatMap(plate -> Stream.ofNullable(plate.mappings().get(detached.name())))
                .reduce(List.of(), (older, newer) -> newer)
                .stream()
                .collect(Collectors.toMap(Field::column, field -> field, (one, other) -> one));
    }

    private ColumnHistory historyOf(Table table, Source source, List<LaneRange> moved, Retention retention) {
        if (source.mapping().isEmpty()) {
            return ColumnHistory.ofDetached(table, source, lastMappingOf(table, source));
        }
        return checked.containsKey(source.name())
                ? ColumnHistory.unchanged(table)
                : ColumnHistory.of(context, table, source, moved, retention);
    }

    private Origins recordsIn(Table table, Source source, List<LaneRange> ranges, Fingerprints values) {
        LogStore log = context.stores().log(table, source);
        Projection columns = context.stores().deadRows().pastDeadMisfits(table, columnsOf(table, source));
        Origins records = new Origins();
        forEachRecord(
                log,
                ranges,
                columns,
                records,
                record -> values.add(record.origin().lane(), record));
        if (log.skipsPositions() && source.mapping().isEmpty()) {
            // It may have had rows that fit only its forgotten mapping.
            records = new Origins();
            forEachRecord(log, ranges, Projection.of(table, source, List.of()), records, record -> {});
        }
        return records;
    }

    /** @param records is given each position that may have been a row */
    private static void forEachRecord(
            LogStore log, List<LaneRange> ranges, Projection columns, Origins records, Consumer<Row> action) {
        Function<LaneRange, RowReader> open = log.prefetch(ranges, columns).andThen(BatchReader::rows);
        boolean skips = log.skipsPositions();
        for (LaneRange range : ranges) {
            AtomicLong next = new AtomicLong(range.from());
            LongConsumer seen = position -> {
                if (skips) {
                    records.add(new Origin(columns.source(), range.lane(), position));
                    next.set(position + 1);
                }
            };
            boolean mayHaveMore = !skips;
            try {
                FittingRows.readEach(
                        range,
                        open,
                        action.andThen(record -> seen.accept(record.position())),
                        tooLong -> seen.accept(tooLong.position()));
            } catch (MissingDataException hasAHole) {
                mayHaveMore = true;
            }
            if (mayHaveMore && next.get() < range.to()) {
                records.addRun(columns.source(), range.onFrom(next.get()));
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
        Origins missing = uncopied(
                table,
                source,
                moved,
                retention,
                (ranges, values) -> rowsIn(store, columnsOf(table, source), ranges, values));
        if (!missing.isEmpty()) {
            long attachedAt = source.mapping().stream()
                    .mapToLong(field -> field.choice().since())
                    .min()
                    .orElse(0);
            for (LaneRange discarded : DiscardedRanges.in(store, Math.max(attachedAt, table.restoredAt()))) {
                moved.stream()
                        .filter(range -> range.lane() == discarded.lane())
                        .forEach(range -> forEachRun(
                                store,
                                range.onFrom(discarded.from()).upTo(discarded.to()),
                                run -> missing.removeRun(run.first().source(), run.entered())));
            }
        }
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

    private static Origins rowsIn(RowStore store, Projection columns, List<LaneRange> ranges, Fingerprints values) {
        Origins rows = new Origins();
        for (LaneRange range : ranges) {
            forEachRun(store, range, rows::add);
            for (long from = range.from(); from < range.to(); from += CopySearch.PAGE) {
                store.forEachVersion(
                        range.onFrom(from).upTo(from + CopySearch.PAGE),
                        false,
                        columns,
                        row -> values.add(range.lane(), row));
            }
        }
        return rows;
    }

    private static void forEachRun(RowStore store, LaneRange range, Consumer<OriginRun> action) {
        for (long from = range.from(); from < range.to(); from += CopySearch.PAGE) {
            store.origins(range.onFrom(from).upTo(from + CopySearch.PAGE), false)
                    .forEach(action);
        }
    }

    private void search(Table table, Source source, Origins missing, Fingerprints values, Retention retention) {
        if (missing.isEmpty()) {
            return;
        }
        CopySearch search = new CopySearch(context.stores(), source, formerNamesOf(source), missing, values);
        try {
            // Copies must be read under the schema that their sources were.
            search.run(() -> newest(table).orElse(table));
        } catch (StoreException e) {
            throw newest(table).isEmpty() ? new Outdated() : e;
        }
        if (!missing.isEmpty() && newest(table).isEmpty()) {
            throw new Outdated();
        }
        if (source.kind() == SourceKind.LOG && !missing.isEmpty()) {
            for (Retention.Departed former : Salvages.formerRowStores(table, retention)) {
                try {
                    Store store = context.stores().open(retention.catalogId(), table.name(), former);
                    search.searchFormer(
                            (RowStore) store, columnsOf(table, asSource(former, LaneBounds.NONE)), retention.version());
                } catch (StoreException perhapsGoneForGood) {
                    // What only that store could have shown is kept.
                }
            }
        }
    }

    /** All that decides how the table's own stores are read. A schema's id also changes with each snapshot of a followed table. */
    private static List<Object> readingOf(Table table) {
        return List.of(
                table.id(),
                table.restoredAt(),
                Optional.ofNullable(table.schema().recordFormat()),
                table.sources().stream()
                        .filter(source -> !source.showsAttachedTable())
                        .map(source -> List.of(source.name(), source.location(), source.mapping(), source.marks()))
                        .toList());
    }

    /** It is empty if the table is read in another way by now. */
    private Optional<Table> newest(Table table) {
        Table now = catalog.tableUnlessDropped()
                .filter(same -> same.id() == table.id())
                .orElse(table);
        return Optional.of(now).filter(same -> readingOf(same).equals(readingOf(table)));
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
