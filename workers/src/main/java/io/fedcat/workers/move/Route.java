package io.fedcat.workers.move;

import io.fedcat.model.Limits;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.Table;
import java.time.Duration;

/**
 * What a mover moves, and when. Movers that share the work should be given the same route.
 *
 * @param from the name of a log or a row store
 * @param to the name of a file store or, from a log, of a row store
 * @param leave rows that have been in {@code from} for less than this stay there
 * @param every how often each lane is handed off
 * @param lanesPerHandOff how many neighbouring lanes share a claim, a copy and a commit; 0 for a sixteenth of them
 */
public record Route(String from, String to, Duration leave, Duration every, int lanesPerHandOff) {
    public static final Duration DEFAULT_EVERY = Duration.ofSeconds(30);

    private static final int DEFAULT_BLOCKS = 16;

    public Route {
        Limits.notNegative("an age to leave behind", leave.toMillis());
        Limits.notNegative("an interval", every.toMillis());
        Limits.notNegative("a number of lanes", lanesPerHandOff);
    }

    /** Every 30 seconds, leaving nothing behind. */
    public static Route of(String from, String to) {
        return new Route(from, to, Duration.ZERO, DEFAULT_EVERY, 0);
    }

    public Route leaving(Duration age) {
        return new Route(from, to, age, every, lanesPerHandOff);
    }

    public Route every(Duration interval) {
        return new Route(from, to, leave, interval, lanesPerHandOff);
    }

    public Route lanesPerHandOff(int lanes) {
        return new Route(from, to, leave, every, lanes);
    }

    /** Checks that the table has both sources, and that rows can go from the one to the other. */
    public void requireIn(Table table) {
        MovePolicy.requireRoute(table, table.source(from), to);
    }

    int blockSize(int lanes) {
        return lanesPerHandOff > 0 ? lanesPerHandOff : Math.floorDiv(lanes - 1, DEFAULT_BLOCKS) + 1;
    }
}
