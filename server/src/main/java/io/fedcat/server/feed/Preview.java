package io.fedcat.server.feed;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The last entries that were added to a voter's log, committed or not. All are of one term, and none is missing between
 * them. A term's leader writes each index once, so those up to an index that it calls committed are committed.
 */
public final class Preview {
    private static final int MOST_BYTES = 4 << 20;

    private final Tail entries = new Tail(MOST_BYTES);
    private long term;
    private long lastIndex;

    /** @param entry null for one of the library's own, which no machine applies */
    public synchronized void add(long entryTerm, long index, @Nullable ByteBuffer entry) {
        if (entryTerm != term || index != lastIndex + 1) {
            entries.restartAfter(index - 1);
        }
        term = entryTerm;
        lastIndex = index;
        if (entry != null) {
            entries.add(index, entry);
        }
    }

    /** The entries above {@code after}. Null unless all of them are here, and are of that term. */
    synchronized Tail.@Nullable Run read(long ofTerm, long after, int enoughBytes) {
        return ofTerm == term ? entries.read(after, lastIndex, enoughBytes) : null;
    }
}
