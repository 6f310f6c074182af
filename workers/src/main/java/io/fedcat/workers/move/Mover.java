package io.fedcat.workers.move;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Seal;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LaneStore;
import io.fedcat.stores.LogStore;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.turn.Patience;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;

/**
 * Hands rows off along a route. No mover owns lanes: in each round it claims one block that is due and that nobody is
 * moving, hands it off and releases it. So work spreads over however many movers are alive, in proportion to their
 * speed, and one that dies or freezes delays only the block that it held, until that claim expires.
 */
public final class Mover extends Worker {

    /** A few seconds of copying, which is how long a correction to one of these rows waits to be told that it has left. */
    private static final long MAX_SEALED = 500_000;

    private static final int LOOKS_PER_INTERVAL = 20;
    private static final long SHORTEST_PAUSE_MS = 20;
    private static final long LONGEST_PAUSE_MS = 1000;
    private static final Duration IDLE_CHECK_EVERY = Duration.ofSeconds(10);

    private final TableClient catalog;
    private final Route route;
    private final InstantSource clock;
    private final StoppedLanes stoppedLanes = new StoppedLanes();
    private final Schedule schedule;
    private Optional<String> stopped = Optional.empty();
    private Optional<String> retentionRisk = Optional.empty();
    private boolean cutShort;
    private long nextCheckNanos = System.nanoTime();

    public Mover(WorkerContext context, Route route) {
        this(context, route, InstantSource.system());
    }

    /** @param clock tells the rows' ages. It decides only when they move, so a wrong one can lose or double none. */
    public Mover(WorkerContext context, Route route, InstantSource clock) {
        this(context, route, clock, false);
    }

    private Mover(WorkerContext context, Route route, InstantSource clock, boolean paced) {
        super(context, pauseFor(route));
        this.catalog = new TableClient(context);
        this.route = route;
        this.clock = clock;
        this.schedule = new Schedule(route, context.stores(), clock, paced, stoppedLanes);
    }

    /**
     * A mover for a process that runs thousands. Its first interval has a random length, so that tables which begin together do
     * not fall due together ever after. Once it has cleared a block, it does not ask the store about that block for an interval.
     */
    public static Mover paced(WorkerContext context, Route route) {
        return new Mover(context, route, InstantSource.system(), true);
    }

    @Override
    public boolean round() {
        Table table = catalog.table();
        Target target = Target.of(context, table, route);
        stopped = stoppedLanes.advice(table, table.source(route.from()));
        stoppedLanes.wakeRested();
        Optional<LaneSet> block = freeAndDue(table);
        if (block.isEmpty()) {
            checkIdleLog(table);
            return false;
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
    public Optional<String> obstacle() {
        return stopped.map(why -> "a lane has stopped: " + why).or(() -> retentionRisk);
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

    private Optional<LaneSet> freeAndDue(Table table) {
        List<LaneSet> blocks = schedule.blocks(table);
        // Most rounds find nothing due, and then need not ask the catalog for the claims.
        List<LaneSet> fromFirstDue = blocks.stream()
                .dropWhile(block -> !schedule.isDue(table, block))
                .toList();
        if (fromFirstDue.isEmpty()) {
            return Optional.empty();
        }
        LaneSet held = new LaneSet(catalog.claims(route.from(), ClaimKind.MOVE).stream()
                .map(Claim::lanes)
                .flatMap(lanes -> lanes.runs().stream())
                .toList());
        return fromFirstDue.stream()
                .filter(block -> block.stream().noneMatch(held::contains) && schedule.isDue(table, block))
                .findFirst();
    }

    /** Gives the refusal, if any. */
    private Optional<Problem> move(Turn turn, Target target) {
        Table table = turn.table();
        // Another mover may have finished this block since it was picked.
        if (!schedule.isDue(table, turn.lanes())) {
            return Optional.empty();
        }
        Instant began = clock.instant();
        long limit = leavesRowStore(table) ? MAX_SEALED : target.mostPositions();
        List<LaneRange> ranges = schedule.ranges(table, turn.lanes(), limit);
        boolean retries = ranges.stream().anyMatch(range -> stoppedLanes.isRetry(table, range));
        Optional<Problem> refusal =
                leavesRowStore(table) ? sealAndHandOff(turn, ranges, target) : handOff(turn, table, ranges, target);
        if (refusal.isEmpty()
                && !cutShort
                && !retries
                && ranges.stream().mapToLong(LaneRange::length).sum() < limit) {
            schedule.noteCleared(turn.lanes(), began);
        }
        return refusal;
    }

    private boolean leavesRowStore(Table table) {
        return table.source(route.from()).kind() == SourceKind.ROWS;
    }

    /** Sealed rows cannot be corrected, so no copy is wasted, however many corrections come. */
    private Optional<Problem> sealAndHandOff(Turn turn, List<LaneRange> ranges, Target target) {
        List<Seal> seals = ranges.stream()
                .map(range -> new Seal(context.table(), route.from(), turn.token(), range.lane(), range.to()))
                .toList();
        return turn.commit(seals, Step.SEALED, 0, "no more corrections").or(() -> {
            // Only a revision that is read after the seal is sure to be the range's last.
            Table sealed = turn.table();
            return handOff(turn, sealed, atRevisionsOf(sealed, ranges), target);
        });
    }

    private Optional<Problem> handOff(Turn turn, Table table, List<LaneRange> ranges, Target target) {
        Source source = table.source(route.from());
        LaneStore store = context.stores().lanes(table, source);
        Copy copy = new Copy(turn, table, source, store, ranges, (at, why) -> {
            if (stoppedLanes.add(table, at, why)) {
                turn.report(Step.LANE_STOPPED, 0, String.valueOf(why.getMessage()), why);
            }
        });
        Optional<Problem> refusal = target.receive(turn, copy);
        cutShort = copy.wasCutShort();
        return refusal;
    }

    private List<LaneRange> atRevisionsOf(Table table, List<LaneRange> ranges) {
        Source source = table.source(route.from());
        return ranges.stream()
                .map(range -> LaneRange.shownBy(source, range.lane()).upTo(range.to()))
                .toList();
    }
}
