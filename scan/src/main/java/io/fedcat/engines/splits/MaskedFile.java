package io.fedcat.engines.splits;

import java.util.Optional;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * A file that an engine may decode by itself, if it leaves the dead rows out.
 *
 * @param dead their numbers in the file, from 0
 */
public record MaskedFile(Split.OfFile split, RoaringBitmap dead) {
    /** The places of the live rows among so many consecutive ones. It is empty if all are live. */
    public Optional<int[]> liveAmong(long firstRow, int count) {
        int deadCount = (int) dead.rangeCardinality(firstRow, firstRow + count);
        if (deadCount == 0) {
            return Optional.empty();
        }
        PeekableIntIterator next = dead.getIntIterator();
        next.advanceIfNeeded((int) firstRow);
        int[] live = new int[count - deadCount];
        int place = 0;
        for (int filled = 0; filled < live.length; place++) {
            int end = next.hasNext() ? (int) Math.min(count, next.next() - firstRow) : count;
            while (place < end) {
                live[filled++] = place++;
            }
        }
        return Optional.of(live);
    }
}
