package io.fedcat.server.http;

import io.fedcat.model.Limits;
import io.fedcat.model.access.Identity;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import java.util.HashMap;
import java.util.Map;

/**
 * The memory for large requests, from their first bytes until their answers. Each is within its limit, but a few hundred
 * that are never finished would fill the heap. A principal may hold only as much as is left, so others always find some.
 */
final class Intake {
    /** Less than a connection costs anyway. Most requests are smaller, and take no lock. */
    private static final int UNCOUNTED_BYTES = 4 << 10;

    private final Map<String, Long> heldBy = new HashMap<>();

    /** A request takes several times its bytes, as buffers double and it is parsed. */
    private long freeBytes =
            Math.max(8L * Limits.REQUEST_BYTES, Runtime.getRuntime().maxMemory() / 12);

    /** What one request or stream holds. One event loop uses it. */
    final class Share {
        private final String principal;
        private long held;

        private Share(String principal) {
            this.principal = principal;
        }

        /** @throws CatalogException {@code overloaded}, and then it holds what it held before */
        void hold(long bytes) {
            long counted = bytes > UNCOUNTED_BYTES ? bytes : 0;
            if (counted != held) {
                add(principal, counted - held);
                held = counted;
            }
        }

        void release() {
            hold(0);
        }
    }

    Share shareFor(Identity sender) {
        return new Share(sender.principal());
    }

    private synchronized void add(String principal, long bytes) {
        long own = heldBy.getOrDefault(principal, 0L) + bytes;
        if (bytes > 0 && own > freeBytes - bytes) {
            throw ErrorCode.OVERLOADED.exception("this node has no room for more large requests at once");
        }
        freeBytes -= bytes;
        heldBy.compute(principal, (unused, before) -> own == 0 ? null : own);
    }
}
