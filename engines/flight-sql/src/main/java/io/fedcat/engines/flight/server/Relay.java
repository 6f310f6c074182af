package io.fedcat.engines.flight.server;

import io.fedcat.engines.flight.link.Ending;
import io.fedcat.engines.flight.link.Link;
import io.fedcat.engines.flight.link.Request;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Has a runner answer one call. Only the runner's own ending makes that call a success. */
final class Relay {

    private static final int MOST_SILENT_STARTS = 2;

    private final Runners runners;
    private final LargeMessages largeMessages;
    private final Reply reply;
    private final TimeLimit timeLimit;

    /** The thread that waits for a slot, and then the attempt that runs. Guarded by this object's lock. */
    private @Nullable Thread waiting;

    private @Nullable Attempt working;

    private volatile boolean stopped;
    private int silentStarts;

    Relay(Runners runners, LargeMessages largeMessages, Reply reply, TimeLimit timeLimit) {
        this.runners = runners;
        this.largeMessages = largeMessages;
        this.reply = reply;
        this.timeLimit = timeLimit;
    }

    /** The reply ends after the runner is free again, so that the client's next call finds it. */
    void run(Admission.Share share, String credential, Request request) {
        Ending ending;
        try (Admission.Held slot = awaitSlot(share, RawMessages.changesRows(request))) {
            ending = reply.hasEnded() ? OpenCall.CANCELLED : answer(share.principal(), credential, request);
        } catch (IOException e) {
            ending = new Ending(Status.Code.UNAVAILABLE, String.valueOf(e.getMessage()));
        } catch (Throwable failure) {
            ending = Ending.of(failure);
        }
        reply.end(ending);
    }

    /** Ends the reply at once, and the work within the given time. Any thread may call this. */
    synchronized void stop(Ending why, Duration within) {
        if (reply.hasEnded()) {
            return;
        }
        reply.end(why);
        stopped = true;
        if (waiting != null) {
            waiting.interrupt();
        }
        if (working != null) {
            working.stop(within);
        }
    }

    private Admission.Held awaitSlot(Admission.Share share, boolean changesRows) {
        synchronized (this) {
            waiting = Thread.currentThread();
        }
        try {
            return changesRows ? share.awaitSlotOfStatement() : share.awaitSlot();
        } finally {
            synchronized (this) {
                waiting = null;
                // An interrupt that came too late would close the link.
                Thread.interrupted();
            }
        }
    }

    private Ending answer(String principal, String credential, Request request)
            throws IOException, InterruptedException {
        Attempt.Client client = new Attempt.Client(reply, principal, largeMessages);
        Optional<Ending> inCompany = attempt(client, credential, request, false);
        if (inCompany.isPresent()) {
            return inCompany.get();
        }
        // A statement gives way before it has done any work.
        if (request.method().endsWith("/" + Gateway.DO_GET)) {
            runners.noteClash(credential);
        }
        return attempt(client, credential, request, true).orElseThrow();
    }

    private Optional<Ending> attempt(Attempt.Client client, String credential, Request request, boolean alone)
            throws IOException, InterruptedException {
        Optional<Seat> taken =
                timeLimit.notCounting(() -> runners.take(client.principal, credential, alone, () -> stopped));
        if (taken.isEmpty()) {
            return Optional.of(OpenCall.CANCELLED);
        }
        Seat seat = taken.get();
        boolean spoilt = true;
        try {
            Link link = timeLimit.notCounting(seat.runner::takeLink);
            Attempt attempt = new Attempt(runners, seat, link, client);
            if (!begin(attempt)) {
                seat.runner.giveBack(link);
                spoilt = false;
                return Optional.of(OpenCall.CANCELLED);
            }
            Optional<Ending> ending =
                    attempt.run(runners.areCrowded() ? request.with(Request.CROWDED, "true") : request, alone);
            spoilt = attempt.hasSpoiltItsRunner();
            if (ending.filter(Ending::isOk).isPresent()) {
                runners.noteSuccess(credential, request, attempt.age());
            }
            return ending;
        } catch (IOException didNotStart) {
            if (!seat.runner.fellSilent() || ++silentStarts > MOST_SILENT_STARTS) {
                throw didNotStart;
            }
        } finally {
            runners.leave(seat, spoilt);
        }
        return attempt(client, credential, request, alone);
    }

    private synchronized boolean begin(Attempt attempt) {
        working = attempt;
        return !reply.hasEnded();
    }
}
