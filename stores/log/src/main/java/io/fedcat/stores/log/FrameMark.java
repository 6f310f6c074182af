package io.fedcat.stores.log;

import java.io.IOException;

/**
 * The revision that a table records with a lane's published end: that end, followed by a few bits of a hash of the frame
 * that holds the last record. A lane that was put back to an older copy and has grown again has another frame there. The
 * end is part of it because a reader is given only a range, which may stop earlier. A hash of 0 says nothing.
 */
final class FrameMark {
    private static final int HASH_BITS = 20;
    private static final long HASH_MASK = (1L << HASH_BITS) - 1;

    private FrameMark() {}

    /** The mark of a lane that is published up to {@code end}. Its hash is 0 if the last record is trimmed or damaged. */
    static long at(Lane lane, long end) throws IOException {
        if (end > Long.MAX_VALUE >> HASH_BITS) {
            return 0;
        }
        Frame last = lane.frameOf(end - 1);
        return end << HASH_BITS | (last == null ? 0 : (last.timeMs() ^ last.payloadChecksum()) & HASH_MASK);
    }

    /** Whether it can tell any records from others, up to this position. */
    static boolean covers(long mark, long position) {
        return (mark & HASH_MASK) != 0 && endOf(mark) >= position;
    }

    static long endOf(long mark) {
        return mark >> HASH_BITS;
    }

    /**
     * A record that was trimmed or is damaged contradicts nothing. But a lane that ends before it does, also for a reader who stops
     * earlier, since any of its records may be new.
     */
    static boolean isContradicted(Lane lane, long mark) throws IOException {
        if ((mark & HASH_MASK) == 0) {
            return false;
        }
        long found = at(lane, endOf(mark));
        return (found & HASH_MASK) == 0 ? lane.end() < endOf(mark) : found != mark;
    }
}
