package io.fedcat.client.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fedcat.model.Headers;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.Submission;
import io.fedcat.model.stream.Frames;
import io.fedcat.model.stream.StreamReply;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Promise;
import io.vertx.core.ThreadingModel;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.NetSocket;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NodeConnectionsTest {
    private static final int CROWD = 5000;
    private static final long TRICKLE_MS = 10;
    private static final int TRICKLED_BYTES = (int) ((Call.SILENCE_MS + 500) / TRICKLE_MS);

    private final VertxInternal vertx = (VertxInternal)
            Vertx.vertx(new VertxOptions().setPreferNativeTransport(true).setEventLoopPoolSize(16));
    private final Loop loop = new Loop(vertx.createContext(ThreadingModel.EVENT_LOOP));
    private final CompletableFuture<Boolean> refused = new CompletableFuture<>();

    @AfterEach
    void stop() {
        vertx.close().await();
    }

    /** A busy client opens a stream to a second node before any call needs it. */
    @Test
    void aRefusalOfAStreamThatWasOpenedAheadOfNeedAnswersNoLaterCall() throws Exception {
        NodeConnections node = toNodeThatForbidsOnce(CompletableFuture.completedFuture(null));
        CallStream standby = onLoop(node::stream);
        // Asked on the loop, which is the only thread that may use a stream.
        for (long began = System.nanoTime(); !onLoop(standby::hasEnded); Thread.sleep(10)) {
            assertThat(System.nanoTime() - began).as("the wait for the refusal").isLessThan(SECONDS.toNanos(30));
        }

        CompletableFuture<ErrorCode> end = new CompletableFuture<>();
        loop.execute(() -> node.send(Call.cut(List.of()), false)
                .onFailure(failure -> end.complete(Problem.of(failure).code())));

        assertThat(end.get(30, SECONDS)).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void norDoesARefusalThatIsStillOnItsWay() throws Exception {
        CompletableFuture<Void> letGo = new CompletableFuture<>();
        NodeConnections node = toNodeThatForbidsOnce(letGo);
        onLoop(node::stream);
        refused.get(30, SECONDS);

        Future<Reply> reply = onLoop(() -> node.send(Call.cut(List.of()), false));
        letGo.complete(null);

        assertThat(Problem.of(catchThrowable(reply::await)).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void aReplyOverHttpIsNotGivenUpWhileItsBytesAreComing() throws Exception {
        NodeConnections node = toNode(request -> {
            HttpServerResponse response = request.response().setChunked(true);
            trickle(new byte[TRICKLED_BYTES], 0, part -> response.write(part), () -> response.end());
        });

        assertThat(someAttempt(node, Call.read(new Query("/v1/node"))).body()).hasSize(TRICKLED_BYTES);
    }

    @Test
    void aReplyOnTheStreamIsNotGivenUpWhileItsBytesAreComing() throws Exception {
        ByteWriter frame = new ByteWriter();
        new StreamReply(1, 200, StreamReply.Hints.NONE, new byte[TRICKLED_BYTES]).write(frame);
        NodeConnections node =
                toStreamingNode(socket -> trickle(frame.toArray(), 0, part -> socket.write(part), () -> {}));

        assertThat(someAttempt(node, Call.cut(List.of())).body()).hasSize(TRICKLED_BYTES);
    }

    @Test
    void aNewConnectionDoesNotFailOfAnEventForOneThatWasJustClosed() throws Exception {
        BlockingQueue<NetSocket> asked = new LinkedBlockingQueue<>();
        List<NodeConnections> rivals = List.of(toStreamingNode(asked::add), toStreamingNode(asked::add));
        NodeConnections healthy = toNode(request -> request.response().end());
        Promise<Void> answered = Promise.promise();
        // One of these gets the descriptor of the slower rival.
        Future<?> later = answered.future().compose(unused -> {
            rivals.forEach(NodeConnections::close);
            return Future.all(Stream.generate(() -> healthy.send(Call.read(new Query("/v1/node")), false))
                    .limit(32)
                    .toList());
        });
        loop.execute(() -> rivals.forEach(
                rival -> rival.send(Call.cut(List.of()), false).onSuccess(reply -> answered.tryComplete())));
        List<NetSocket> sockets = List.of(asked.take(), asked.take());
        ByteWriter frame = new ByteWriter();
        new StreamReply(1, 200, StreamReply.Hints.NONE, new byte[0]).write(frame);

        // The loop stands still meanwhile, and so finds both replies at once.
        loop.execute(() -> sockets.forEach(socket -> socket.write(Buffer.buffer(frame.toArray()))
                .toCompletionStage()
                .toCompletableFuture()
                .join()));

        assertThat(catchThrowable(() -> later.await(30, SECONDS))).isNull();
    }

    @Test
    void aRenewalDoesNotStandBehindWritesThatTheNodeHasYetToRead() throws Exception {
        AtomicReference<NetSocket> clogged = new AtomicReference<>();
        CountDownLatch arrived = new CountDownLatch(1);
        ByteWriter frame = new ByteWriter();
        new StreamReply(1, 200, StreamReply.Hints.NONE, new byte[0]).write(frame);
        NodeConnections node = toStreamingNode(socket -> {
            clogged.compareAndSet(null, socket);
            arrived.countDown();
            if (!socket.equals(clogged.get())) {
                socket.write(Buffer.buffer(frame.toArray()));
            }
        });
        crowd(node);
        arrived.await();

        assertThat(onLoop(() -> node.send(renewal(), false)).await(30, SECONDS).status())
                .isEqualTo(200);
    }

    @Test
    void itDoesIfTheNodeRefusesASecondConnection() throws Exception {
        AtomicBoolean isConnected = new AtomicBoolean();
        CompletableFuture<NetSocket> only = new CompletableFuture<>();
        NodeConnections node = toNode(request -> {
            if (isConnected.getAndSet(true)) {
                request.connection().close();
            } else {
                upgrade(request, only::complete);
            }
        });
        crowd(node);
        NetSocket socket = only.get(30, SECONDS);
        onLoop(() -> node.send(renewal(), false)).otherwiseEmpty().await(30, SECONDS);
        ByteWriter frame = new ByteWriter();
        new StreamReply(CROWD + 1, 200, StreamReply.Hints.NONE, new byte[0]).write(frame);

        Future<Reply> retry = onLoop(() -> {
            Future<Reply> sent = node.send(renewal(), false);
            socket.write(Buffer.buffer(frame.toArray()));
            return sent;
        });

        assertThat(retry.await(30, SECONDS).status()).isEqualTo(200);
    }

    private void crowd(NodeConnections node) {
        RequestId id = RequestId.random(0);
        loop.execute(() -> {
            for (int i = 0; i < CROWD; i++) {
                node.send(Call.submit(Submission.encode(id, new ReleaseClaim(1))), false);
            }
        });
    }

    private static Call renewal() {
        return Call.submit(Submission.encode(RequestId.random(0), new RenewClaims(List.of(1L))));
    }

    /** @param onRequest is given the node's end of the stream */
    private NodeConnections toStreamingNode(Consumer<NetSocket> onRequest) {
        return toNode(request -> upgrade(request, onRequest));
    }

    private static void upgrade(HttpServerRequest request, Consumer<NetSocket> onRequest) {
        request.response()
                .putHeader("upgrade", Frames.PROTOCOL)
                .putHeader("connection", "upgrade")
                .putHeader(Headers.CATALOG, "0123456789abcdef-0");
        request.toNetSocket().onSuccess(socket -> socket.handler(asked -> onRequest.accept(socket)));
    }

    /** A client tries again, so a pause of the machine cannot fail these tests. */
    private Reply someAttempt(NodeConnections node, Call call) {
        for (int attempt = 1; ; attempt++) {
            try {
                return onLoop(() -> node.send(call, false))
                        .toCompletionStage()
                        .toCompletableFuture()
                        .join();
            } catch (CompletionException e) {
                if (attempt == 4) {
                    throw e;
                }
            }
        }
    }

    private void trickle(byte[] bytes, int sent, Consumer<Buffer> write, Runnable end) {
        if (sent == bytes.length) {
            end.run();
        } else {
            write.accept(Buffer.buffer().appendByte(bytes[sent]));
            vertx.setTimer(TRICKLE_MS, unused -> trickle(bytes, sent + 1, write, end));
        }
    }

    private <T> T onLoop(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, loop::execute).join();
    }

    private NodeConnections toNodeThatForbidsOnce(CompletableFuture<Void> letGo) {
        return toNode(request -> {
            ErrorCode code = refused.complete(true) ? ErrorCode.FORBIDDEN : ErrorCode.UNAVAILABLE;
            var unused = letGo.thenRun(() -> request.response()
                    .setStatusCode(code.httpStatus())
                    .putHeader("content-type", "application/json")
                    .end(Buffer.buffer(Json.write(new Problem(code, "no")))));
        });
    }

    private NodeConnections toNode(Handler<HttpServerRequest> handler) {
        int port = vertx.createHttpServer()
                .requestHandler(handler)
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        URI url = URI.create("http://127.0.0.1:" + port);
        HttpClientAgent http = vertx.createHttpClient();
        Dialler dialler = new Dialler(
                http, () -> http, Optional::empty, null, new TrafficCounters(), new OwnCatalog(List.of(url)));
        return new NodeConnections(loop, dialler, url);
    }
}
