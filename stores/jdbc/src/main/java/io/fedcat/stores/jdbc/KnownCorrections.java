package io.fedcat.stores.jdbc;

import io.fedcat.data.util.SharedReads;
import io.fedcat.model.change.LaneRange;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * What one lane's latest committed revisions have corrected, which never changes. Every cut asks that for each cached file, so only the
 * revisions that this process has not seen yet are worth a transaction. It is safe for any thread.
 */
final class KnownCorrections {
    private static final int MOST_REVISIONS = 1024;
    private static final int MOST_POSITIONS = 1 << 16;

    /**
     * Every revision from one to another.
     *
     * @param positions by revision. Those of the first are not known.
     * @param keptRevision below which the lane has none any more
     */
    record Chain(NavigableMap<Long, long[]> positions, long keptRevision) {}

    private final SharedReads<List<Long>, Chain> reads = new SharedReads<>();
    private final NavigableMap<Long, long[]> known = new TreeMap<>();

    /**
     * See {@link io.fedcat.stores.RowStore#differences}.
     *
     * @param read gives the chain from a revision to the later of the two, or fails if the lane cannot tell
     */
    List<Long> between(LaneRange range, long otherRevision, LongFunction<Chain> read) {
        long earlier = Math.min(range.revision(), otherRevision);
        long later = Math.max(range.revision(), otherRevision);
        NavigableMap<Long, long[]> revisions = new TreeMap<>();
        long from = earlier;
        synchronized (this) {
            if (known.containsKey(earlier) && known.containsKey(later)) {
                return within(range, known.subMap(earlier, false, later, true));
            }
            if (known.containsKey(earlier) && known.lastKey() < later) {
                from = known.lastKey();
                revisions.putAll(known.tailMap(earlier, false));
            }
        }
        // No lock is held meanwhile, or each caller would wait for a store that is down in turn.
        long first = from;
        Chain chain = reads.get(List.of(first, later), () -> read.apply(first));
        revisions.putAll(chain.positions().tailMap(from, false));
        learn(from, later, chain);
        return within(range, revisions.headMap(later, true));
    }

    private synchronized void learn(long from, long to, Chain chain) {
        if (!known.containsKey(from) && !known.containsKey(to)) {
            known.clear();
        }
        known.putIfAbsent(from, new long[0]);
        known.putAll(chain.positions().tailMap(from, false));
        forgetOldest(chain.keptRevision());
    }

    private void forgetOldest(long keptRevision) {
        known.headMap(keptRevision).clear();
        long positions = known.values().stream().mapToLong(some -> some.length).sum();
        while (known.size() > MOST_REVISIONS || positions > MOST_POSITIONS) {
            positions -= known.pollFirstEntry().getValue().length;
        }
    }

    private static List<Long> within(LaneRange range, NavigableMap<Long, long[]> revisions) {
        return revisions.values().stream()
                .flatMapToLong(Arrays::stream)
                .filter(position -> position >= range.from() && position < range.to())
                .sorted()
                .distinct()
                .boxed()
                .toList();
    }
}
