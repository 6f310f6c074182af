package io.fedcat.server.peer;

import io.fedcat.model.cluster.Member;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** How far away the other voters are, for the timeouts that must grow with that. The peer loop writes it, and any thread reads it. */
public final class RoundTrips {
    /** A voter's distance is the shortest of this many round trips, since a pause or a queue is no distance. */
    private static final int SAMPLES = 10;

    /** The fixed timeouts have room for round trips of this length. */
    private static final long USUAL_MS = 10;

    private final Map<Member, Deque<Long>> samplesMs = new HashMap<>();
    private volatile long farthestMs;
    private volatile boolean majorityAnswers;

    public void measured(Member voter, long tookMs) {
        Deque<Long> samples = samplesMs.computeIfAbsent(voter, unused -> new ArrayDeque<>());
        samples.add(tookMs);
        if (samples.size() > SAMPLES) {
            samples.remove();
        }
    }

    /**
     * @param others the other voters. One that has fallen silent keeps its distance, since it may be needed when it returns
     * @param answering how many of them have answered lately
     */
    public void update(Collection<Member> others, int answering) {
        samplesMs.keySet().retainAll(others);
        farthestMs = samplesMs.values().stream()
                .filter(samples -> samples.size() == SAMPLES)
                .mapToLong(Collections::min)
                .max()
                .orElse(0);
        majorityAnswers = answering + 1 > (others.size() + 1) / 2;
    }

    /** The time to add to a timeout for that many round trips between voters. It is 0 unless they are far apart. */
    public long allowanceMs(int roundTrips) {
        long tripMs = farthestMs;
        return tripMs <= USUAL_MS ? 0 : roundTrips * tripMs;
    }

    public boolean majorityAnswers() {
        return majorityAnswers;
    }
}
