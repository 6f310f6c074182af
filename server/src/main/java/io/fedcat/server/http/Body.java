package io.fedcat.server.http;

import io.fedcat.model.Limits;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;

/**
 * Collects a request's body. It fails as soon as that is known to be too large, since it may never end. The rest is read
 * and dropped, so that the client gets its error rather than a reset.
 */
final class Body {
    private final int maxBytes;
    private final RequestMemoryLimiter.Share share;
    private final Promise<byte[]> whole = Promise.promise();
    private Buffer soFar = Buffer.buffer();

    private Body(int maxBytes, RequestMemoryLimiter.Share share) {
        this.maxBytes = maxBytes;
        this.share = share;
    }

    static Future<byte[]> of(HttpServerRequest request, int maxBytes, RequestMemoryLimiter.Share share) {
        Body body = new Body(maxBytes, share);
        String announced = request.getHeader(HttpHeaders.CONTENT_LENGTH);
        if (announced != null) {
            body.checkSize(HttpExchange.parseNumber("a length", announced));
        }
        request.handler(body::append)
                .end()
                .onSuccess(unused -> body.whole.tryComplete(body.soFar.getBytes()))
                .onFailure(broken -> body.whole.tryFail(
                        ErrorCode.MALFORMED.exception("expected a whole request; %.200s", broken.getMessage())));
        return body.whole.future().andThen(unused -> body.drop());
    }

    private void append(Buffer chunk) {
        if (whole.future().isComplete()) {
            return;
        }
        try {
            long bytes = (long) soFar.length() + chunk.length();
            checkSize(bytes);
            share.hold(bytes);
            soFar.appendBuffer(chunk);
        } catch (CatalogException tooMuch) {
            whole.fail(tooMuch);
        }
    }

    private void drop() {
        soFar = Buffer.buffer(0);
        share.release();
    }

    private void checkSize(long bytes) {
        Limits.atMost("bytes in a request", bytes, maxBytes);
    }
}
