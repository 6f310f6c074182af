package io.fedcat.server.http;

import io.fedcat.model.Headers;
import io.fedcat.model.access.Identity;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.Json;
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
    private final Intake intake;
    private final Services services;
    private final Metrics metrics;
    private final Deadlines deadlines;

    Writes(Context loop, NodeConfig config, Entrance entrance, Intake intake, Services services, Metrics metrics) {
        this.config = config;
        this.entrance = entrance;
        this.intake = intake;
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
        Body.of(exchange.request(), shareFor(exchange))
                .compose(body ->
                        submit(exchange.visitor(), body.length, () -> Submission.of(id, Json.read(body, kind.type()))))
                .onSuccess(verdict -> reply(exchange, verdict))
                .onFailure(exchange::fail);
    }

    Future<Verdict> submit(Visitor visitor, int bytes, Supplier<Submission> parse) {
        Identity sender = entrance.senderOfWrite(visitor);
        Intake.Share share = intake.shareFor(sender);
        share.hold(bytes);
        Future<Submission> parsed = bytes <= LARGEST_ON_LOOP
                ? Future.succeededFuture().map(unused -> parse.get())
                : loop.executeBlocking(parse::get, false);
        return parsed.compose(submission -> submit(sender, submission)).andThen(unused -> share.release());
    }

    /** Room for what is still arriving on its connection. */
    Intake.Share shareFor(Exchange exchange) {
        return intake.shareFor(exchange.rights().identity());
    }

    /** Empty if this node knows of no leader. Every outcome carries it, so it is not made by parsing a URI. */
    String leaderUrl() {
        Member leader = services.machine().leader();
        return leader == null ? "" : config.scheme() + "://" + leader.host() + ":" + leader.httpPort();
    }

    void listVoters(Exchange exchange) {
        promptly(forwarder().change(VoterChange.NONE)).onSuccess(exchange::json).onFailure(exchange::fail);
    }

    void addVoter(Exchange exchange) {
        changeVoters(exchange, new VoterChange(Member.parse(exchange.pathPart("voter")), null));
    }

    void removeVoter(Exchange exchange) {
        changeVoters(exchange, new VoterChange(null, exchange.pathPart("voter")));
    }

    private void changeVoters(Exchange exchange, VoterChange change) {
        exchange.jsonLater(forwarder().change(change), loop);
    }

    private Future<Verdict> submit(Identity sender, Submission submission) {
        long takenAtNanos = System.nanoTime();
        return promptly(forwarder().submit(sender, submission, onLoop))
                .onSuccess(verdict ->
                        metrics.decided(RequestKind.of(submission.request()), verdict.httpStatus(), takenAtNanos));
    }

    private Forwarder forwarder() {
        services.node().requireServing();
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
}
