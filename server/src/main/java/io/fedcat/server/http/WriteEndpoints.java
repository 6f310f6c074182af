package io.fedcat.server.http;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.CatalogView;
import io.fedcat.catalog.access.RequiredGrants;
import io.fedcat.catalog.access.Rights;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Headers;
import io.fedcat.model.access.Identity;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.RequestKind;
import io.fedcat.model.request.Submission;
import io.fedcat.server.read.Read;
import io.fedcat.server.security.Requester;
import io.fedcat.server.security.RouteAccess;
import io.fedcat.server.write.EncodedOutcome;
import io.fedcat.server.write.Forwarder;
import io.fedcat.server.write.VoterChange;
import io.netty.channel.EventLoop;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.ContextInternal;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes commits and the other requests, and passes them towards the log. */
final class WriteEndpoints {

    /** A write of up to this size is parsed even if its sender may make none of its kind, so that the denial can name the table. */
    private static final int MAX_EXPLAINED_BYTES = 4 << 10;

    private static final long TIMEOUT_MS = 1600;

    private final Context loop;
    private final EventLoop eventLoop;
    private final NodeConfig config;
    private final AuthFilter authFilter;
    private final GrantCheck grants;
    private final RequestMemoryLimiter requestMemory;
    private final WriteParser parser;
    private final Services services;
    private final ReadEndpoints reads;
    private final Metrics metrics;
    private final Deadlines deadlines;
    private @Nullable Member lastLeader;
    private String leaderUrl = "";

    WriteEndpoints(
            Context loop,
            NodeConfig config,
            AuthFilter authFilter,
            GrantCheck grants,
            RequestMemoryLimiter requestMemory,
            WriteParser parser,
            Services services,
            ReadEndpoints reads,
            Metrics metrics) {
        this.config = config;
        this.authFilter = authFilter;
        this.grants = grants;
        this.requestMemory = requestMemory;
        this.parser = parser;
        this.loop = loop;
        this.eventLoop = ((ContextInternal) loop).nettyEventLoop();
        this.services = services;
        this.reads = reads;
        this.metrics = metrics;
        this.deadlines = new Deadlines(loop.owner(), TIMEOUT_MS, services.forwarder()::extraMs);
    }

    /** What a request needs before its body is read. A small body is read first, and then checked in full. */
    static RouteAccess accessBeforeBody(HttpServerRequest request, RequestKind kind) {
        return mostBytesOf(request) <= MAX_EXPLAINED_BYTES ? RouteAccess.ANY_GRANT : RouteAccess.of(kind);
    }

    private static long mostBytesOf(HttpServerRequest request) {
        String length = request.getHeader(HttpHeaders.CONTENT_LENGTH);
        // The HTTP decoder has rejected any length that is not a number.
        return length == null ? Long.MAX_VALUE : Long.parseLong(length);
    }

    void submit(HttpExchange exchange, RequestKind kind) {
        String given = exchange.request().getHeader(Headers.REQUEST_ID);
        RequestId id = given != null
                ? RequestId.parse(given)
                : RequestId.random(services.machine().view().clock().clockMs());
        exchange.request().response().putHeader(Headers.REQUEST_ID, id.toString());
        holdBackIfOverQuota(exchange, kind);
        Body.of(exchange.request(), kind.maxBytes(), shareFor(exchange))
                .compose(body -> submit(
                        exchange.requester(),
                        exchange.parserLevel(),
                        kind,
                        body.length,
                        () -> Submission.of(id, Json.read(body, kind.type()))))
                .onSuccess(verdict -> reply(exchange, verdict))
                .onFailure(exchange::fail);
    }

    /** It acts in the loop's next turn, since the filter that let the request in resumes it in this one. */
    private void holdBackIfOverQuota(HttpExchange exchange, RequestKind kind) {
        HttpServerRequest request = exchange.request();
        long ms = parser.holdBackMs(exchange.rights().identity(), kind, mostBytesOf(request));
        if (ms > 0) {
            loop.runOnContext(unused -> {
                if (!request.isEnded()) {
                    request.pause();
                    loop.owner().setTimer(ms, timer -> request.resume());
                }
            });
        }
    }

    /** A sender that may make no write of this kind is turned away before a large write is parsed. */
    Future<EncodedOutcome> submit(
            Requester requester, FormatLevel client, RequestKind kind, int bytes, Supplier<Submission> parse) {
        Identity sender = authFilter.senderOfWrite(requester, kind, bytes);
        parser.requireQuota(sender, kind, bytes);
        RequestMemoryLimiter.Share share =
                requestMemory.shareFor(requester.rightsIn(services.machine().view()));
        share.hold(bytes);
        return grants.require(requester, rights -> requireKind(rights, kind, bytes, parse))
                .compose(allowed -> parser.parse(loop, sender, kind, bytes, parse))
                .compose(submission -> new PendingWrite(requester, client, sender, submission).start())
                .andThen(unused -> share.release());
    }

    private static void requireKind(Rights rights, RequestKind kind, int bytes, Supplier<Submission> parse) {
        try {
            RouteAccess.of(kind).require(rights);
        } catch (CatalogException general) {
            throw bytes <= MAX_EXPLAINED_BYTES ? namingTheTable(general, rights, parse) : general;
        }
    }

    private static CatalogException namingTheTable(
            CatalogException general, Rights rights, Supplier<Submission> parse) {
        try {
            RequiredGrants.check(rights, parse.get().request());
            return general;
        } catch (CatalogException denialOrMalformed) {
            return denialOrMalformed.code() == ErrorCode.FORBIDDEN ? denialOrMalformed : general;
        }
    }

    /**
     * For a write that is still arriving, and so cannot wait for the barrier without holding memory.
     *
     * @return null if the sender may make some write of this kind. Otherwise the write is to be dropped, and this answers it
     */
    @Nullable
    Future<EncodedOutcome> denialOf(Requester requester, RequestKind kind) {
        Consumer<Rights> check = RouteAccess.of(kind)::require;
        return grants.passesLocally(requester, check) ? null : grants.confirmDenial(requester, check);
    }

    /** Room for what is still arriving on its connection. */
    RequestMemoryLimiter.Share shareFor(HttpExchange exchange) {
        return requestMemory.shareFor(exchange.rights());
    }

    /** Empty if this node knows of no leader. Every outcome carries it, so it is not made by parsing a URI. */
    String leaderUrl() {
        Member leader = services.machine().leader();
        if (!Objects.equals(leader, lastLeader)) {
            lastLeader = leader;
            leaderUrl = leader == null ? "" : config.scheme() + "://" + leader.host() + ":" + leader.httpPort();
        }
        return leaderUrl;
    }

    void listVoters(HttpExchange exchange) {
        promptly(forwarder().change(VoterChange.NONE, exchange.requester().authorization()))
                .onSuccess(exchange::json)
                .onFailure(exchange::fail);
    }

    /** Answers with the clock, which shows the level. */
    void raiseLevel(HttpExchange exchange) {
        Long named = exchange.number("level", FormatLevel.OLDEST.number(), Integer.MAX_VALUE);
        FormatLevel wanted = named == null ? FormatLevel.NEWEST : FormatLevel.of(named);
        reads.whenFresh(exchange, fresh -> {
            if (fresh.level().has(wanted)) {
                exchange.json(fresh.clock());
            } else if (!exchange.isAbandoned()) {
                Future.fromCompletionStage(
                                forwarder()
                                        .raiseLevel(wanted, exchange.requester().authorization()),
                                loop)
                        .onSuccess(raised -> exchange.handleWith(reads::clock))
                        .onFailure(exchange::fail);
            }
        });
    }

    void addVoter(HttpExchange exchange) {
        changeVoters(exchange, new VoterChange(Member.parse(exchange.pathPart("voter")), null));
    }

    void removeVoter(HttpExchange exchange) {
        changeVoters(exchange, new VoterChange(null, exchange.pathPart("voter")));
    }

    private void changeVoters(HttpExchange exchange, VoterChange change) {
        String authorization = exchange.requester().authorization();
        Long named = exchange.number("as_of", 1, Long.MAX_VALUE);
        whileSenderWaits(exchange, authorization)
                .map(listed -> named != null ? named : listed)
                .onFailure(exchange::fail)
                // This node may have stopped serving meanwhile, and a client waits minutes for this answer.
                .onSuccess(index -> exchange.handleWith(same ->
                        same.jsonLater(forwarder().change(change.unlessChangedSince(index), authorization), loop)));
    }

    /** A request may have lain in the socket of a frozen node. If its sender has hung up, that shows by the time of the listing. */
    private Future<Long> whileSenderWaits(HttpExchange exchange, String authorization) {
        return Future.fromCompletionStage(forwarder().change(VoterChange.NONE, authorization), loop)
                .map(listing -> {
                    if (exchange.isAbandoned()) {
                        throw ErrorCode.UNAVAILABLE.exception("the sender no longer waits for this change");
                    }
                    return listing.asOf();
                });
    }

    private static boolean isDenial(Throwable failure) {
        ErrorCode code = Problem.of(failure).code();
        return code == ErrorCode.FORBIDDEN || code == ErrorCode.UNAUTHENTICATED;
    }

    /** A write from its parsing to its answer. Only the event loop touches it, except for {@link #decided}. */
    private final class PendingWrite implements Read {
        private final Requester requester;
        private final FormatLevel client;
        private final Identity sender;
        private final Submission submission;
        private final Promise<EncodedOutcome> answer = Promise.promise();
        private final long takenAtNanos = System.nanoTime();

        PendingWrite(Requester requester, FormatLevel client, Identity sender, Submission submission) {
            this.client = client;
            this.requester = requester;
            this.sender = sender;
            this.submission = submission;
        }

        /**
         * Every write passes the read barrier first. So one that arrives without a majority never leaves this node, and cannot
         * apply later. A round on the leader would not do, since a forwarded write could wait there while the leader is frozen.
         */
        Future<EncodedOutcome> start() {
            return grants.require(requester, this::requireGrants).compose(allowed -> {
                reads.beforeWrite(this);
                deadlines.add(answer);
                return answer.future();
            });
        }

        /**
         * A retry whose outcome is in the catalog already is answered from there. If it went through the log again, then on
         * disks that are slower than {@link #TIMEOUT_MS} no attempt would ever learn the outcome. A read replica keeps no
         * outcomes, and leaves this to the leader.
         */
        @Override
        public boolean step(CatalogView fresh) {
            // The leader may be of an earlier release, which would call the request malformed.
            fresh.level().require(submission.request().levelToEnter(), "this request");
            if (fresh instanceof Catalog whole && whole.remembers(sender, submission.id())) {
                succeed(EncodedOutcome.ofRetry(whole, sender, submission));
            } else {
                EarlierWriters.requireHarmless(client, submission.request(), fresh);
                var unused = forwarder()
                        .submit(sender, requester.authorization(), submission, eventLoop)
                        .whenComplete(this::decided);
            }
            return true;
        }

        /** The leader checks a forwarded write too, but it may have been deposed, so its denial is confirmed here. */
        @Override
        public void fail(Throwable failure) {
            if (isDenial(failure)) {
                grants.confirmDenial(requester, this::requireGrants).onFailure(answer::tryFail);
            } else {
                answer.tryFail(failure);
            }
        }

        private void decided(EncodedOutcome outcome, @Nullable Throwable failure) {
            if (!eventLoop.inEventLoop()) {
                eventLoop.execute(() -> decided(outcome, failure));
            } else if (failure == null) {
                succeed(outcome);
            } else {
                fail(failure);
            }
        }

        private void succeed(EncodedOutcome outcome) {
            if (!answer.future().isComplete()) {
                metrics.decided(RequestKind.of(submission.request()), outcome.httpStatus(), takenAtNanos);
                answer.complete(outcome);
            }
        }

        private void requireGrants(Rights rights) {
            RequiredGrants.check(rights, submission.request());
        }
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

    private void reply(HttpExchange exchange, EncodedOutcome verdict) {
        HttpServerResponse response =
                exchange.request().response().putHeader(Headers.CLOCK, Long.toString(verdict.clockMs()));
        String leader = leaderUrl();
        if (!leader.isEmpty()) {
            response.putHeader(Headers.LEADER, leader);
        }
        exchange.send(verdict.httpStatus(), HttpExchange.JSON, Buffer.buffer(verdict.json()));
    }
}
