package io.fedcat.workers.move;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Seal;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LaneStore;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.cached.DamagedCacheException;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.workers.Goal;
import io.fedcat.workers.Patience;
import io.fedcat.workers.Sleep;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Hands rows off along a route. No mover owns lanes: in each round it claims one block that is due and that nobody is
 * moving, hands it off and releases it. So work spreads over however many movers are alive, in proportion to their
 * speed, and one that dies or freezes delays only the block that it held, until that claim expires.
 *
 * <p>If a log's rows are in the cache, whose files each have many lanes, one hand-off takes all lanes, by a {@link CachedPlan}.
 */
public final class Mover extends Worker {

    /** A few seconds of copying, which is how long a correction to one of these rows waits to be told that it has left. */
    private static final long MAX_SEALED = 1_000_000;

    /** Cached files are copied as they are, and so many times as fast. */
    private static final long MAX_SEALED_IN_CACHE = 8_000_000;

    private static final int LOOKS_PER_INTERVAL = 20;
    private static final long SHORTEST_PAUSE_MS = 20;
    private static final long LONGEST_PAUSE_MS = 1000;
    private static final Duration IDLE_CHECK_EVERY = Duration.ofSeconds(10);

    private final TableClient catalog;
    private final Route route;
    private final InstantSource clock;
    private final StoppedLanes stoppedLanes = new StoppedLanes();
    private final Schedule schedule;
    private final @Nullable Pace pace;
    private final MovableFiles movable;
    private Optional<String> stopped = Optional.empty();
    private Optional<String> retentionRisk = Optional.empty();
    private Optional<Sleep> sleep = Optional.empty();
    private boolean cutShort;
    private long nextCheckNanos = System.nanoTime();

    public Mover(WorkerContext context, Route route) {
        this(context, route, InstantSource.system());
    }

    /** @param clock tells the rows' ages. It decides only when they move, so a wrong one can lose or double none. */
    public Mover(WorkerContext context, Route route, InstantSource clock) {
        this(context, route, clock, null);
    }

    public Mover(WorkerContext context, Route route, InstantSource clock, @Nullable Pace pace) {
        super(context, pauseFor(route));
        this.catalog = new TableClient(context);
        this.route = route;
        this.clock = clock;
        this.schedule = new Schedule(route, context.stores(), clock, pace, stoppedLanes);
        this.pace = pace;
        this.movable = new MovableFiles(context, route);
    }

    /** A mover for a process that runs thousands. Those of one route share their pace. */
    public static Mover paced(WorkerContext context, Route route, Pace pace) {
        return new Mover(context, route, InstantSource.system(), pace);
    }

    /** What a pool that has just taken the table does in place of a first round. */
    public static Sleep firstSleep(Table table, Route route) {
        return MoverSleep.first(table, route);
    }

    @Override
    public boolean round() {
        sleep = Optional.empty();
        Table table = catalog.table();
        route.requireIn(table);
        stopped = stoppedLanes.advice(table, table.source(route.from()));
        stoppedLanes.wakeRested();
        if (pace != null && pace.isIdle()) {
            return rest(table);
        }
        List<LaneSet> due = schedule.due(table, schedule.blocks(table));
        if (due.isEmpty() && pace != null && Schedule.isSlow(route)) {
            // The target's checks list its store, so each wake would cost a good part of a hand-off.
            noteIdle(table, due);
            return rest(table);
        }
        Target target = Target.of(context, table, route);
        // Most rounds find nothing due, and then need not ask the catalog for the claims.
        Optional<LaneSet> block = due.isEmpty() ? Optional.empty() : free(table, due, target);
        if (block.isEmpty()) {
            noteIdle(table, due);
            return rest(table);
        }
        Optional<Turn> taken = Turn.tryTake(context, route.from(), ClaimKind.MOVE, block.get());
        if (taken.isEmpty()) {
            return true;
        }
        try (Turn turn = taken.get()) {
            return move(turn, target).isEmpty();
        } finally {
            if (leavesRowStore(table)) {
                // A corrector that the seal has refused is waiting for these lanes; see MoverHold.
                Patience.giveWay();
            }
        }
    }

    @Override
    public Optional<Sleep> sleep() {
        return sleep;
    }

    @Override
    public Optional<String> obstacle() {
        return stopped.map(why -> "a lane has stopped: " + why).or(() -> retentionRisk);
    }

    @Override
    protected Goal goal() {
        LaneVector ends = catalog.table().source(route.from()).lanes().end();
        return new Goal() {
            @Override
            public long left() {
                Table table = catalog.table();
                long left = schedule.overdue(table, allLanes(table)).stream()
                        .filter(range -> range.lane() < ends.size())
                        .mapToLong(range -> Math.max(0, Math.min(range.to(), ends.get(range.lane())) - range.from()))
                        .sum();
                if (left == 0) {
                    checkIdleLog(table);
                }
                return left;
            }

            /** Beside a steady producer, some lane is always due. */
            @Override
            public boolean hasSequel() {
                return false;
            }
        };
    }

    /**
     * A copy checks what it reads. With nothing due, a mover would never learn that its log was replaced by one with only
     * young records. The check comes after the work, so that rows are still rescued from a topic that is to be compacted.
     */
    private void checkIdleLog(Table table) {
        Source source = table.source(route.from());
        if (source.kind() == SourceKind.LOG && System.nanoTime() - nextCheckNanos >= 0) {
            nextCheckNanos = System.nanoTime() + IDLE_CHECK_EVERY.toNanos();
            LogStore log = context.stores().log(table, source);
            retentionRisk = log.retentionRisk();
            log.check(source.lanes());
        }
    }

    private static Duration pauseFor(Route route) {
        long ms = route.every().toMillis() / LOOKS_PER_INTERVAL;
        return Duration.ofMillis(Math.max(SHORTEST_PAUSE_MS, Math.min(ms, LONGEST_PAUSE_MS)));
    }

    /** @param due the blocks that other movers have */
    private void noteIdle(Table table, List<LaneSet> due) {
        if (pace != null) {
            boolean mayWait = due.isEmpty() && Schedule.shown(table, route.from()) > 0;
            pace.noteIdle(pause().multipliedBy(9).dividedBy(10), mayWait ? schedule.untilDue(table) : Duration.ZERO);
        }
    }

    /** Ends a round that moves nothing. */
    private boolean rest(Table table) {
        // A change of the log wakes it only once, so it must not sleep past a check that it has put off.
        boolean owesCheck =
                table.source(route.from()).kind() == SourceKind.LOG && System.nanoTime() - nextCheckNanos < 0;
        checkIdleLog(table);
        if (pace != null && obstacle().isEmpty()) {
            Sleep untilDue = MoverSleep.after(table, route, pace.untilDue());
            sleep = Optional.of(
                    owesCheck && untilDue.atMost().compareTo(IDLE_CHECK_EVERY) > 0
                            ? new Sleep(IDLE_CHECK_EVERY, untilDue.when(), untilDue.horizon(), untilDue.log())
                            : untilDue);
        }
        return false;
    }

    private Optional<LaneSet> free(Table table, List<LaneSet> due, Target target) {
        LaneSet held = new LaneSet(catalog.claims(route.from(), ClaimKind.MOVE).stream()
                .map(Claim::lanes)
                .flatMap(lanes -> lanes.runs().stream())
                .toList());
        Optional<LaneSet> block = due.stream()
                .filter(lanes -> lanes.stream().noneMatch(held::contains))
                .findFirst();
        if (block.isEmpty()
                || leavesRowStore(table)
                || cachedPlan(table, target).isEmpty()) {
            return block;
        }
        return held.isEmpty() ? Optional.of(allLanes(table)) : Optional.empty();
    }

    private LaneSet allLanes(Table table) {
        return LaneSet.first(table.source(route.from()).lanes().count());
    }

    /** Empty if the cache has nothing, or lacks so many of the oldest rows that movers should share them by blocks. */
    private Optional<CachedPlan> cachedPlan(Table table, Target target) {
        List<Cover.Piece> files = movable.in(table);
        return files.isEmpty()
                ? Optional.empty()
                : Optional.of(CachedPlan.of(
                                schedule.old(table, allLanes(table)),
                                files,
                                !schedule.isOverdue(table, allLanes(table))))
                        .filter(plan -> !plan.files().isEmpty() || positions(plan.ranges()) <= target.mostPositions());
    }

    /** Gives the refusal, if any. */
    private Optional<Problem> move(Turn turn, Target target) {
        Table table = turn.table();
        List<LaneSet> blocks = schedule.blocks(table).stream()
                .filter(block -> block.stream().allMatch(turn.lanes()::contains))
                .toList();
        // Another mover may have finished these lanes since they were picked.
        if (schedule.due(table, blocks.isEmpty() ? List.of(turn.lanes()) : blocks)
                .isEmpty()) {
            return Optional.empty();
        }
        if (target instanceof IntoFiles files && leavesRowStore(table)) {
            List<Cover.Piece> cached = movable.in(table);
            CachedPlan plan = CachedPlan.of(
                    cached.isEmpty()
                            ? List.of()
                            : Schedule.limited(schedule.old(table, turn.lanes()), MAX_SEALED_IN_CACHE),
                    cached);
            if (!plan.files().isEmpty()) {
                // At a high rate some lane always has a file to take, and one that has none must not wait for ever.
                List<LaneRange> uncached = schedule.overdue(table, turn.lanes()).stream()
                        .filter(range -> plan.ranges().stream().noneMatch(taken -> taken.lane() == range.lane()))
                        .toList();
                return uncached.isEmpty()
                        ? seal(turn, plan.ranges()).or(() -> handOffSealed(turn, plan.ranges(), files))
                        : sealAndHandOff(
                                turn,
                                Schedule.limited(
                                        schedule.old(
                                                table,
                                                LaneSet.of(uncached.stream()
                                                        .mapToInt(LaneRange::lane)
                                                        .toArray())),
                                        MAX_SEALED),
                                target);
            }
        } else if (turn.lanes().equals(allLanes(table))) {
            Optional<CachedPlan> plan = cachedPlan(table, target);
            if (plan.isPresent()) {
                return handOff(turn, table, plan.get(), target);
            }
        }
        Instant began = clock.instant();
        long limit = leavesRowStore(table) ? MAX_SEALED : target.mostPositions();
        List<LaneRange> ranges = Schedule.limited(schedule.old(table, turn.lanes()), limit);
        boolean retries = ranges.stream().anyMatch(range -> stoppedLanes.isRetry(table, range));
        Optional<Problem> refusal =
                leavesRowStore(table) ? sealAndHandOff(turn, ranges, target) : handOff(turn, table, ranges, target);
        if (refusal.isEmpty() && !cutShort && !retries && positions(ranges) < limit) {
            blocks.forEach(block -> schedule.noteCleared(block, began));
        }
        return refusal;
    }

    private boolean leavesRowStore(Table table) {
        return table.source(route.from()).kind() == SourceKind.ROWS;
    }

    /** Sealed rows cannot be corrected, so no copy is wasted, however many corrections come. */
    private Optional<Problem> sealAndHandOff(Turn turn, List<LaneRange> ranges, Target target) {
        return seal(turn, ranges).or(() -> {
            // Only a revision that is read after the seal is sure to be the range's last.
            Table sealed = turn.table();
            return handOff(turn, sealed, atRevisionsOf(sealed, ranges), target);
        });
    }

    private Optional<Problem> seal(Turn turn, List<LaneRange> ranges) {
        List<Seal> seals = ranges.stream()
                .map(range -> new Seal(context.table(), route.from(), turn.token(), range.lane(), range.to()))
                .toList();
        return turn.commit(seals, Step.SEALED, 0, "no more corrections");
    }

    /** The files are chosen again, since a correction may have come just before the seal. */
    private Optional<Problem> handOffSealed(Turn turn, List<LaneRange> ranges, IntoFiles target) {
        Table sealed = turn.table();
        return handOff(turn, sealed, CachedPlan.of(atRevisionsOf(sealed, ranges), movable.in(sealed)), target);
    }

    private Optional<Problem> handOff(Turn turn, Table table, CachedPlan plan, Target target) {
        schedule.noteMoved(table);
        if (plan.ranges().isEmpty()) {
            return Optional.empty();
        }
        if (plan.files().isEmpty()) {
            return handOff(turn, table, plan.ranges(), target);
        }
        // A mover that read the records would notice a log that has been replaced, truncated or trimmed.
        Source source = table.source(route.from());
        if (leavesRowStore(table)) {
            plan.ranges()
                    .forEach(range ->
                            context.stores().rows(table, source).requireRevision(range.lane(), range.revision()));
        } else {
            context.stores().log(table, source).check(source.lanes());
        }
        try {
            return target.receive(turn, copy(turn, table, plan.ranges()), plan);
        } catch (DamagedCacheException file) {
            movable.avoid(file);
            return Optional.empty();
        }
    }

    private Optional<Problem> handOff(Turn turn, Table table, List<LaneRange> ranges, Target target) {
        Copy copy = copy(turn, table, ranges);
        Optional<Problem> refusal = target.receive(turn, copy);
        cutShort = copy.wasCutShort();
        return refusal;
    }

    private Copy copy(Turn turn, Table table, List<LaneRange> ranges) {
        Source source = table.source(route.from());
        LaneStore store = context.stores().lanes(table, source);
        return new Copy(turn, table, source, context, store, ranges, (at, why) -> {
            if (stoppedLanes.add(table, at, why)) {
                turn.report(Step.LANE_STOPPED, 0, String.valueOf(why.getMessage()), why);
            }
        });
    }

    private static long positions(List<LaneRange> ranges) {
        return ranges.stream().mapToLong(LaneRange::length).sum();
    }

    private List<LaneRange> atRevisionsOf(Table table, List<LaneRange> ranges) {
        Source source = table.source(route.from());
        return ranges.stream()
                .map(range -> LaneRange.shownBy(source, range.lane()).upTo(range.to()))
                .toList();
    }
}
