package io.fedcat.engines.flight.server;

import static java.util.Objects.requireNonNull;

import io.fedcat.engines.flight.link.Ending;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerStreamTracer;
import java.io.InterruptedIOException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The reply to one call. One thread sends its messages, with back-pressure, and any thread may end it. It ends once. */
final class Reply {
    private static final int BACKLOG_BYTES = 1 << 20;
    private static final Context.Key<Context.CancellableContext> RESET = Context.key("fedcat-reset");

    /** gRPC lets a server drop what a client has not read in only one way: the call's context must time out. */
    static final ServerStreamTracer.Factory RESETTABLE = new ServerStreamTracer.Factory() {
        @Override
        public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
            return new ServerStreamTracer() {
                @Override
                public Context filterContext(Context context) {
                    Context.CancellableContext cancellable = context.withCancellation();
                    return cancellable.withValue(RESET, cancellable);
                }
            };
        }
    };

    private final ServerCall<byte[], byte[]> call;
    private final Context.CancellableContext context = requireNonNull(RESET.get());
    private final @Nullable String token;
    private final Metrics metrics;
    private final long beganAtNanos = System.nanoTime();
    private boolean begun;
    private boolean ended;
    private boolean mayChangeRows;

    /**
     * Make it on the call's own thread.
     *
     * @param token see {@link Callers.Authenticated}
     */
    Reply(ServerCall<byte[], byte[]> call, @Nullable String token, Metrics metrics) {
        this.metrics = metrics;
        this.call = call;
        this.token = token;
        call.setOnReadyThreshold(BACKLOG_BYTES);
    }

    /** Waits until the client has read nearly all that was sent. Returns false if the reply has ended instead. */
    synchronized boolean awaitReader() throws InterruptedException {
        while (!ended && !call.isReady()) {
            wait();
        }
        return !ended;
    }

    /** Sends it once the client has read the earlier ones. */
    void sendInTurn(byte[] message) throws InterruptedIOException {
        try {
            awaitReader();
        } catch (InterruptedException e) {
            throw new InterruptedIOException();
        }
        send(message);
    }

    synchronized void send(byte[] message) {
        if (!ended) {
            begin();
            call.sendMessage(message);
        }
    }

    synchronized void end(Ending ending) {
        if (!ended) {
            ended = true;
            notifyAll();
            if (ending.isOk()) {
                begin();
            }
            metrics.noteCall(ending.code(), System.nanoTime() - beganAtNanos);
            call.close(ending.status(), ending.trailers(mayChangeRows));
        }
    }

    /** Returns false if it is too late, since the client has been told how the call ended. */
    synchronized boolean allowChanges() {
        mayChangeRows = true;
        return !ended;
    }

    synchronized boolean hasEnded() {
        return ended;
    }

    /** Frees what the client has not read. An ending waits behind that, for ever if the client never reads. */
    void reset() {
        context.cancel(new TimeoutException("the client did not read its reply"));
    }

    synchronized void wake() {
        notifyAll();
    }

    private void begin() {
        if (!begun) {
            begun = true;
            Metadata headers = new Metadata();
            if (token != null) {
                headers.put(Callers.AUTHORIZATION, "Bearer " + token);
            }
            call.sendHeaders(headers);
        }
    }
}
