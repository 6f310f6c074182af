package io.fedcat.client;

import io.fedcat.model.request.RequestId;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Ids for the requests that were never sent, because the catalog clock could not be read. An id with a guessed reading
 * might be forgotten already. A stand-in has none, and gets one when this client is asked to send it again.
 *
 * <p>Only its own client can do that, since two clients would give it two readings, and the request could apply twice. So
 * its number lies so far ahead of any clock that every node rejects it.
 */
final class StandInIds {
    private static final long FIRST = 900_000_000_000_000_000L;
    private static final long COUNT = 100_000_000_000_000_000L;
    private static final long NONE = 0;

    /** The stand-ins of one outage share a number, and then a reading, so this grows by one entry for each outage. */
    private final Map<Long, Long> readings = new HashMap<>(0);

    private long unreadNumber = NONE;

    static boolean isStandIn(RequestId id) {
        return id.bornMs() >= FIRST;
    }

    synchronized RequestId next() {
        if (unreadNumber == NONE) {
            unreadNumber = FIRST + new SecureRandom().nextLong(COUNT);
        }
        return RequestId.random(unreadNumber);
    }

    synchronized boolean needsReading(RequestId id) {
        return id.bornMs() == unreadNumber;
    }

    /** The first reading counts. */
    synchronized void giveReading(RequestId id, long clockMs) {
        if (needsReading(id)) {
            readings.put(unreadNumber, clockMs);
            unreadNumber = NONE;
        }
    }

    /** Always the same id for one stand-in. Empty if it is another client's. */
    synchronized Optional<RequestId> realId(RequestId id) {
        return Optional.ofNullable(readings.get(id.bornMs())).map(clockMs -> new RequestId(clockMs, id.nonce()));
    }
}
