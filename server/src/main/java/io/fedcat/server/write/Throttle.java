package io.fedcat.server.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.table.TableName;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Spreads a burst of movers' requests over seconds. Movers that fall due together would otherwise take the nodes' cores,
 * and list manifests faster than they are folded, each of which every cut then carries. Nobody waits for a hand-off as a
 * query waits for a cut. Other requests are never held back.
 */
final class Throttle {
    private static final int LEAST_FOR_A_TABLE = 200;
    private static final int LEAST_FOR_ALL = 2500;

    /** Requests go in groups, which share an entry. A table's readers then see fewer versions, and share their replies. */
    private static final long BEAT_NANOS = MILLISECONDS.toNanos(10);

    /** A node must answer soon after this. Later turns wrap round, since a refusal would bring a storm of retries. */
    private static final long LONGEST_NANOS = MILLISECONDS.toNanos(1000);

    /** More than can have a burst, or be waiting, at one time. */
    private static final int REMEMBERED = 8192;

    /** Claims have a line of their own, or they would raise the rate for the hand-offs that follow them. */
    private record Line(TableName table, Class<?> kind) {}

    private final Map<Line, Ramp> lines = recent();
    private final Map<RequestId, Long> dueNanos = recent();
    private final Ramp all;

    Throttle(long nowNanos) {
        all = new Ramp(LEAST_FOR_ALL, nowNanos);
    }

    /** How long a request must wait before it is proposed. */
    long delayNanos(RequestId id, Request<?> request, long nowNanos) {
        TableName table = Batcher.tableOf(request);
        return table != null && request.byMover() ? turn(id, new Line(table, request.getClass()), nowNanos) : 0;
    }

    private synchronized long turn(RequestId id, Line line, long nowNanos) {
        // A client that hears nothing sends copies, which must not use up turns.
        Long due = dueNanos.get(id);
        if (due != null) {
            return Math.max(0, due - nowNanos);
        }
        Ramp own = lines.computeIfAbsent(line, unused -> new Ramp(LEAST_FOR_A_TABLE, nowNanos));
        long delay = Math.max(own.delayNanos(nowNanos), all.delayNanos(nowNanos)) % LONGEST_NANOS;
        own.take(nowNanos);
        all.take(nowNanos);
        if (delay > 0) {
            delay += Math.floorMod(-(nowNanos + delay), BEAT_NANOS);
            dueNanos.put(id, nowNanos + delay);
        }
        return delay;
    }

    private static <K, V> Map<K, V> recent() {
        return new LinkedHashMap<>(16, 0.75f, true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
                return size() > REMEMBERED;
            }
        };
    }
}
