package io.fedcat.server.http;

import io.fedcat.model.Headers;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Identity;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.RequestKind;
import io.fedcat.model.request.Submission;
import io.fedcat.server.security.Visitor;
import io.fedcat.server.write.Forwarder;
import io.fedcat.server.write.Verdict;
import io.fedcat.server.write.VoterChange;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Takes commits and the other requests, and passes them towards the log. */
final class Writes {
    /** Parsing anything larger would be felt by the cuts that share the event loop. */
    private static final int LARGEST_ON_LOOP = 32 << 10;

    private static final long TIMEOUT_MS = 1600;

    private final Context loop;
    private final Executor onLoop;
    private final NodeConfig config;
    private final Entrance entrance;
    private final Services services;
    private final Metrics metrics;
    private final Deadlines deadlines;

    Writes(Context loop, NodeConfig config, Entrance entrance, Services services, Metrics metrics) {
        this.config = config;
        this.entrance = entrance;
        this.loop = loop;
        this.onLoop = task -> loop.runOnContext(unused -> task.run());
        this.services = services;
        this.metrics = metrics;
        this.deadlines = new Deadlines(loop.owner(), TIMEOUT_MS);
    }

    void submit(Exchange exchange, RequestKind kind) {
        String given = exchange.request().getHeader(Headers.REQUEST_ID);
        RequestId id = given != null
                ? RequestId.parse(given)
                : RequestId.random(services.machine().catalog().clock().clockMs());
        exchange.request().response().putHeader(Headers.REQUEST_ID, id.toString());
        body(exchange.request())
                .compose(body ->
                        submit(exchange.visitor(), body.length, () -> Submission.of(id, Json.read(body, kind.type()))))
                .onSuccess(verdict -> reply(exchange, verdict))
                .onFailure(exchange::fail);
    }

    Future<Verdict> submit(Visitor visitor, int bytes, Supplier<Submission> parse) {
        Identity sender = entrance.senderOfWrite(visitor);
        return bytes <= LARGEST_ON_LOOP
                ? submit(sender, parse.get())
                : loop.executeBlocking(parse::get, false).compose(parsed -> submit(sender, parsed));
    }

    /** Empty if this node knows of no leader. */
    String leaderUrl() {
        Member leader = services.machine().leader();
        return leader == null ? "" : config.scheme() + "://" + leader.host() + ":" + leader.httpPort();
    }

    void listVoters(Exchange exchange) {
        promptly(forwarder().change(VoterChange.NONE)).onSuccess(exchange::json).onFailure(exchange::fail);
    }

    void changeVoters(Exchange exchange, VoterChange change) {
        exchange.jsonLater(forwarder().change(change), loop);
    }

    private Future<Verdict> submit(Identity sender, Submission submission) {
        long takenAtNanos = System.nanoTime();
        return promptly(forwarder().submit(sender, submission, onLoop))
                .onSuccess(verdict ->
                        metrics.decided(RequestKind.of(submission.request()), verdict.httpStatus(), takenAtNanos));
    }

    private Forwarder forwarder() {
        services.operator().requireServing();
        return services.forwarder();
    }

    private <T> Future<T> promptly(CompletableFuture<T> answer) {
        Promise<T> prompt = Promise.promise();
        deadlines.add(prompt);
        Future.fromCompletionStage(answer, loop).onComplete(prompt::tryComplete, prompt::tryFail);
        return prompt.future();
    }

    private void reply(Exchange exchange, Verdict verdict) {
        HttpServerResponse response =
                exchange.request().response().putHeader(Headers.CLOCK, Long.toString(verdict.clockMs()));
        String leader = leaderUrl();
        if (!leader.isEmpty()) {
            response.putHeader(Headers.LEADER, leader);
        }
        exchange.send(verdict.httpStatus(), Exchange.JSON, Buffer.buffer(verdict.json()));
    }

    /**
     * Fails as soon as the body is known to be too large, since it may never end. The rest is read and dropped, so that
     * the client gets its error rather than a reset.
     */
    private static Future<byte[]> body(HttpServerRequest request) {
        String announced = request.getHeader(HttpHeaders.CONTENT_LENGTH);
        if (announced != null) {
            checkSize(Exchange.parseNumber("a length", announced));
        }
        Buffer body = Buffer.buffer();
        Promise<byte[]> whole = Promise.promise();
        request.handler(chunk -> {
            try {
                checkSize(request.bytesRead());
                body.appendBuffer(chunk);
            } catch (CatalogException tooLarge) {
                whole.tryFail(tooLarge);
            }
        });
        request.end()
                .onSuccess(unused -> whole.tryComplete(body.getBytes()))
                .onFailure(broken -> whole.tryFail(
                        ErrorCode.MALFORMED.exception("expected a whole request; %.200s", broken.getMessage())));
        return whole.future();
    }

    private static void checkSize(long bytes) {
        Limits.atMost("bytes in a request", bytes, Limits.REQUEST_BYTES);
    }
}
