package io.fedcat.workers.move;

import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.Table;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * What the movers of one route remember together, in a process that runs thousands. Their first interval has a random length, so that tables
 * which begin together do not fall due together ever after. Once one has cleared a block, none asks the store about that block for an
 * interval, and once one has found nothing due, the others believe it for a moment.
 */
public final class Pace {
    /** When the last hand-off began that took all of a block's old rows. */
    private final Map<LaneSet, Instant> clearedAt = new ConcurrentHashMap<>();

    private final Set<LaneSet> moved = ConcurrentHashMap.newKeySet();
    private final Duration every;
    private final Duration firstInterval;
    private volatile long idleUntilNanos = System.nanoTime();
    private volatile long dueAtNanos = idleUntilNanos;

    public Pace(Route route) {
        this(
                route,
                Duration.ofMillis(
                        ThreadLocalRandom.current().nextLong(route.every().toMillis() + 1)));
    }

    public Pace(Route route, Duration firstInterval) {
        this.every = route.every();
        this.firstInterval = firstInterval;
    }

    /**
     * For a pool that takes a table. A long first interval is drawn only for the table's first hand-off, and alike in every pool. Otherwise
     * each takeover would make half of the quiet tables due at once.
     */
    public static Pace of(Table table, Route route) {
        if (!Schedule.isSlow(route)) {
            return new Pace(route);
        }
        return new Pace(
                route,
                table.source(route.to()).isUnwritten()
                        ? Duration.ofMillis(new SplittableRandom(table.id())
                                .nextLong(route.every().toMillis()))
                        : route.every());
    }

    Duration intervalOf(LaneSet block) {
        return moved.contains(block) ? every : firstInterval;
    }

    Optional<Instant> clearedAt(LaneSet block) {
        return Optional.ofNullable(clearedAt.get(block));
    }

    /** Notes a hand-off that took all of a block's old rows, or nearly all. */
    void noteMoved(LaneSet block) {
        moved.add(block);
    }

    void noteCleared(LaneSet block, Instant time) {
        noteMoved(block);
        clearedAt.put(block, time);
    }

    boolean isIdle() {
        return System.nanoTime() - idleUntilNanos < 0;
    }

    /** As the last mover that found nothing due has reckoned. */
    Duration untilDue() {
        return Duration.ofNanos(Math.max(0, dueAtNanos - System.nanoTime()));
    }

    void noteIdle(Duration time, Duration untilDue) {
        dueAtNanos = System.nanoTime() + TimeUnit.NANOSECONDS.convert(untilDue);
        idleUntilNanos = System.nanoTime() + time.toNanos();
    }
}
