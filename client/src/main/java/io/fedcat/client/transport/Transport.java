package io.fedcat.client.transport;

import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.CatalogTag;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes a client's calls to its catalog. Any thread may start one, and its future completes among the client's {@link Tasks}. */
public interface Transport {
    /** The first reply that does not ask for a retry. It fails as {@code unavailable} if none comes in time. */
    CompletableFuture<Reply> call(Call call, long startedAtNanos);

    default CompletableFuture<Reply> call(Call call) {
        return call(call, System.nanoTime());
    }

    /** For a call that may have waited for its turn. */
    default CompletableFuture<Reply> callAfterWaiting(Call call, long startedAtNanos) {
        return call(call, startedAtNanos);
    }

    default <T> CompletableFuture<T> get(Query query, Class<T> type) {
        return json(Call.read(query), type);
    }

    default <T> CompletableFuture<T> json(Call call, Class<T> type) {
        return call(call).thenApply(reply -> Json.readReply(reply.bodyIfOk(), type));
    }

    /** The tag of the client's catalog, which a client that has made no call yet must ask for. */
    CompletableFuture<CatalogTag> catalogTag();

    /** The first version of the last restore of the client's catalog, or 0. Only a task may call it, after a reply. */
    long restoredAt();

    /** The nodes that the client was given or has discovered. */
    CompletableFuture<List<URI>> knownNodes();

    boolean hasTimeLeft(long startedAtNanos);

    /** Runs a task once a call that started then has no time left. A transport whose calls never time out need not. */
    default void onceOutOfTime(long startedAtNanos, Runnable task) {}

    /** What a call that is under way would fail with, if its time ran out now. */
    default CatalogException whyUnanswered(CompletableFuture<Reply> reply) {
        return ErrorCode.UNAVAILABLE.exception("the catalog did not answer in time");
    }

    /** Only a task may call it. */
    void close();
}
