package io.fedcat.server.http;

import io.fedcat.model.access.Identity;
import io.fedcat.model.request.RequestKind;
import io.fedcat.model.request.Submission;
import io.fedcat.server.query.QueryPool;
import io.fedcat.server.security.ParsingQuota;
import io.vertx.core.Context;
import io.vertx.core.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Parses the writes of all a node's event loops. Principals take turns with the large ones.
 *
 * @param quota absent without security
 */
record WriteParser(QueryPool threads, @Nullable ParsingQuota quota) {
    /** Parsing anything larger would be felt by the cuts that share the event loop. */
    private static final int LARGEST_ON_LOOP = 32 << 10;

    /** The quota on the number of writes covers these. */
    private static final int LARGEST_UNCHARGED = 4 << 10;

    /** A refusal at once would only bring the next body sooner. */
    private static final long WAIT_FOR_QUOTA_MS = 1000;

    Future<Submission> parse(Context loop, Identity sender, RequestKind kind, int bytes, Supplier<Submission> parse) {
        ParsingQuota charged = quotaFor(kind, bytes);
        Supplier<Submission> work = charged == null ? parse : () -> charged.spend(sender, parse);
        return bytes <= LARGEST_ON_LOOP
                ? Future.succeededFuture(work.get())
                : Future.fromCompletionStage(threads.submit(sender.principal(), work), loop);
    }

    /** @throws io.fedcat.model.error.CatalogException {@code overloaded} */
    void requireQuota(Identity sender, RequestKind kind, long bytes) {
        ParsingQuota charged = quotaFor(kind, bytes);
        if (charged != null) {
            charged.require(sender);
        }
    }

    /** How long the body of such a write should stay unread. */
    long holdBackMs(Identity sender, RequestKind kind, long bytes) {
        ParsingQuota charged = quotaFor(kind, bytes);
        return charged != null && charged.isUsedUp(sender) ? WAIT_FOR_QUOTA_MS : 0;
    }

    /** A principal's commits must not cost it its claims. */
    private @Nullable ParsingQuota quotaFor(RequestKind kind, long bytes) {
        return bytes <= LARGEST_UNCHARGED || kind == RequestKind.RENEW_CLAIMS ? null : quota;
    }
}
