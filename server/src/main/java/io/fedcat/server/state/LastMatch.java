package io.fedcat.server.state;

import io.fedcat.model.cluster.Member;
import io.fedcat.server.storage.VoterSet;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Keeps the last catalog at which this follower had its leader's running hash, for the case that it leads next. */
public final class LastMatch {
    /** A follower is seldom further ahead of its leader's questions than the leader has entries under way. */
    private static final int MOST_AHEAD = 32;

    /** @param voters as this node's log had them then */
    public record Match(Applied entry, Member leader, VoterSet voters) {}

    private final Deque<Applied> unasked = new ArrayDeque<>();
    private @Nullable Match last;

    synchronized void applied(Applied entry) {
        if (last == null || entry.index() - last.entry.index() > MOST_AHEAD) {
            unasked.clear();
        }
        unasked.add(entry);
    }

    public synchronized void matched(long index, Member leader, VoterSet voters) {
        while (!unasked.isEmpty() && unasked.getFirst().index() < index) {
            unasked.removeFirst();
        }
        boolean kept = !unasked.isEmpty() && unasked.getFirst().index() == index;
        last = kept ? new Match(unasked.getFirst(), leader, voters) : null;
    }

    public synchronized @Nullable Match get() {
        return last;
    }

    public synchronized void forget() {
        last = null;
        unasked.clear();
    }
}
