package io.fedcat.server.http;

import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.request.Submission;
import io.fedcat.model.stream.Frames;
import io.fedcat.model.stream.Outbox;
import io.fedcat.model.stream.StreamReply;
import io.fedcat.model.stream.StreamReply.Hints;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.model.stream.Wanted;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.NetSocket;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The node's end of a call stream. A client that asks too much, or reads too little, is not listened to meanwhile. */
final class CallStream {
    private static final int MOST_UNANSWERED = 4096;
    private static final int MOST_UNSENT_BYTES = 1 << 20;

    private final NetSocket socket;
    private final Endpoints endpoints;
    private final Outbox outbox;
    private final Frames frames = new Frames(StreamRequest.MOST_BYTES);
    private int unanswered;
    private boolean paused;

    /** What the streams of one event loop are served by. */
    record Endpoints(Executor loop, Reads reads, Cuts cuts, Writes writes, Supplier<String> nodeUrls) {}

    private CallStream(NetSocket socket, Endpoints endpoints) {
        this.socket = socket;
        this.endpoints = endpoints;
        this.outbox = new Outbox(endpoints.loop, bytes -> {
            socket.write(Buffer.buffer(bytes));
            regulate();
        });
    }

    static void upgrade(Exchange exchange, Endpoints endpoints) {
        HttpServerRequest request = exchange.request();
        if (!Frames.PROTOCOL.equals(request.getHeader(HttpHeaders.UPGRADE))
                || !request.headers().contains(HttpHeaders.CONNECTION, HttpHeaders.UPGRADE, true)) {
            throw ErrorCode.MALFORMED.exception(
                    "expected the headers Connection: upgrade and Upgrade: %s; found others", Frames.PROTOCOL);
        }
        request.response()
                .putHeader(HttpHeaders.CONNECTION, HttpHeaders.UPGRADE)
                .putHeader(HttpHeaders.UPGRADE, Frames.PROTOCOL);
        request.toNetSocket()
                .onSuccess(socket -> new CallStream(socket, endpoints).listen())
                .onFailure(exchange::fail);
    }

    private void listen() {
        socket.setWriteQueueMaxSize(MOST_UNSENT_BYTES)
                .drainHandler(unused -> regulate())
                .exceptionHandler(unused -> socket.close());
        socket.handler(bytes -> {
            try {
                frames.feed(bytes.getBytes(), frame -> serve(StreamRequest.read(frame)));
            } catch (CatalogException unreadable) {
                socket.pause().close();
            }
        });
    }

    private void serve(StreamRequest request) {
        unanswered++;
        try {
            switch (request.kind()) {
                case CUT -> cut(request, Wanted.decode(request.body()));
                case WRITE ->
                    endpoints
                            .writes
                            .submit(request.body().length, () -> Submission.decode(request.body()))
                            .onComplete(
                                    verdict -> reply(
                                            request,
                                            verdict.httpStatus(),
                                            verdict.clockMs(),
                                            endpoints.writes.leaderUrl(),
                                            verdict.json()),
                                    failure -> refuse(request, failure));
            }
        } catch (RuntimeException e) {
            refuse(request, e);
        }
        if (unanswered >= MOST_UNANSWERED) {
            regulate();
        }
    }

    private void cut(StreamRequest request, List<Wanted> tables) {
        endpoints.reads.whenFresh(
                fresh -> {
                    if (socket.writeQueueFull() || outbox.size() > MOST_UNSENT_BYTES) {
                        throw ErrorCode.OVERLOADED.exception("this connection has not read its earlier cuts");
                    }
                    reply(request, 200, 0, "", endpoints.cuts.binary(fresh, tables));
                },
                failure -> refuse(request, failure));
    }

    private void refuse(StreamRequest request, Throwable failure) {
        Problem problem = Exchange.problemOf(failure);
        reply(request, problem.code().httpStatus(), 0, "", Json.write(problem));
    }

    private void reply(StreamRequest request, int status, long clockMs, String leader, byte[] body) {
        unanswered--;
        new StreamReply(
                        request.id(),
                        status,
                        new Hints(clockMs, leader, request.wantsNodes() ? endpoints.nodeUrls.get() : ""),
                        body)
                .write(outbox.next());
    }

    private void regulate() {
        boolean full = unanswered >= MOST_UNANSWERED || socket.writeQueueFull();
        if (full != paused) {
            paused = full;
            if (full) {
                socket.pause();
            } else {
                socket.resume();
            }
        }
    }
}
