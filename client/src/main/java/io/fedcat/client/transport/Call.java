package io.fedcat.client.transport;

import io.fedcat.model.codec.CutPart;
import io.fedcat.model.request.RequestId;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request. It must be safe to send more than once, and to several nodes at a time.
 *
 * @param extraMs how much longer than usual a healthy node may take over it
 * @param node the only node to ask, just once, if there is one
 */
public record Call(
        HttpMethod method,
        String uri,
        String accept,
        @Nullable RequestId id,
        @Nullable Buffer body,
        long extraMs,
        @Nullable URI node) {
    static final String JSON = "application/json";

    /** Far above a healthy wait, so that hedging adds no load, and well below an election. */
    private static final long READ_PATIENCE_MS = 100;

    /** A write waits for disks, and sending it twice costs a log entry. */
    private static final long WRITE_PATIENCE_MS = 250;

    public static Call cut(String uri) {
        return new Call(HttpMethod.GET, uri, CutPart.MEDIA_TYPE, null, null, 0, null);
    }

    public static Call read(Query query) {
        return new Call(HttpMethod.GET, query.toString(), JSON, null, null, 0, null);
    }

    public static Call write(HttpMethod method, String path, @Nullable RequestId id, byte @Nullable [] body) {
        return new Call(method, path, JSON, id, body == null ? null : Buffer.buffer(body), 0, null);
    }

    public Call taking(Duration extra) {
        return new Call(method, uri, accept, id, body, extra.toMillis(), node);
    }

    public Call onlyAt(URI onlyNode) {
        return new Call(method, uri, accept, id, body, extraMs, onlyNode);
    }

    boolean isWrite() {
        return !method.equals(HttpMethod.GET);
    }

    /** How long one node may stay silent before another is asked as well. */
    long patienceMs() {
        return extraMs + (isWrite() ? WRITE_PATIENCE_MS : READ_PATIENCE_MS);
    }
}
