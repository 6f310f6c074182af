package io.fedcat.workers.move;

import io.fedcat.model.Limits;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says what is to be moved. A block of lanes is due once it holds a row that has outstayed the route's age by a whole
 * interval. That follows from the bounds and the store alone, so all movers agree on it without talking.
 *
 * <p>With a {@link Pace} and a long interval, it is due sooner once it has many old rows, and a little early so that its mover can sleep.
 */
final class Schedule {
    /** So many rows make a file that is worth its requests. */
    static final long MANY_ROWS = 100_000;

    /** The interval of a block with that many. A route whose own is no longer is looked at in each round. */
    static final Duration BUSY_INTERVAL = Duration.ofSeconds(30);

    /** A store tells only which rows are older than a time, so the oldest one's age is found to within this part of the interval. */
    private static final int STEPS = 16;

    private final Route route;
    private final Stores stores;
    private final InstantSource clock;
    private final StoppedLanes stopped;

    private final @Nullable Pace pace;

    Schedule(Route route, Stores stores, InstantSource clock, @Nullable Pace pace, StoppedLanes stopped) {
        this.stopped = stopped;
        this.pace = pace;
        this.clock = clock;
        this.route = route;
        this.stores = stores;
    }

    /** In random order, so that movers seldom reach for the same block and none is always last. */
    List<LaneSet> blocks(Table table) {
        int lanes = table.source(route.from()).lanes().count();
        // A row store's block is sealed by one commit, with a change for each lane.
        int size = Math.min(route.blockSize(lanes), Limits.CHANGES_PER_COMMIT);
        List<LaneSet> blocks = new ArrayList<>();
        for (int first = 0; first < lanes; first += size) {
            blocks.add(new LaneSet(List.of(new LaneSet.Run(first, Math.min(first + size, lanes) - 1))));
        }
        Collections.shuffle(blocks);
        return blocks;
    }

    /** Those of some blocks that are due, in their order. The store is asked about all of them at once. */
    List<LaneSet> due(Table table, List<LaneSet> blocks) {
        Instant now = clock.instant();
        Map<Duration, List<LaneSet>> byInterval = blocks.stream()
                .filter(block -> restOf(table, block, now).isEmpty())
                .collect(Collectors.groupingBy(block -> intervalOf(table, block), TreeMap::new, Collectors.toList()));
        BitSet overdue = new BitSet();
        byInterval.forEach((interval, some) -> before(
                        table,
                        some.stream().flatMapToInt(LaneSet::stream),
                        now.minus(route.leave()).minus(interval))
                .forEach(range -> overdue.set(range.lane())));
        return blocks.stream()
                .filter(block -> block.stream().anyMatch(overdue::get))
                .toList();
    }

    /** For how long no block can fall due that is not due now, unless it has {@link #MANY_ROWS}. It errs on the short side. */
    Duration untilDue(Table table) {
        Instant now = clock.instant();
        List<Duration> waits = new ArrayList<>(List.of(route.every()));
        for (LaneSet block : blocks(table)) {
            Optional<Duration> rest = restOf(table, block, now);
            waits.add(rest.orElseGet(() -> isSlow(route) ? untilOld(table, block, now) : Duration.ZERO));
        }
        longestStay(table).ifPresent(stay -> waits.add(stay.dividedBy(STEPS)));
        return Collections.min(waits);
    }

    private Duration untilOld(Table table, LaneSet block, Instant now) {
        Instant dueBefore = now.minus(route.leave()).minus(intervalByAge(block));
        Duration step = route.every().dividedBy(STEPS);
        int quiet = 0;
        // The first try is the longest, since most wakes are for a first row.
        for (int due = STEPS + 1, steps = STEPS; due - quiet > 1; steps = (quiet + due) / 2) {
            if (before(table, block.stream(), dueBefore.plus(step.multipliedBy(steps)))
                    .isEmpty()) {
                quiet = steps;
            } else {
                due = steps;
            }
        }
        return step.multipliedBy(quiet + 1);
    }

    static boolean isSlow(Route route) {
        return route.every().compareTo(BUSY_INTERVAL) > 0;
    }

    /** How many positions a source shows. It is 0 for one that the table lacks. */
    static long shown(Table table, String name) {
        return table.find(name)
                .filter(source -> source.kind() != SourceKind.FILES)
                .map(source -> shown(source, IntStream.range(0, source.lanes().count())))
                .orElse(0L);
    }

    private static long shown(Source source, IntStream lanes) {
        // In doubles, since the sum may not fit a long.
        return (long) lanes.mapToDouble(lane -> LaneRange.shownBy(source, lane).length())
                .sum();
    }

    private Duration intervalOf(Table table, LaneSet block) {
        Duration byAge = intervalByAge(block);
        return hasManyOldRows(table, block) ? Collections.min(List.of(byAge, BUSY_INTERVAL)) : byAge;
    }

    private Duration intervalByAge(LaneSet block) {
        return pace == null ? route.every() : early(pace.intervalOf(block));
    }

    private Duration early(Duration interval) {
        return isSlow(route)
                ? Collections.max(
                        List.of(Duration.ZERO, interval.minus(route.every().dividedBy(STEPS))))
                : interval;
    }

    private boolean showsManyRows(Table table, LaneSet block) {
        return pace != null && isSlow(route) && shown(table.source(route.from()), block.stream()) >= MANY_ROWS;
    }

    private boolean hasManyOldRows(Table table, LaneSet block) {
        return showsManyRows(table, block)
                && old(table, block).stream().mapToDouble(LaneRange::length).sum() >= MANY_ROWS;
    }

    /** Whether they are due by a whole interval, and not only by the shorter first one of a {@link Pace}. */
    boolean isOverdue(Table table, LaneSet lanes) {
        return pace == null
                || !before(
                                table,
                                lanes.stream(),
                                clock.instant()
                                        .minus(route.leave())
                                        .minus(hasManyOldRows(table, lanes) ? BUSY_INTERVAL : early(route.every())))
                        .isEmpty();
    }

    /** The ranges of some lanes that are old enough to move. */
    List<LaneRange> old(Table table, LaneSet lanes) {
        return before(table, lanes.stream(), clock.instant().minus(route.leave()));
    }

    /** Those that have outstayed a whole interval too. */
    List<LaneRange> overdue(Table table, LaneSet lanes) {
        return before(
                table, lanes.stream(), clock.instant().minus(route.leave()).minus(route.every()));
    }

    /** About {@code mostPositions} of some ranges at most. */
    static List<LaneRange> limited(List<LaneRange> old, long mostPositions) {
        long positions = old.stream().mapToLong(LaneRange::length).sum();
        if (positions <= mostPositions) {
            return old;
        }
        // Every lane gets the same share of its backlog moved, so that none falls behind the others.
        double share = (double) mostPositions / positions;
        return old.stream()
                .map(range -> range.upTo(range.from() + (long) Math.ceil(range.length() * share)))
                .toList();
    }

    /** Notes that all of a block's rows that were old enough at this time have moved. */
    void noteCleared(LaneSet block, Instant time) {
        if (pace != null) {
            pace.noteCleared(block, time);
        }
    }

    /** Notes that the old rows of all lanes have moved, but for those that share a cached file with young ones. */
    void noteMoved(Table table) {
        if (pace != null) {
            blocks(table).forEach(pace::noteMoved);
        }
    }

    /** For how much longer no row that came after a block was cleared can be due, by the policy or by the store's own retention. */
    private Optional<Duration> restOf(Table table, LaneSet block, Instant now) {
        Duration interval = showsManyRows(table, block) ? BUSY_INTERVAL : route.every();
        return Optional.ofNullable(pace)
                .flatMap(paced -> paced.clearedAt(block))
                .map(cleared -> Duration.between(cleared, now).abs())
                .filter(rested -> rested.compareTo(interval) < 0)
                .filter(rested -> longestStay(table)
                        .map(stay -> rested.compareTo(stay) < 0)
                        .orElse(true))
                .map(interval::minus);
    }

    private Optional<Duration> longestStay(Table table) {
        return stores.lanes(table, table.source(route.from())).longestStay();
    }

    private List<LaneRange> before(Table table, IntStream lanes, Instant time) {
        Source source = table.source(route.from());
        List<LaneRange> shown = lanes.mapToObj(lane -> stopped.limit(table, LaneRange.shownBy(source, lane)))
                .filter(range -> range.length() > 0)
                .toList();
        if (shown.isEmpty()) {
            return shown;
        }
        long[] young = stores.lanes(table, source).positionsAt(shown, time);
        return IntStream.range(0, young.length)
                .mapToObj(i -> shown.get(i).upTo(young[i]))
                .filter(range -> range.length() > 0)
                .toList();
    }
}
