package io.fedcat.harness.torture.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.Demand;
import io.fedcat.harness.torture.history.Event.Write;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.model.Headers;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.RequestKind;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** Sends every write of a run, the workers' too, and records each attempt. So it knows which have no outcome yet. */
public final class Writes {
    private static final int REMEMBERED = 4096;
    private static final int TRIES = 3;

    /** A request as it travels. */
    public record Letter(RequestId id, RequestKind kind, String body) {
        public static Letter of(RequestId id, Request<?> request) {
            return new Letter(id, RequestKind.of(request), new String(Json.write(request), UTF_8));
        }

        public Request<?> request() {
            return Json.read(body.getBytes(UTF_8), kind.type());
        }
    }

    private final Http http;
    private final Recorder recorder;
    private final List<Node> nodes;
    private final Map<Letter, Long> undecidedSince = new ConcurrentHashMap<>();
    private final Set<RequestId> decided = ConcurrentHashMap.newKeySet();
    private final AtomicReferenceArray<Letter> latest = new AtomicReferenceArray<>(REMEMBERED);
    private final AtomicInteger decisions = new AtomicInteger();
    private final AtomicInteger unrecorded = new AtomicInteger();
    private final AtomicLong clockMs = new AtomicLong();
    private volatile boolean losingReplies;

    public Writes(Http http, Recorder recorder, List<Node> nodes) {
        this.http = http;
        this.recorder = recorder;
        this.nodes = nodes;
    }

    /** Ids are made from the highest reading of the catalog clock so far. */
    public void noteClock(long readingMs) {
        clockMs.accumulateAndGet(readingMs, Math::max);
    }

    public RequestId newId() {
        return RequestId.random(clockMs.get());
    }

    /** While this is on, half the replies reach the history but not their clients. */
    public void loseReplies(boolean on) {
        losingReplies = on;
    }

    /** Tries a few nodes under one id, now and then two at once. Gives the receipt, if it is known to be saved. */
    @SuppressWarnings("unchecked") // Each kind of request has one kind of receipt.
    public <R extends Receipt> Optional<R> submit(String client, Request<R> request, Random random) {
        Letter letter = Letter.of(newId(), request);
        for (int i = 0; i < TRIES; i++) {
            if (random.nextInt(10) == 0) {
                send(client, anyNode(random), letter);
            }
            Write attempt = send(client, anyNode(random), letter).join();
            if (attempt.decided() && !losesReply()) {
                return attempt.outcome() instanceof Outcome.Saved<?> saved
                        ? Optional.of((R) saved.receipt())
                        : Optional.empty();
            }
        }
        return Optional.empty();
    }

    public CompletableFuture<Write> send(String client, Node node, Letter letter) {
        return post(client, node, letter).thenApply(reply -> record(letter, reply));
    }

    /** Sends what is no request at all. It has no outcome, so any effect shows as a version that nobody saved. */
    public void sendMalformed(String client, Node node, RequestKind kind, String body) {
        RequestOptions request = new RequestOptions()
                .setMethod(HttpMethod.POST)
                .setURI(kind.path())
                .putHeader("content-type", "application/json")
                .putHeader(Headers.REQUEST_ID, newId().toString());
        Http.Reply reply = http.send(client, node, request, Buffer.buffer(body)).join();
        Call call = reply.call();
        if (call.status() != Call.NO_REPLY && call.status() != ErrorCode.UNAVAILABLE.httpStatus()) {
            recorder.record(new Demand(
                    Promise.BAD_INPUT_IS_REJECTED,
                    "%s to reject %.300s; found %d".formatted(node.name(), body, call.status()),
                    call.sent(),
                    call.received(),
                    call.status() == ErrorCode.MALFORMED.httpStatus() && reply.problem() == ErrorCode.MALFORMED));
        }
    }

    /** The requests that have had no outcome for that long. */
    public List<Letter> undecidedFor(Duration age) {
        long limit = recorder.now() - age.toNanos() / 1000;
        undecidedSince.keySet().removeIf(letter -> decided.contains(letter.id()));
        return undecidedSince.entrySet().stream()
                .filter(entry -> entry.getValue() <= limit)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Whether every request has an outcome, and the history has every attempt. */
    public boolean allSettled() {
        return undecidedFor(Duration.ZERO).isEmpty() && unrecorded.get() == 0;
    }

    /** One of the latest requests to have got an outcome. */
    public Optional<Letter> anyDecided(Random random) {
        return Optional.ofNullable(latest.get(random.nextInt(REMEMBERED)));
    }

    /** Notes a request that is about to leave by another way, so that it is settled even if it never arrives. */
    public void expect(Letter letter) {
        undecidedSince.putIfAbsent(letter, recorder.now());
    }

    public Node anyNode(Random random) {
        return nodes.get(random.nextInt(nodes.size()));
    }

    boolean losesReply() {
        return losingReplies && ThreadLocalRandom.current().nextBoolean();
    }

    /** Notes an attempt, which must later be {@link #record recorded}. */
    void begin(Letter letter) {
        expect(letter);
        unrecorded.incrementAndGet();
    }

    CompletableFuture<Http.Reply> post(String client, Node node, Letter letter) {
        begin(letter);
        RequestOptions request = new RequestOptions()
                .setMethod(HttpMethod.POST)
                .setURI(letter.kind().path())
                .putHeader("content-type", "application/json")
                .putHeader(Headers.REQUEST_ID, letter.id().toString());
        return http.send(client, node, request, Buffer.buffer(letter.body()));
    }

    Write record(Letter letter, Http.Reply reply) {
        String clock = reply.headers().get(Headers.CLOCK);
        if (clock != null) {
            noteClock(Long.parseLong(clock));
        }
        Outcome<?> outcome = clock == null ? null : reply.as(Outcome.class);
        ErrorCode problem = clock == null ? reply.problem() : null;
        Write write = new Write(reply.call(), letter.id(), letter.kind(), letter.body(), outcome, problem);
        recorder.record(write);
        unrecorded.decrementAndGet();
        if (write.decided() && decided.add(letter.id())) {
            latest.set(decisions.getAndIncrement() % REMEMBERED, letter);
        }
        return write;
    }
}
