package io.fedcat.workers.move;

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
    private static final int DEFAULT_BLOCKS = 16;

    public Route {
        if (from.equals(to)) {
            throw new IllegalArgumentException("Expected two sources; found '" + from + "' twice");
        }
        if (leave.isNegative() || every.isNegative() || lanesPerHandOff < 0) {
            throw new IllegalArgumentException("Expected no negative age, interval or number of lanes");
        }
    }

    /** Every 30 seconds, leaving nothing behind. */
    public static Route of(String from, String to) {
        return new Route(from, to, Duration.ZERO, Duration.ofSeconds(30), 0);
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

    int blockSize(int lanes) {
        return lanesPerHandOff > 0 ? lanesPerHandOff : Math.floorDiv(lanes - 1, DEFAULT_BLOCKS) + 1;
    }
}
