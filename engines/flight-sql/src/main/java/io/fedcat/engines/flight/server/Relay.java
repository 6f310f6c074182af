package io.fedcat.engines.flight.server;

import io.fedcat.engines.flight.link.Ending;
import io.fedcat.engines.flight.link.Request;
import io.fedcat.engines.flight.listing.Lister;
import io.fedcat.model.table.TableName;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Has a runner answer one call, and starts over in another where that leaves no trace. Only a runner's own ending makes that call a success. */
final class Relay {
    /** Grants that change under a call can turn it away from one shared runner after another. */
    private static final int MOST_SHARED_ATTEMPTS = 5;

    private static final int MOST_ATTEMPTS = 2 * MOST_SHARED_ATTEMPTS;

    /** A call that has waited longer has its grants read again before it enters a runner. */
    private static final Duration GRANTS_HOLD_FOR = Duration.ofMillis(100);

    private final Runners runners;
    private final LargeMessages largeMessages;
    private final Lister lister;
    private final Metrics metrics;
    private final Reply reply;
    private final TimeLimit timeLimit;
    private final Callers.Authenticated caller;
    private final Slots slots;

    /** Guarded by this object's lock. */
    private @Nullable Attempt working;

    private volatile @Nullable CallCuts checked;
    private volatile boolean stopped;

    Relay(
            Runners runners,
            LargeMessages largeMessages,
            Lister lister,
            Metrics metrics,
            Reply reply,
            TimeLimit timeLimit,
            Callers.Authenticated caller,
            Admission.Share share) {
        this.runners = runners;
        this.largeMessages = largeMessages;
        this.lister = lister;
        this.metrics = metrics;
        this.reply = reply;
        this.timeLimit = timeLimit;
        this.caller = caller;
        this.slots = new Slots(share);
    }

    /** The reply ends after the runner is free again, so that the client's next call finds it. */
    void run(Request request) {
        Ending ending;
        try (slots;
                CallCuts cuts = new CallCuts(caller, request)) {
            checked = cuts;
            ending = RawMessages.asksForAListing(request) ? list(request) : answer(request, cuts);
        } catch (IOException e) {
            ending = new Ending(Status.Code.UNAVAILABLE, String.valueOf(e.getMessage()));
        } catch (Throwable failure) {
            ending = Ending.of(failure);
        }
        checked = null;
        reply.end(ending);
    }

    /** Ends the reply at once, and the work soon, but within the time limit. Any thread may call this. */
    synchronized void stop(Ending why) {
        if (reply.hasEnded()) {
            return;
        }
        reply.end(why);
        stopped = true;
        slots.stop();
        if (working != null) {
            working.cancel(timeLimit.left());
        }
    }

    /** Call it many times a second, from one thread. */
    void review() {
        Attempt attempt;
        synchronized (this) {
            attempt = working;
        }
        CallCuts cuts = checked;
        if (attempt != null && cuts != null && !stopped) {
            attempt.review();
            cuts.checkIfDue(this::stop);
        }
    }

    private Ending list(Request request) {
        slots.awaitListing();
        return lister.answer(request, caller.catalog(), reply::hasEnded, reply::sendInTurn);
    }

    private Ending answer(Request request, CallCuts cuts) throws IOException, InterruptedException {
        if (RawMessages.changesRows(request)) {
            slots.awaitStatement();
        } else {
            slots.awaitQuick();
        }
        Attempt.Client client = new Attempt.Client(reply, caller.principal(), largeMessages, cuts, slots);
        List<TableName> guessed = NamedTables.in(request);
        boolean writes = RawMessages.concernsAChange(request);
        boolean alone = false;
        for (int attempts = 0; attempts < MOST_ATTEMPTS; attempts++) {
            Need need = needOf(guessed, cuts, writes, attempts < MOST_SHARED_ATTEMPTS);
            Attempt.Outcome outcome = attempt(
                    client, need, writes ? request.with(Request.CREDENTIAL, caller.credential()) : request, alone);
            if (outcome instanceof Attempt.Ended ended) {
                return ended.ending();
            }
            metrics.noteRepeat((Attempt.Again) outcome);
            if (outcome == Attempt.Again.UNDER_ANOTHER_LABEL) {
                caller.readAgain();
            } else if (outcome == Attempt.Again.WITH_THE_CREDENTIAL) {
                writes = true;
            } else if (outcome != Attempt.Again.ELSEWHERE) {
                alone |= outcome == Attempt.Again.ALONE;
                slots.awaitLong();
            }
        }
        throw new IOException("the query had to start over %s times. Run it again".formatted(MOST_ATTEMPTS));
    }

    private Need needOf(List<TableName> guessed, CallCuts cuts, boolean writes, boolean mayShare) {
        if (caller.credential().isEmpty()) {
            return Need.shared(caller.principal(), Scopes.ALL, List.of());
        }
        return caller.readable()
                .filter(known -> mayShare && !writes && !runners.isOnProbation(caller.principal()))
                .map(readable -> cuts.listsAll()
                        ? new Need(caller.principal(), "", readable, readable)
                        : Need.shared(
                                caller.principal(), readable, cuts.tables().isEmpty() ? guessed : cuts.tables()))
                .orElseGet(() -> Need.ofOneCredential(caller.principal(), caller.credential(), writes));
    }

    private Attempt.Outcome attempt(Attempt.Client client, Need need, Request request, boolean alone)
            throws IOException, InterruptedException {
        Runners.Lane lane = alone ? Runners.Lane.ALONE : slots.isLong() ? Runners.Lane.LONG : Runners.Lane.QUICK;
        Optional<Seat> taken =
                stopped ? Optional.empty() : timeLimit.notCounting(() -> runners.take(need, lane, () -> stopped));
        if (taken.isEmpty()) {
            return new Attempt.Ended(OpenCall.CANCELLED);
        }
        Seat seat = taken.get();
        boolean spoilt = !seat.runner.isFit();
        try {
            if (spoilt || !mayStillEnter(seat.member.label)) {
                return Attempt.Again.ELSEWHERE;
            }
            Attempt attempt = new Attempt(runners, seat, client);
            if (!begin(attempt)) {
                return new Attempt.Ended(OpenCall.CANCELLED);
            }
            seat.runner.clearance().noteCaller(caller);
            spoilt = true;
            Attempt.Outcome outcome = attempt.run(withHints(request), alone);
            spoilt = attempt.hasSpoiltItsRunner();
            if (spoilt && (stopped || outcome instanceof Attempt.Ended)) {
                runners.putOnProbation(caller.principal());
            }
            return outcome;
        } finally {
            synchronized (this) {
                working = null;
            }
            runners.leave(seat, spoilt);
        }
    }

    private boolean mayStillEnter(Label label) {
        if (!label.isShared() || caller.credential().isEmpty()) {
            return true;
        }
        if (System.nanoTime() - caller.readAtNanos() > GRANTS_HOLD_FOR.toNanos()) {
            caller.readAgain();
        }
        return caller.readable()
                .filter(readable -> readable.covers(label.scopes()))
                .isPresent();
    }

    private Request withHints(Request request) {
        Request told = request.with(
                Request.RETENTION_MS, Long.toString(caller.reading().retentionMs()));
        return runners.areCrowded() ? told.with(Request.CROWDED, "true") : told;
    }

    private synchronized boolean begin(Attempt attempt) {
        working = attempt;
        return !reply.hasEnded();
    }
}
