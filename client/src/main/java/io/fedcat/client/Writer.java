package io.fedcat.client;

import io.fedcat.client.transport.Call;
import io.fedcat.client.transport.Query;
import io.fedcat.client.transport.Reply;
import io.fedcat.client.transport.Transport;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.report.Clock;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.OutcomeJson;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.Submission;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends requests to the state machine, each under one id however often it is tried. */
final class Writer {
    /** An id made from an older reading would be forgotten that much sooner. */
    private static final long READING_LIFE_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** One of this age still leaves an id most of its fifteen minutes, and unlike a stand-in, any client can retry that. */
    private static final long USABLE_READING_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Saved, refused and forgotten. Any other status means that the state machine did not decide the request. */
    private static final Set<Integer> OUTCOME_STATUSES = Set.of(200, 409, 410);

    /**
     * Work piles up during an outage, and all of it would be sent to every node, over and over. This is also well below
     * where a node stops reading a stream, so that renewals, which never wait here, get through.
     */
    private static final int MAX_UNDER_WAY = 1024;

    /** The leader holds back a burst of movers. In a window of their own, they keep no publish or fold waiting. */
    private static final int MAX_MOVES_UNDER_WAY = 256;

    private static final String NO_TURN =
            "it was still waiting behind this client's other writes when its time ran out, or the client was closed";

    private record Reading(long clockMs, long takenAtNanos) {}

    private final Transport caller;
    private final InFlightLimiter window;
    private final InFlightLimiter moversWindow;
    private final StandInIds standIns = new StandInIds();
    private volatile Reading reading = new Reading(0, System.nanoTime() - USABLE_READING_NANOS);
    private @Nullable CompletableFuture<Long> refresh;

    Writer(Transport caller) {
        this.caller = caller;
        this.window = new InFlightLimiter(MAX_UNDER_WAY, caller);
        this.moversWindow = new InFlightLimiter(MAX_MOVES_UNDER_WAY, caller);
    }

    CompletableFuture<RequestId> newId() {
        Reading last = reading;
        return System.nanoTime() - last.takenAtNanos < READING_LIFE_NANOS
                ? CompletableFuture.completedFuture(RequestId.random(last.clockMs))
                : readClock().thenApply(RequestId::random);
    }

    <R extends Receipt> CompletableFuture<Outcome<R>> submit(Request<R> request) {
        long startedAtNanos = System.nanoTime();
        return newId().handle((id, failure) -> failure == null
                        ? submit(id, request, true, startedAtNanos)
                        : Reply.isDenial(failure)
                                ? CompletableFuture.<Outcome<R>>failedFuture(failure)
                                : CompletableFuture.completedFuture(Writer.<R>unknown(idForUnsent(failure), failure)))
                .thenCompose(outcome -> outcome);
    }

    /**
     * Does not wait for a new reading, since a node that has too many cuts to serve sheds reads. An id that is too old is
     * answered as forgotten, with a reading for the next try.
     */
    CompletableFuture<Outcome<Receipt.Renewed>> renew(RenewClaims renewal) {
        Reading last = reading;
        return System.nanoTime() - last.takenAtNanos < USABLE_READING_NANOS
                ? submit(RequestId.random(last.clockMs), renewal, true)
                : submit(renewal);
    }

    /** What the catalog clock shows now, if it has run without a stop since the last reading. */
    long reckonedClockMs() {
        Reading last = reading;
        return last.clockMs + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - last.takenAtNanos);
    }

    /** After a restore, the old reading keeps the restored catalog from taking what was meant for the old one. */
    private RequestId idForUnsent(Throwable failure) {
        Reading last = reading;
        return System.nanoTime() - last.takenAtNanos < USABLE_READING_NANOS
                        || Problem.of(failure).code() == ErrorCode.RESTORED
                ? RequestId.random(last.clockMs)
                : standIns.next();
    }

    private <R extends Receipt> CompletableFuture<Outcome<R>> submitStandIn(
            RequestId standIn, Request<R> request, long startedAtNanos) {
        if (standIns.needsReading(standIn)) {
            return newId().thenAccept(fresh -> standIns.giveReading(standIn, fresh.bornMs()))
                    .handle((unused, failure) -> failure == null
                            ? submitStandIn(standIn, request, startedAtNanos)
                            : CompletableFuture.completedFuture(Writer.<R>unknown(standIn, failure)))
                    .thenCompose(outcome -> outcome);
        }
        return standIns.realId(standIn)
                .map(id -> submit(id, request, false, startedAtNanos))
                .orElseGet(() -> CompletableFuture.completedFuture(new Outcome.Unknown<>(
                        standIn,
                        true,
                        "only the client that made this id could send it; read a cut to see what took effect")));
    }

    /** @param isNew whether nothing has been sent under the id before. If so, a 403 proves that the request did not apply */
    <R extends Receipt> CompletableFuture<Outcome<R>> submit(RequestId id, Request<R> request, boolean isNew) {
        return submit(id, request, isNew, System.nanoTime());
    }

    /** @param startedAtNanos when the caller asked, so that a wait for the clock counts towards the timeout */
    private <R extends Receipt> CompletableFuture<Outcome<R>> submit(
            RequestId id, Request<R> request, boolean isNew, long startedAtNanos) {
        if (StandInIds.isStandIn(id)) {
            return submitStandIn(id, request, startedAtNanos);
        }
        byte[] submission;
        try {
            submission = Submission.encode(id, request);
        } catch (CatalogException tooLarge) {
            return CompletableFuture.failedFuture(tooLarge);
        }
        Supplier<CompletableFuture<Outcome<R>>> send = () -> send(id, submission, isNew, startedAtNanos);
        boolean takesTurns = request instanceof Commit || request instanceof AcquireClaim;
        if (!takesTurns || !caller.hasTimeLeft(startedAtNanos)) {
            return send.get();
        }
        // A long line may time out all at once. Failing each as a call would keep the client's thread from its renewals
        // for seconds.
        return (request.byMover() ? moversWindow : window)
                .admit(
                        id.bornMs(),
                        startedAtNanos,
                        () -> caller.hasTimeLeft(startedAtNanos)
                                ? send.get()
                                : CompletableFuture.completedFuture(new Outcome.Unknown<>(id, false, NO_TURN)));
    }

    private <R extends Receipt> CompletableFuture<Outcome<R>> send(
            RequestId id, byte[] submission, boolean isNew, long startedAtNanos) {
        return caller.callAfterWaiting(Call.submit(submission), startedAtNanos).handle((reply, failure) -> {
            if (failure != null) {
                return unknown(id, failure);
            }
            return !isNew && reply.status() == ErrorCode.FORBIDDEN.httpStatus()
                    ? unknown(id, new CatalogException(reply.problem()))
                    : outcomeOf(reply);
        });
    }

    /** Writes that start together share one reading. */
    private synchronized CompletableFuture<Long> readClock() {
        if (refresh == null || refresh.isDone()) {
            refresh = caller.get(new Query("/v1/clock"), Clock.class).thenApply(clock -> note(clock.clockMs()));
        }
        return refresh;
    }

    private long note(long clockMs) {
        reading = new Reading(Math.max(clockMs, reading.clockMs), System.nanoTime());
        return clockMs;
    }

    @SuppressWarnings("unchecked") // Each kind of request has one kind of receipt.
    private <R extends Receipt> Outcome<R> outcomeOf(Reply reply) {
        if (!OUTCOME_STATUSES.contains(reply.status())) {
            throw new CatalogException(reply.problem());
        }
        note(reply.hints().clockMs());
        return (Outcome<R>) OutcomeJson.read(reply.body());
    }

    private static <R extends Receipt> Outcome<R> unknown(RequestId id, Throwable failure) {
        return new Outcome.Unknown<>(id, false, Problem.of(failure).message());
    }
}
