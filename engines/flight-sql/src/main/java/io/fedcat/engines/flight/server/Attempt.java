package io.fedcat.engines.flight.server;

import io.fedcat.engines.flight.Statement;
import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.link.Ending;
import io.fedcat.engines.flight.link.Link;
import io.fedcat.engines.flight.link.Request;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.arrow.flight.CallStatus;
import org.jspecify.annotations.Nullable;

/**
 * One runner's try at a call. As long as other calls can end that runner, the client gets only a query's columns, and no row is changed. So the
 * call can be repeated elsewhere without a trace. A short result waits here for its ending, and anything more needs the runner to itself.
 */
final class Attempt {
    /** A stopped call that takes longer loses its runner. */
    private static final Duration TIME_TO_STOP = Duration.ofMillis(200);

    /** It is longer if other calls may have to be repeated then. */
    static final Duration TIME_TO_STOP_IN_COMPANY = Duration.ofSeconds(2);

    private static final Duration MOST_PATIENCE = Duration.ofSeconds(2);

    /** After these, a runner may have leaked its memory, or left a thread behind. */
    private static final Set<Status.Code> HARMFUL = Set.of(Status.Code.RESOURCE_EXHAUSTED, Status.Code.UNKNOWN);

    /** Where a call's messages go, and what it has been told in any attempt. */
    static final class Client {
        private final Reply reply;
        final String principal;
        private final LargeMessages largeMessages;
        private byte @Nullable [] columns;
        private @Nullable Long version;

        Client(Reply reply, String principal, LargeMessages largeMessages) {
            this.reply = reply;
            this.principal = principal;
            this.largeMessages = largeMessages;
        }
    }

    private final Runners runners;
    private final Seat seat;
    private final Link link;
    private final Client client;
    private final long beganAt = System.nanoTime();
    private final List<byte[]> held = new ArrayList<>();
    private long heldBytes;
    private boolean givesWay;
    private boolean spoilt = true;
    private volatile boolean isFinal;

    /** Guarded by this object's lock, so that no signal cuts into the request or reaches the link's next call. */
    private boolean maySignal;

    private boolean stopped;
    private boolean over;

    Attempt(Runners runners, Seat seat, Link link, Client client) {
        this.runners = runners;
        this.seat = seat;
        this.link = link;
        this.client = client;
    }

    /** Returns nothing if the call is to be repeated in a runner of its own. */
    Optional<Ending> run(Request request, boolean alone) throws InterruptedException {
        isFinal = alone;
        Ending ending;
        try {
            ending = exchange(request);
        } catch (IOException runnerIsGone) {
            ending = seat.runner.kill();
        } finally {
            end();
        }
        if (givesWay || (spoilt && !isFinal && (seat.mayBeBlameless() || seat.runner.fellSilent()))) {
            return Optional.empty();
        }
        held.forEach(client.reply::send);
        return Optional.of(ending);
    }

    boolean hasSpoiltItsRunner() {
        return spoilt;
    }

    Duration age() {
        return Duration.ofNanos(System.nanoTime() - beganAt);
    }

    /** Any thread may call this. The work ends within the given time, if need be with its runner. */
    synchronized void stop(Duration within) {
        if (!stopped && !over) {
            stopped = true;
            seat.runner.killIn(this, isFinal ? Collections.min(List.of(TIME_TO_STOP, within)) : within);
            signal(Link.Signal.STOP);
        }
    }

    private Ending exchange(Request request) throws IOException, InterruptedException {
        link.write(
                client.columns == null || client.version == null
                        ? request
                        : request.with(Statement.VERSION, client.version.toString()));
        begin();
        boolean columnsAreNext = request.method().endsWith("/" + Gateway.DO_GET);
        for (int length = link.readLength(); length != Link.NO_MORE; length = link.readLength()) {
            if (length == Link.VERSION) {
                client.version = link.readVersion();
            } else if (length == Link.ASKS_TO_BE_ALONE) {
                keepRunnerOrGiveWay();
            } else if (pass(length, columnsAreNext)) {
                columnsAreNext = false;
            } else {
                return OpenCall.CANCELLED;
            }
        }
        Ending ending = link.readEnding();
        spoilt = HARMFUL.contains(ending.code());
        return ending;
    }

    /** Returns whether the link has come to the message's end. Once the reply has ended, it drops ordinary messages. */
    private boolean pass(int length, boolean areColumns) throws IOException, InterruptedException {
        if (!isFinal && !givesWay && heldBytes + length >= LargeMessages.FROM_BYTES) {
            keepRunnerOrGiveWay();
        }
        byte[] told = areColumns ? client.columns : null;
        if (givesWay) {
            link.skipMessage(length);
        } else if (told != null) {
            if (length != told.length || !Arrays.equals(told, link.readMessage(length))) {
                throw Statuses.of(
                        CallStatus.UNAVAILABLE,
                        "the query had to start over, and its columns have changed. Run it again");
            }
        } else if (length >= LargeMessages.FROM_BYTES) {
            return client.reply.awaitReader()
                    && client.largeMessages.pass(link, length, client.principal, client.reply);
        } else if (areColumns) {
            client.columns = link.readMessage(length);
            client.reply.send(client.columns);
        } else if (isFinal) {
            client.reply.awaitReader();
            client.reply.send(link.readMessage(length));
        } else {
            held.add(link.readMessage(length));
            heldBytes += length;
        }
        return true;
    }

    /** It waits for the other calls about as long as starting over would take. */
    private void keepRunnerOrGiveWay() throws InterruptedException {
        if (runners.keepAlone(seat, Collections.min(List.of(age(), MOST_PATIENCE)))) {
            isFinal = true;
            held.forEach(client.reply::send);
            held.clear();
            signal(client.reply.allowChanges() ? Link.Signal.ALONE : Link.Signal.STOP);
        } else {
            givesWay = true;
            stop(TIME_TO_STOP_IN_COMPANY);
        }
    }

    private synchronized void begin() {
        maySignal = true;
        if (stopped) {
            signal(Link.Signal.STOP);
        }
    }

    private synchronized void end() {
        maySignal = false;
        over = true;
        seat.runner.reprieve(this);
        if (!spoilt) {
            seat.runner.giveBack(link);
        }
    }

    private synchronized void signal(Link.Signal signal) {
        try {
            if (maySignal) {
                link.write(signal);
            }
        } catch (IOException runnerIsGone) {
            // The next read fails too.
        }
    }
}
