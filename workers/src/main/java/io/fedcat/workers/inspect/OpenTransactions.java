package io.fedcat.workers.inspect;

import io.fedcat.model.report.Concern;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.table.LaneVector;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Notices the lanes of one log whose publishable end stands still below what has been written. */
final class OpenTransactions {
    /** As long as records may wait for a publisher before their table is stale. */
    private static final long LONGEST_MS = 10_000;

    private record Open(long position, long seenAtMs) {}

    private final String source;
    private final Map<Integer, Open> byLane = new HashMap<>();

    OpenTransactions(String source) {
        this.source = source;
    }

    boolean isAnyOpen() {
        return !byLane.isEmpty();
    }

    /** @param written read before the ends, so that a record which came in between is not taken for a hidden one */
    Optional<Concern> observe(LaneVector ends, LaneVector written, long nowMs) {
        int lanes = Math.min(ends.size(), written.size());
        byLane.entrySet()
                .removeIf(open -> open.getKey() >= lanes || ends.get(open.getKey()) != open.getValue().position);
        for (int lane = 0; lane < lanes; lane++) {
            if (ends.get(lane) < written.get(lane)) {
                byLane.putIfAbsent(lane, new Open(ends.get(lane), nowMs));
            }
        }
        return byLane.entrySet().stream()
                .min(Comparator.comparingLong(open -> open.getValue().seenAtMs))
                .filter(oldest -> nowMs - oldest.getValue().seenAtMs > LONGEST_MS)
                .map(oldest -> Concern.of(
                        TableHealth.Status.STALE,
                        ("A transaction has been open for at least %s s in lane %s of '%s', and hides all from position %s on."
                                        + " Restart its producer, or abort it with kafka-transactions.sh")
                                .formatted(
                                        (nowMs - oldest.getValue().seenAtMs) / 1000,
                                        oldest.getKey(),
                                        source,
                                        oldest.getValue().position)));
    }
}
