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

    /** Claims have a ramp of their own, or they would raise the rate for the hand-offs that follow them. */
    private record Flow(TableName table, Class<?> kind) {}

    private final Map<Flow, Ramp> ramps = recent();
    private final Ramp all;

    /** A client that hears nothing sends copies, which go with the first and must not use up turns. */
    private final Map<RequestId, Long> dueNanos = recent();

    Throttle(long nowNanos) {
        all = new Ramp(LEAST_FOR_ALL, nowNanos);
    }

    /** How long a request must wait before it is proposed. */
    long delayNanos(RequestId id, Request<?> request, long nowNanos) {
        TableName table = Backlog.lineOf(request);
        return table != null && request.byMover() ? takeTurn(id, new Flow(table, request.getClass()), nowNanos) : 0;
    }

    private synchronized long takeTurn(RequestId id, Flow flow, long nowNanos) {
        Long dueAlready = dueNanos.get(id);
        if (dueAlready != null) {
            return Math.max(0, dueAlready - nowNanos);
        }
        Ramp own = ramps.computeIfAbsent(flow, unused -> new Ramp(LEAST_FOR_A_TABLE, nowNanos));
        long delay = Math.max(own.takeTurn(nowNanos), all.takeTurn(nowNanos)) % LONGEST_NANOS;
        if (delay == 0) {
            return 0;
        }
        long due = firstBeatFrom(nowNanos + delay);
        dueNanos.put(id, due);
        return due - nowNanos;
    }

    private static long firstBeatFrom(long nanos) {
        return nanos + Math.floorMod(-nanos, BEAT_NANOS);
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
