package io.fedcat.server.admission;

import io.fedcat.model.request.RequestId;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Remembers since when each write has been refused by the {@link WriteQueue}, which gives it its place in line. An id's own
 * age would not do, since its sender chooses that.
 *
 * <p>It is not thread-safe.
 */
public final class RefusedWrites {
    /** A write that has waited this long has half of all the seniority that there is. */
    private static final double HALF_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Clients try again far sooner, unless they have given up. */
    private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int BYTES_EACH = 200;

    private record Refused(long firstNanos, long lastNanos) {}

    /** The least recently tried first. */
    private final Map<RequestId, Refused> byId = new LinkedHashMap<>(16, 0.75f, true);

    private final long most;

    public RefusedWrites(long maxBytes) {
        this.most = maxBytes / BYTES_EACH;
    }

    /** 0 for a write that has not been refused. It keeps rising, towards 1. */
    public double seniority(RequestId id, long nowNanos) {
        forgetAbandoned(nowNanos);
        Refused known = byId.isEmpty() ? null : byId.get(id);
        double waitedNanos = known == null ? 0 : nowNanos - known.firstNanos;
        return waitedNanos / (waitedNanos + HALF_NANOS);
    }

    /** If too many wait, those keep their places, and this write gets one on a later attempt. */
    public void add(RequestId id, long nowNanos) {
        Refused known = byId.get(id);
        if (known != null || byId.size() < most) {
            byId.put(id, new Refused(known == null ? nowNanos : known.firstNanos, nowNanos));
        }
    }

    public void remove(RequestId id) {
        if (!byId.isEmpty()) {
            byId.remove(id);
        }
    }

    private void forgetAbandoned(long nowNanos) {
        Iterator<Refused> oldest = byId.values().iterator();
        while (oldest.hasNext() && nowNanos - oldest.next().lastNanos > KEPT_NANOS) {
            oldest.remove();
        }
    }
}
