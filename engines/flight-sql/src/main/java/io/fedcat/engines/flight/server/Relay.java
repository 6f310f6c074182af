package io.fedcat.engines.flight.server;

import io.fedcat.engines.flight.link.Ending;
import io.fedcat.engines.flight.link.Link;
import io.fedcat.engines.flight.link.Request;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Has a runner answer one call. Only the runner's own ending makes that call a success. */
final class Relay {
    /** A client often cancels a short result that it has all but read, which is not worth a new runner. */
    private static final Duration TIME_TO_FINISH = Duration.ofMillis(200);

    /** After these, a runner may have leaked its memory, or left a thread behind. */
    private static final Set<Status.Code> HARMFUL = Set.of(Status.Code.RESOURCE_EXHAUSTED, Status.Code.UNKNOWN);

    private final Runners runners;
    private final LargeMessages largeMessages;
    private final Reply reply;
    private final TimeLimit timeLimit;

    /** The thread that waits for a slot, and then the runner that works. Guarded by this object's lock. */
    private @Nullable Thread waiting;

    private @Nullable Runner working;

    private volatile boolean stopped;

    Relay(Runners runners, LargeMessages largeMessages, Reply reply, TimeLimit timeLimit) {
        this.runners = runners;
        this.largeMessages = largeMessages;
        this.reply = reply;
        this.timeLimit = timeLimit;
    }

    /** The reply ends after the runner is free again, so that the client's next call finds it. */
    void run(Admission.Share share, String credential, Request request) {
        Ending ending;
        try (Admission.Held slot = awaitSlot(share)) {
            ending = reply.hasEnded() ? OpenCall.CANCELLED : inRunner(share.principal(), credential, request);
        } catch (IOException e) {
            ending = new Ending(Status.Code.UNAVAILABLE, String.valueOf(e.getMessage()));
        } catch (Throwable failure) {
            ending = Ending.of(failure);
        }
        reply.end(ending);
    }

    /** Ends the reply at once, and the work within moments. Any thread may call this. */
    synchronized void stop(Ending why) {
        if (reply.hasEnded()) {
            return;
        }
        reply.end(why);
        stopped = true;
        if (waiting != null) {
            waiting.interrupt();
        }
        if (working != null) {
            working.killIn(TIME_TO_FINISH);
        }
    }

    private Admission.Held awaitSlot(Admission.Share share) {
        synchronized (this) {
            waiting = Thread.currentThread();
        }
        try {
            return share.awaitSlot();
        } finally {
            synchronized (this) {
                waiting = null;
                // An interrupt that came too late would close the link.
                Thread.interrupted();
            }
        }
    }

    private Ending inRunner(String principal, String credential, Request request)
            throws IOException, InterruptedException {

        Optional<Runner> taken = timeLimit.notCounting(() -> runners.take(credential, () -> stopped));
        if (taken.isEmpty()) {
            return OpenCall.CANCELLED;
        }
        Runner runner = taken.get();
        boolean reusable = false;
        try {
            Link link = timeLimit.notCounting(runner::link);
            if (!begin(runner)) {
                reusable = true;
                return OpenCall.CANCELLED;
            }
            try {
                long began = System.nanoTime();
                link.write(runners.areCrowded() ? request.inACrowd() : request);
                if (!passMessages(link, principal)) {
                    return OpenCall.CANCELLED;
                }
                Ending ending = link.readEnding();
                reusable = !HARMFUL.contains(ending.code());
                if (ending.isOk()) {
                    runners.noteSuccess(credential, request, Duration.ofNanos(System.nanoTime() - began));
                }
                return ending;
            } catch (IOException runnerIsGone) {
                return runner.kill();
            }
        } finally {
            synchronized (this) {
                working = null;
            }
            if (reusable) {
                runners.giveBack(credential, runner);
            } else {
                runners.discard(runner);
            }
        }
    }

    private synchronized boolean begin(Runner runner) {
        working = runner;
        return !reply.hasEnded();
    }

    /** Returns whether it has come to the runner's ending. Once the reply has ended, it drops ordinary messages. */
    private boolean passMessages(Link link, String principal) throws IOException, InterruptedException {
        for (int length = link.readLength(); length != Link.NO_MORE; length = link.readLength()) {
            boolean wanted = reply.awaitReader();
            if (length < LargeMessages.FROM_BYTES) {
                reply.send(link.readMessage(length));
            } else if (!wanted || !largeMessages.pass(link, length, principal, reply)) {
                return false;
            }
        }
        return true;
    }
}
