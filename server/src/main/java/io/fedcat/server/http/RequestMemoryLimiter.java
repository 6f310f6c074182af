package io.fedcat.server.http;

import io.fedcat.catalog.access.Rights;
import io.fedcat.model.Limits;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import java.util.HashMap;
import java.util.Map;

/**
 * The memory for large requests, from their first bytes until their answers. Each is within its limit, but a few hundred
 * that are never finished would fill the heap. A principal may hold only as much as is left, so others always find some.
 *
 * <p>Principals that cannot commit have a smaller pool of their own, so however many they are, they take nothing from writers.
 */
final class RequestMemoryLimiter {
    /** Less than a connection costs anyway. Most requests are smaller, and take no lock. */
    private static final int UNCOUNTED_BYTES = 4 << 10;

    /** A usual request takes less for its head, even with the largest credential. */
    private static final int UNCOUNTED_HEAD_BYTES = 10 << 10;

    /** Whom the heads of a connection are charged to until it has shown a credential, and on a node without security. */
    static final String UNIDENTIFIED = "";

    private final Pool heads = new Pool(Runtime.getRuntime().maxMemory() / 12, UNCOUNTED_HEAD_BYTES);

    /** A request takes several times its bytes, as buffers double and it is parsed. */
    private final Pool writers =
            new Pool(Math.max(8L * Limits.REQUEST_BYTES, Runtime.getRuntime().maxMemory() / 12), UNCOUNTED_BYTES);

    private final Pool readers =
            new Pool(Math.max(Limits.REQUEST_BYTES, Runtime.getRuntime().maxMemory() / 100), UNCOUNTED_BYTES);

    /** What one request or stream holds. One event loop uses it. */
    static final class Share {
        private final Pool pool;
        private final String principal;
        private long held;

        private Share(Pool pool, String principal) {
            this.pool = pool;
            this.principal = principal;
        }

        /** @throws CatalogException {@code overloaded}, and then it holds what it held before */
        void hold(long bytes) {
            long counted = bytes > pool.uncountedBytes ? bytes : 0;
            if (counted != held) {
                pool.add(principal, counted - held);
                held = counted;
            }
        }

        void release() {
            hold(0);
        }
    }

    Share shareFor(Rights sender) {
        return new Share(
                sender.mayCommit() ? writers : readers, sender.identity().principal());
    }

    /** Room for the request lines and headers of one connection. {@link HeadMemory} measures them. */
    Share shareForHeads(String principal) {
        return new Share(heads, principal);
    }

    private static final class Pool {
        private final int uncountedBytes;
        private final Map<String, Long> heldBy = new HashMap<>();
        private long freeBytes;

        Pool(long bytes, int uncountedBytes) {
            this.uncountedBytes = uncountedBytes;
            freeBytes = bytes;
        }

        synchronized void add(String principal, long bytes) {
            long own = heldBy.getOrDefault(principal, 0L) + bytes;
            if (bytes > 0 && own > freeBytes - bytes) {
                throw ErrorCode.OVERLOADED.exception("this node has no room for more large requests at once");
            }
            freeBytes -= bytes;
            heldBy.compute(principal, (unused, before) -> own == 0 ? null : own);
        }
    }
}
