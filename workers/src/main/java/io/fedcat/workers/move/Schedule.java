package io.fedcat.workers.move;

import io.fedcat.model.Limits;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LaneStore;
import io.fedcat.stores.Stores;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Says what is to be moved. A block of lanes is due once it holds a row that has outstayed the route's age by a whole
 * interval. That follows from the bounds and the store alone, so all movers agree on it without talking.
 */
final class Schedule {
    private final Route route;
    private final Stores stores;
    private final InstantSource clock;
    private final StoppedLanes stopped;

    /** See {@link Mover#paced}. */
    private final boolean paced;

    /** Takes the place of the route's interval until a block has been cleared once. */
    private final Duration firstInterval;

    /** When a paced mover began the last hand-off that took all of a block's old rows. */
    private final Map<LaneSet, Instant> clearedAt = new HashMap<>();

    Schedule(Route route, Stores stores, InstantSource clock, boolean paced, StoppedLanes stopped) {
        this.stopped = stopped;
        this.paced = paced;
        this.firstInterval = paced
                ? Duration.ofMillis(
                        ThreadLocalRandom.current().nextLong(route.every().toMillis() + 1))
                : route.every();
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

    boolean isDue(Table table, LaneSet block) {
        Instant now = clock.instant();
        Instant cleared = clearedAt.get(block);
        if (cleared != null && mayRest(table, Duration.between(cleared, now).abs())) {
            return false;
        }
        return before(table, block, now.minus(route.leave()).minus(cleared == null ? firstInterval : route.every()))
                .findAny()
                .isPresent();
    }

    /** The ranges of a block that are old enough to move, of about {@code mostPositions} in all at most. */
    List<LaneRange> ranges(Table table, LaneSet block, long mostPositions) {
        List<LaneRange> old =
                before(table, block, clock.instant().minus(route.leave())).toList();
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
        if (paced) {
            clearedAt.put(block, time);
        }
    }

    /** Whether no row that came after a block was cleared can be due yet, by the policy or by the store's own retention. */
    private boolean mayRest(Table table, Duration rested) {
        return rested.compareTo(route.every()) < 0
                && stores.lanes(table, table.source(route.from()))
                        .longestStay()
                        .map(stay -> rested.compareTo(stay) < 0)
                        .orElse(true);
    }

    private Stream<LaneRange> before(Table table, LaneSet block, Instant time) {
        Source source = table.source(route.from());
        LaneStore store = stores.lanes(table, source);
        return block.stream()
                .mapToObj(lane -> LaneRange.shownBy(source, lane))
                .map(range -> stopped.limit(table, range))
                .filter(range -> range.length() > 0)
                .map(range -> range.upTo(store.positionAt(range, time)))
                .filter(range -> range.length() > 0);
    }
}
