package io.fedcat.server.http;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.request.RequestKind;
import io.fedcat.model.request.Submission;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.server.security.Requester;
import io.fedcat.server.write.EncodedOutcome;
import io.vertx.core.Future;
import org.jspecify.annotations.Nullable;

/** Takes the writes of one call stream. It rejects what it can from a frame's first bytes, and slows a sender of such frames. */
final class StreamWrites {
    /** More than any frame needs to say what it asks for: its own fields, and a write's id and kind. */
    static final int MAX_HEAD_BYTES = 256;

    /** More than a cut of the most tables, with the longest names, needs. */
    private static final int MAX_CUT_BYTES = 64 << 10;

    private final WriteEndpoints writes;
    private final Requester requester;
    private final FormatLevel client;
    private final RejectionPause pause;

    StreamWrites(WriteEndpoints writes, Requester requester, FormatLevel client, RejectionPause pause) {
        this.client = client;
        this.writes = writes;
        this.requester = requester;
        this.pause = pause;
    }

    Future<EncodedOutcome> submit(byte[] submission) {
        Future<EncodedOutcome> answer = start(submission);
        // An overload that is reported at once is a quota or a share that the sender has used up. A later one is not.
        boolean atOnce = answer.isComplete();
        return answer.onFailure(failure -> {
            ErrorCode code = Problem.of(failure).code();
            if (code.httpStatus() < 500 || (atOnce && code == ErrorCode.OVERLOADED)) {
                pause.rejected(submission.length);
            }
        });
    }

    /**
     * Judges a frame of which at least {@link #MAX_HEAD_BYTES} have arrived.
     *
     * @param body what has arrived of the frame's body
     * @return null if the rest is worth waiting for. Otherwise the frame is to be dropped, and this fails with the reason
     */
    @Nullable
    Future<EncodedOutcome> screen(StreamRequest.Kind frameKind, ByteReader body, int frameBytes) {
        Future<EncodedOutcome> rejection;
        try {
            RequestKind kind = frameKind == StreamRequest.Kind.WRITE ? Submission.readKind(body) : null;
            Limits.atMost(
                    "bytes in a frame", frameBytes, kind == null ? MAX_CUT_BYTES : kind.maxBytes() + MAX_HEAD_BYTES);
            rejection = kind == null ? null : writes.denialOf(requester, kind);
        } catch (CatalogException malformed) {
            rejection = Future.failedFuture(malformed);
        }
        if (rejection != null) {
            pause.rejected(frameBytes);
        }
        return rejection;
    }

    private Future<EncodedOutcome> start(byte[] submission) {
        try {
            RequestKind kind = Submission.readKind(new ByteReader(submission));
            return writes.submit(requester, client, kind, submission.length, () -> Submission.decode(submission));
        } catch (CatalogException rejected) {
            return Future.failedFuture(rejected);
        }
    }
}
