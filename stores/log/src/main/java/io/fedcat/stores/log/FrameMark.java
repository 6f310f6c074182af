package io.fedcat.stores.log;

import java.io.IOException;

/**
 * The revision that a table records with a lane's published end: that end, followed by a few bits of a hash of the frame
 * that holds the last record. A lane that was put back to an older copy and has grown again has another frame there. The
 * end is part of it because a reader is given only a range, which may stop earlier. A mark of 0 says nothing.
 */
final class FrameMark {
    private static final int HASH_BITS = 20;
    private static final long HASH_MASK = (1L << HASH_BITS) - 1;

    private FrameMark() {}

    /** The mark of a lane that is published up to {@code end}. It is 0 if the last record is trimmed or damaged. */
    static long at(Lane lane, long end) throws IOException {
        Frame last = end > Long.MAX_VALUE >> HASH_BITS ? null : lane.frameOf(end - 1);
        return last == null ? 0 : end << HASH_BITS | ((last.timeMs() ^ last.payloadChecksum()) & HASH_MASK);
    }

    static long endOf(long mark) {
        return mark >> HASH_BITS;
    }

    /** A record that is not there contradicts nothing: it may have been trimmed, and reading it fails anyway. */
    static boolean isContradicted(Lane lane, long mark) throws IOException {
        long found = mark == 0 ? 0 : at(lane, endOf(mark));
        return found != 0 && found != mark;
    }
}
