package io.fedcat.server.http;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.request.RequestKind;
import io.fedcat.model.request.Submission;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.server.security.Visitor;
import io.fedcat.server.write.Verdict;
import io.vertx.core.Future;
import org.jspecify.annotations.Nullable;

/** Takes the writes of one call stream. It rejects what it can from a frame's first bytes, and slows a sender of such frames. */
final class StreamWrites {
    /** More than any frame needs to say what it asks for: its own fields, and a write's id and kind. */
    static final int MAX_HEAD_BYTES = 256;

    /** More than a cut of the most tables, with the longest names, needs. */
    private static final int MAX_CUT_BYTES = 64 << 10;

    private final Writes writes;
    private final Visitor visitor;
    private final RejectionPause pause;

    StreamWrites(Writes writes, Visitor visitor, RejectionPause pause) {
        this.writes = writes;
        this.visitor = visitor;
        this.pause = pause;
    }

    Future<Verdict> submit(byte[] submission) {
        Future<Verdict> answer = start(submission);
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
    Future<Verdict> screen(StreamRequest.Kind frameKind, ByteReader body, int frameBytes) {
        Future<Verdict> rejection;
        try {
            RequestKind kind = frameKind == StreamRequest.Kind.WRITE ? Submission.readKind(body) : null;
            Limits.atMost(
                    "bytes in a frame", frameBytes, kind == null ? MAX_CUT_BYTES : kind.maxBytes() + MAX_HEAD_BYTES);
            rejection = kind == null ? null : writes.denialOf(visitor, kind);
        } catch (CatalogException malformed) {
            rejection = Future.failedFuture(malformed);
        }
        if (rejection != null) {
            pause.rejected(frameBytes);
        }
        return rejection;
    }

    private Future<Verdict> start(byte[] submission) {
        try {
            RequestKind kind = Submission.readKind(new ByteReader(submission));
            return writes.submit(visitor, kind, submission.length, () -> Submission.decode(submission));
        } catch (CatalogException rejected) {
            return Future.failedFuture(rejected);
        }
    }
}
