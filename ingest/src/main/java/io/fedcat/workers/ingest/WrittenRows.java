package io.fedcat.workers.ingest;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowHash;
import io.fedcat.data.row.Undecodable;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.scan.verify.SharedKeys;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.TableClient;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hashes of all the rows that an unfinished ingest wrote, read from wherever the table has them now. A correction leaves nothing of a row
 * but its key, so in a table that has had one they are compared by that.
 */
final class WrittenRows {
    /** A hash takes 8 bytes, and twice as many again while they are collected and sorted. */
    private static final long MOST = Runtime.getRuntime().maxMemory() / 64;

    private final WorkerContext context;
    private final String target;
    private final long schemaId;
    private final long rowsDone;
    private final Function<LaneVector, Footprint> footprint;
    private long @Nullable [] sorted;
    private boolean byKeys;
    private boolean lacksSome;
    private Set<Integer> widened = Set.of();
    private @Nullable StoreException failure;

    /**
     * @param rowsDone how many are known to be written
     * @param footprint is given the ends of the target's lanes
     */
    WrittenRows(
            WorkerContext context,
            String target,
            long schemaId,
            long rowsDone,
            Function<LaneVector, Footprint> footprint) {
        this.context = context;
        this.target = target;
        this.schemaId = schemaId;
        this.rowsDone = rowsDone;
        this.footprint = footprint;
    }

    /** Where a note does not say how far the ingest got, all later rows of its source may be its own. */
    static WrittenRows of(WorkerContext context, HeldNote held, long restoredAt) {
        return new WrittenRows(
                context,
                held.says().target().source(),
                held.says().target().schemaId(),
                held.says().lastRowDone() - held.says().beginning().skipped(),
                ends -> {
                    Pending pending = held.says().unsettled();
                    Footprint known = Objects.requireNonNull(held.footprint())
                            .plus(pending == null ? List.of() : Footprint.rangesFrom(pending.from(), ends));
                    return held.hasWholeFootprint() && held.says().beginning().restoredAt() >= restoredAt
                            ? known
                            : known.openUpTo(ends);
                });
    }

    /** The table as it will be once this source, if it is a log, is published. */
    private static Table withUnpublished(Stores stores, Table table, String source) {
        return table.find(source)
                .filter(log -> log.kind() == SourceKind.LOG)
                .map(log -> table.with(SharedKeys.withUnpublished(stores, table, log)))
                .orElse(table);
    }

    /** @throws StoreException if they cannot be read, or are too many for the heap */
    private long[] read(Stores stores, Table table, String source, Footprint footprint, RowHash hash) {
        if (footprint.ranges().stream().mapToDouble(LaneRange::length).sum() > MOST) {
            throw new StoreException("they may be more than the %s that this heap can compare".formatted(MOST));
        }
        DeadSet.Builder builder = new DeadSet.Builder();
        footprint.ranges().forEach(range -> builder.add(source, range));
        DeadSet origins = builder.build();
        LongStream.Builder hashes = LongStream.builder();
        DeadSet dead = table.keyed() ? DeadSet.NONE : stores.deadRows().of(table);
        LongAdder deadFound = new LongAdder();
        Consumer<Row> found = row -> {
            hashes.add(hash.of(row.values()));
            deadFound.add(dead.contains(row.origin()) ? 1 : 0);
        };
        TableScan scan = TableScan.of(table);
        for (Source holder : table.sources()) {
            if (holder.kind() == SourceKind.LOG && holder.name().equals(source)) {
                Projection columns = Projection.all(table, holder).asking(Undecodable.PASS_OVER_MISFITS);
                footprint.ranges().stream()
                        .flatMap(range -> shownOf(range, holder).stream())
                        .forEach(range -> add(stores.log(table, holder).batches(range, columns), origins, found));
            } else if (holder.kind() != SourceKind.LOG && !holder.showsAttachedTable()) {
                try (Stream<Split> splits = scan.splits(stores, holder)) {
                    splits.filter(split -> !(split instanceof Split.OfFile file) || origins.mostIn(file.file()) > 0)
                            .forEach(split -> add(scan.stored(stores, split), origins, found));
                }
            }
        }
        long[] all = hashes.build().sorted().toArray();
        // Other writers' rows in the footprint may make up the count.
        long killed = dead.size() - dead.minus(origins).size();
        lacksSome = !table.keyed() && (all.length < rowsDone || deadFound.sum() < killed);
        return all;
    }

    /**
     * The first call reads them. It is true after a failure, which matters only if the ingest turns out to be abandoned.
     *
     * @param others gives the hashes of other rows, which have this schema
     */
    boolean hasOneOf(Schema schema, Function<RowHash, long[]> others) {
        if (sorted == null && failure == null) {
            try {
                sorted = readAll();
            } catch (StoreException e) {
                failure = e;
            }
        }
        long[] hashes = sorted;
        return hashes == null
                || Arrays.stream(others.apply(RowHash.of(schema, byKeys, widened)))
                        .anyMatch(hash -> Arrays.binarySearch(hashes, hash) >= 0);
    }

    private long[] readAll() {
        TableClient catalog = new TableClient(context);
        Table now = withUnpublished(context.stores(), catalog.table(), target);
        Footprint all = footprint.apply(now.find(target)
                .filter(found -> found.kind() != SourceKind.FILES)
                .map(found -> found.lanes().end())
                .orElse(LaneVector.EMPTY));
        widened = now.sources().stream()
                .flatMap(source -> source.mapping().stream())
                .filter(field -> field.keptFrom() != null && field.since() > schemaId)
                .map(Field::column)
                .collect(Collectors.toSet());
        // In a keyed table a row replaces the other of its key, and doubles nothing.
        byKeys = !now.keyed()
                && !now.schema().keyColumns().isEmpty()
                && catalog.rowCounts()
                        .filter(counts -> counts.correctedAt() > schemaId)
                        .isPresent();
        return read(context.stores(), now, target, all, RowHash.of(now.schema(), byKeys, widened));
    }

    /** Whether the first values of some may be gone, so that any row could be one of them. It follows {@link #hasOneOf}. */
    boolean lacksSome() {
        return lacksSome;
    }

    void requireNoFailure(Beginning earlier) {
        if (failure != null) {
            throw Refusals.unreadable(earlier, failure);
        }
    }

    private static Optional<LaneRange> shownOf(LaneRange range, Source log) {
        return Optional.of(range.lane())
                .filter(lane -> lane < log.lanes().count())
                .map(lane -> LaneRange.shownBy(log, lane))
                .filter(shown -> Math.max(shown.from(), range.from()) < Math.min(shown.to(), range.to()))
                .map(shown ->
                        shown.onFrom(Math.max(shown.from(), range.from())).upTo(Math.min(shown.to(), range.to())));
    }

    private static void add(BatchReader batches, DeadSet origins, Consumer<Row> found) {
        try (batches) {
            for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
                IntStream.range(0, batch.size())
                        .mapToObj(batch::row)
                        .filter(row -> origins.contains(row.origin()))
                        .forEach(found);
            }
        }
    }
}
