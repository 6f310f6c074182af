package io.fedcat.server.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.table.TableName;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Makes movers yield to readers, by spreading a burst of movers' requests over time while the catalog is busy with cuts.
 *
 * <p>Movers that fall due together would otherwise take the nodes' cores, and list manifests faster than they are folded,
 * and every cut would carry those manifests. A catalog with few readers has nobody to protect, so there no mover waits.
 * Other requests are never held back.
 */
public final class MoverRateLimiter {
    private static final int BUSY_READS_PER_SECOND = 2000;

    private static final int MIN_FOR_A_TABLE = 200;
    private static final int MIN_FOR_ALL = 2500;

    /** Requests go in groups, which share an entry. A table's readers then see fewer versions, and share their replies. */
    private static final long BEAT_NANOS = MILLISECONDS.toNanos(10);

    /** A node must answer soon after this. Later turns wrap round, since a refusal would bring a storm of retries. */
    private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(1000);

    /** More than can have a burst, or be waiting, at one time. */
    private static final int REMEMBERED = 8192;

    /** Claims have a ramp of their own, or they would raise the rate for the hand-offs that follow them. */
    private record Flow(TableName table, Class<?> kind) {}

    private final Map<Flow, Ramp> ramps = recent();
    private final Ramp all;

    /** A client that hears nothing sends copies, which go with the first and must not use up turns. */
    private final Map<RequestId, Long> dueNanos = recent();

    public MoverRateLimiter(long nowNanos) {
        all = new Ramp(MIN_FOR_ALL, nowNanos);
    }

    /** How long a request must wait before it is proposed. */
    public long delayNanos(RequestId id, Request<?> request, RecentRate reads, long nowNanos) {
        TableName table = WriteQueue.lineOf(request);
        return table != null && request.byMover()
                ? takeTurn(
                        id,
                        new Flow(table, request.getClass()),
                        reads.perSecond(nowNanos) >= BUSY_READS_PER_SECOND,
                        nowNanos)
                : 0;
    }

    private synchronized long takeTurn(RequestId id, Flow flow, boolean busy, long nowNanos) {
        Long dueAlready = busy ? dueNanos.get(id) : null;
        if (dueAlready != null) {
            return Math.max(0, dueAlready - nowNanos);
        }
        Ramp own = ramps.computeIfAbsent(flow, unused -> new Ramp(MIN_FOR_A_TABLE, nowNanos));
        if (!busy) {
            // Otherwise a steady rate would count as a burst whenever the readers become busy.
            own.passAtOnce(nowNanos);
            all.passAtOnce(nowNanos);
            return 0;
        }
        long delay = Math.max(own.takeTurn(nowNanos), all.takeTurn(nowNanos)) % MAX_DELAY_NANOS;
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
