package io.fedcat.workers.turn;

import io.fedcat.data.error.FencedException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.EachLane;
import io.fedcat.stores.Revision;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.cache.StagedRows;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.Patience;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.WorkerContext;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A turn at writing some lanes of a row store. Each lane may be staged once. */
public final class RowWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RowWriter.class);

    private static final Set<ErrorCode> LOST_RACES = EnumSet.of(
            ErrorCode.CLAIM_ENDED,
            ErrorCode.SCHEMA_CHANGED,
            ErrorCode.ROW_SEALED,
            ErrorCode.ROW_LEFT,
            ErrorCode.BOUND_BEHIND,
            ErrorCode.CLAIM_HELD);

    /** A writer of some lanes mostly finds them free within this time, and need not hold up the writer of any other. */
    private static final Duration BEFORE_GATHERING = Duration.ofSeconds(1);

    /** Of the rows that a write holds only for the cache. A larger one is left to a renderer. */
    private static final long MOST_CACHED_BYTES =
            Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 64);

    private final WorkerContext context;
    private final Turn turn;
    private final Table table;
    private final Source source;
    private final RowStore store;
    private final Stores stores;
    private final FormatLevel level;

    /** The revision that each lane has been staged under, until it is confirmed. */
    private final Map<Integer, Long> staged = new ConcurrentHashMap<>();

    private boolean checked;

    private RowWriter(WorkerContext context, Turn turn, Table seen, String source) {
        this.context = context;
        this.turn = turn;
        this.table = turn.table();
        // Claims go by name. Staging another table's rows would leave its fields in this one's store.
        if (table.id() != seen.id()) {
            throw new FencedException("expected the table %s with id %d; found that it was dropped and created again"
                    .formatted(seen.name(), seen.id()));
        }
        // Positions and revisions that were read before a restore name other rows after it.
        if (table.restoredAt() != seen.restoredAt()) {
            throw new FencedException(
                    "expected the catalog that the work on %s was prepared for; found that it was restored since"
                            .formatted(seen.name()));
        }
        this.source = table.source(source);
        this.stores = context.stores();
        this.level = turn.level();
        stores.takeOverIfRestored(table, this.source);
        this.store = context.stores().rows(table, this.source);
    }

    /**
     * Waits for the write claim on these lanes, and then reads their bounds.
     *
     * @param seen the table that the work was prepared for
     * @throws FencedException if another table has taken its name since
     */
    public static RowWriter await(WorkerContext context, Table seen, String source, Collection<Integer> lanes) {
        LaneSet laneSet = LaneSet.of(lanes.stream().mapToInt(Integer::intValue).toArray());
        Turn turn = lanes.size() > 1
                ? Turn.awaitAll(context, source, ClaimKind.WRITE, laneSet, BEFORE_GATHERING)
                : Turn.await(context, source, ClaimKind.WRITE, laneSet);
        return under(turn, context, seen, source);
    }

    /** As {@link #await}, for every lane that the source had in {@code seen}. */
    public static RowWriter awaitAll(WorkerContext context, Table seen, String source) {
        int count = seen.source(source).lanes().count();
        return under(
                Turn.awaitAll(context, source, ClaimKind.WRITE, LaneSet.first(count), Duration.ZERO),
                context,
                seen,
                source);
    }

    private static RowWriter under(Turn turn, WorkerContext context, Table seen, String source) {
        try {
            return new RowWriter(context, turn, seen, source);
        } catch (RuntimeException e) {
            turn.close();
            throw e;
        }
    }

    /**
     * Repeats a write that has lost a race with a takeover, a schema change, an edit or a mover, and so has had no effect.
     *
     * @param write takes a new turn each time, and gives its commit's refusal, if any
     * @throws CatalogException on any other refusal, or once patience runs out
     */
    public static void untilSaved(WorkerContext context, Supplier<Optional<Problem>> write) {
        Optional<Problem> refusal = attempt(write);
        Patience patience = new Patience(context.patience());
        while (refusal.isPresent()) {
            if (!LOST_RACES.contains(refusal.get().code()) || !patience.pause()) {
                throw new CatalogException(refusal.get());
            }
            refusal = attempt(write);
        }
    }

    public Turn turn() {
        return turn;
    }

    public DeadSet deadRows() {
        return stores.deadRows().of(table);
    }

    /** The table as it was once the claim had been granted. */
    public Table table() {
        return table;
    }

    public Source source() {
        return source;
    }

    public RowStore store() {
        return store;
    }

    /** Works on some lanes side by side, and gives the results in their order. The work must not {@linkplain #stageEach stage}. */
    public <T> List<T> eachLane(Collection<Integer> lanes, Function<Integer, T> work) {
        return EachLane.map(lanes, work, turn::noteProgress);
    }

    /** Stages rows at the end of a lane, and returns the range that a commit must name to make them visible. */
    public LaneRange append(int lane, List<Row> rows, Projection columns) {
        return append(Map.of(lane, rows), columns).get(0);
    }

    /** As {@link #append(int, List, Projection)}, for the rows of several lanes. */
    public List<LaneRange> append(Map<Integer, List<Row>> rowsByLane, Projection columns) {
        return stageEach(
                rowsByLane.entrySet().stream()
                        .map(lane -> {
                            List<Row> rows = lane.getValue();
                            long end = source.lanes().end().get(lane.getKey());
                            List<Row> placed = IntStream.range(0, rows.size())
                                    .mapToObj(i -> rows.get(i).at(end + i))
                                    .toList();
                            return next(lane.getKey(), placed, List.of(), List.of(), List.of());
                        })
                        .toList(),
                columns);
    }

    /** As {@link #append(Map, Projection)}, for rows that were read under these columns' schema. */
    public List<LaneRange> appendBatches(Map<Integer, List<Batch>> batchesByLane, Projection columns) {
        return stageEach(
                batchesByLane.entrySet().stream()
                        .map(lane -> next(lane.getKey(), List.of(), List.of(), List.of(), lane.getValue()))
                        .toList(),
                columns);
    }

    /** Stages a lane's next revision. See {@link Revision}. */
    public void stage(int lane, List<Row> rows, List<Long> deleted, List<Revision.Update> updated, Projection columns) {
        stageEach(List.of(next(lane, rows, deleted, updated, List.of())), columns);
    }

    /** A lane's next revision, for {@link #stageEach}. */
    public Revision next(
            int lane, List<Row> rows, List<Long> deleted, List<Revision.Update> updated, List<Batch> appended) {
        LaneBounds bounds = source.lanes();
        return new Revision(
                turn.token(),
                lane,
                bounds.end().get(lane),
                bounds.revision().get(lane),
                rows,
                deleted,
                updated,
                appended,
                level);
    }

    /** Stages the revisions of different lanes side by side, and returns the range that each adds. */
    public List<LaneRange> stageEach(List<Revision> revisions, Projection columns) {
        if (!checked && !revisions.isEmpty()) {
            requireSameStore();
            ConfirmedRows.requireRevisionsShown(context, table, source);
            stores.postNamePlate(table, source);
            checked = true;
        }
        boolean caches = isWorthCaching(revisions, columns);
        AtomicLong room = new AtomicLong(MOST_CACHED_BYTES);
        List<Optional<StagedRows>> written = EachLane.map(
                revisions,
                next -> {
                    Optional<List<Batch>> rows =
                            store.stage(next, columns, bytes -> caches && room.addAndGet(-bytes) >= 0);
                    staged.put(next.lane(), next.number());
                    return rows.map(all -> new StagedRows(next, all));
                },
                turn::noteProgress);
        if (revisions.stream().anyMatch(next -> next.base() == 0)) {
            // Any other staging finds its base in the same transaction. This one succeeds on any disk.
            requireSameStore();
        }
        if (caches && written.stream().allMatch(Optional::isPresent)) {
            stores.cache(table)
                    .offer(
                            table,
                            source,
                            written.stream().flatMap(Optional::stream).toList(),
                            context.segmenting().prefersPatch(turn.token()));
        }
        return revisions.stream()
                .map(next -> new LaneRange(next.lane(), next.end(), next.newEnd(), next.base()))
                .toList();
    }

    private boolean isWorthCaching(List<Revision> revisions, Projection columns) {
        long rows = revisions.stream()
                .mapToLong(next -> next.newEnd()
                        - next.end()
                        + next.updated().size()
                        + next.deleted().size())
                .sum();
        return rows > 0
                && level.has(FormatLevel.LEVEL_12)
                && columns.schemaId() == table.schema().id()
                && TableCache.homeOf(table).isPresent()
                && context.segmenting() != Segmenting.NEVER
                && (context.segmenting().writes(rows)
                        || stores.cache(table).isBusy(source)
                        || (level.has(FormatLevel.LEVEL_13)
                                && TableCache.needsPatches(source)
                                && revisions.stream()
                                        .anyMatch(next -> !next.corrected().isEmpty())));
    }

    /**
     * If any lane has lost writes, this is another disk or an older copy. A write to one of its other lanes would be lost as soon as
     * the right one is put back.
     */
    private void requireSameStore() {
        if (source.isUnwritten()) {
            stores.requireMarker(table, source);
        }
        eachLane(IntStream.range(0, source.lanes().count()).boxed().toList(), lane -> {
            // The cut may be old by now, and the rows that it shows in other writers' lanes collected.
            LaneRange shown = LaneRange.shownBy(source, lane);
            store.requireHeld(shown.onFrom(shown.to()));
            return true;
        });
    }

    /** Stages what is left of a lane, and returns the positions that were given up. See {@link RowStore#salvage}. */
    public Set<Long> salvage(LaneRange shared, boolean keepLastWrite, Set<Long> unwanted) {
        int lane = shared.lane();
        // On an empty mount point, a salvage would give up every row.
        stores.requireMarker(table, source);
        staged.put(lane, LaneBounds.revisionAfter(source.lanes().revisionOf(lane), turn.token()));
        return store.salvage(
                turn.token(),
                level,
                LaneRange.shownBy(source, lane),
                shared,
                keepLastWrite,
                Projection.all(table, source),
                unwanted);
    }

    /**
     * Tells the store which of its stagings the catalog shows; see {@link RowStore#confirm}. Closing does it too, if the commit was
     * made in this writer's own turn. It never fails, since the write is saved, and the lane's next write or collection makes up for it.
     */
    public void confirm() {
        try {
            Table now = turn.table();
            if (now.id() == table.id() && now.restoredAt() == table.restoredAt()) {
                LaneBounds shown = now.source(source.name()).lanes();
                staged.entrySet().removeIf(lane -> shown.revisionOf(lane.getKey()) != lane.getValue());
                eachLane(staged.keySet(), lane -> {
                    store.confirm(lane, shown.revisionOf(lane));
                    return true;
                });
            }
        } catch (StoreException | CatalogException e) {
            LOG.warn(
                    "A write to '{}' of {} is saved, but its store could not be told so: {}",
                    source.name(),
                    table.name(),
                    e.toString());
        }
        staged.clear();
    }

    @Override
    public void close() {
        try (turn) {
            if (turn.hasSaved() && !staged.isEmpty()) {
                confirm();
            }
        }
    }

    private static Optional<Problem> attempt(Supplier<Optional<Problem>> write) {
        try {
            return write.get();
        } catch (FencedException e) {
            return Optional.of(new Problem(ErrorCode.CLAIM_ENDED, e.toString()));
        }
    }
}
