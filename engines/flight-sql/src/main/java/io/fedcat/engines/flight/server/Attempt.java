package io.fedcat.engines.flight.server;

import io.fedcat.engines.duckdb.InformationSchema;
import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.link.CutWish;
import io.fedcat.engines.flight.link.Ending;
import io.fedcat.engines.flight.link.Link;
import io.fedcat.engines.flight.link.Request;
import io.fedcat.engines.flight.listing.ListedView;
import io.fedcat.model.table.Cut;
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

    /** A call may be waiting for a store, as the others in its runner then are. Killing that would cost them far more than waiting does. */
    private static final Duration TIME_TO_GIVE_WAY = Duration.ofSeconds(30);

    private static final Duration MOST_PATIENCE = Duration.ofSeconds(2);

    /** Of a result with several batches. All the slots together may fill an eighth of the heap with them. */
    private static final long MOST_HELD_BYTES =
            Math.min(LargeMessages.FROM_BYTES, Runtime.getRuntime().maxMemory() / 8 / QueryLimits.MOST_QUICK_SLOTS);

    /** After these, a runner may have leaked its memory, or left a thread behind. */
    private static final Set<Status.Code> HARMFUL = Set.of(Status.Code.RESOURCE_EXHAUSTED, Status.Code.UNKNOWN);

    sealed interface Outcome {}

    record Ended(Ending ending) implements Outcome {}

    /** How the call is to be repeated. */
    enum Again implements Outcome {
        ELSEWHERE,
        UNDER_ANOTHER_LABEL,
        WITH_THE_CREDENTIAL,
        IN_THE_LONG_LANE,
        ALONE
    }

    /** Where a call's messages go, and what it has been told in any attempt. */
    static final class Client {
        private final Reply reply;
        private final String principal;
        private final LargeMessages largeMessages;
        private final CallCuts cuts;
        private final Slots slots;
        private byte @Nullable [] columns;

        Client(Reply reply, String principal, LargeMessages largeMessages, CallCuts cuts, Slots slots) {
            this.reply = reply;
            this.principal = principal;
            this.largeMessages = largeMessages;
            this.cuts = cuts;
            this.slots = slots;
        }
    }

    private interface Errand<T> {
        T run() throws InterruptedException;
    }

    private final Runners runners;
    private final Seat seat;
    private final Client client;
    private final List<byte[]> held = new ArrayList<>();
    private long heldBytes;
    private boolean spoilt = true;

    /** Whether its messages are dropped, since it cannot come to its end here. */
    private boolean isVoid;

    /** Whether the client may have been sent a row, or a row may have been changed. */
    private boolean hasLeftATrace;

    /** These are guarded by this object's lock, so that no signal cuts into a message or reaches the link's next call. */
    private @Nullable Link signals;

    private boolean isFinal;
    private @Nullable Again again;
    private @Nullable Duration timeToStop;
    private long killAtNanos;
    private boolean isAway;
    private boolean over;

    Attempt(Runners runners, Seat seat, Client client) {
        this.runners = runners;
        this.seat = seat;
        this.client = client;
    }

    Outcome run(Request request, boolean alone) throws InterruptedException {
        synchronized (this) {
            isFinal = alone;
        }
        Link link = seat.runner.takeLink();
        Ending ending;
        try {
            ending = exchange(link, request);
        } catch (IOException runnerIsGone) {
            ending = seat.runner.kill();
        } finally {
            end(link);
        }
        Optional<Again> repeat = repeatAfter(ending);
        if (repeat.isPresent()) {
            return repeat.get();
        }
        sendHeld();
        return new Ended(ending);
    }

    boolean hasSpoiltItsRunner() {
        return spoilt;
    }

    /** The work ends within the given time, if need be with its runner. */
    private synchronized void stop(Duration within) {
        Duration time = isFinal ? Collections.min(List.of(TIME_TO_STOP, within)) : within;
        long killAt = System.nanoTime() + time.toNanos();
        if (!over && (timeToStop == null || killAt - killAtNanos < 0)) {
            timeToStop = time;
            killAtNanos = killAt;
            if (!isAway) {
                seat.runner.killIn(this, time);
            }
            signal(Link.Signal.STOP);
        }
    }

    /** Any thread may call this. The work ends within the time that is left, and sooner unless others need its runner. */
    void cancel(Duration left) {
        boolean isNeeded = seat.hadCompany || seat.member.isInDemand();
        stop(Collections.min(List.of(left, isNeeded ? TIME_TO_GIVE_WAY : TIME_TO_STOP_IN_COMPANY)));
    }

    /** Moves a call that has become long or large out of the others' way. Any thread may call this. */
    void review() {
        if (seat.isLong() && !client.slots.isLong() && isInCompany() && !joinLongLane()) {
            giveWay(Again.IN_THE_LONG_LANE);
        } else if (isInCompany() && runners.isCrowdingOut(seat)) {
            giveWay(Again.ALONE);
        }
    }

    private synchronized boolean isInCompany() {
        return !over && !isFinal && timeToStop == null;
    }

    private boolean joinLongLane() {
        boolean joined = client.slots.tryLong();
        if (joined) {
            runners.leaveQuickLane(seat);
        }
        return joined;
    }

    /** If the call comes to its end all the same, its answer stands. */
    private synchronized void giveWay(Again how) {
        if (isInCompany()) {
            again = how;
            stop(TIME_TO_GIVE_WAY);
        }
    }

    private synchronized void abandon(Again how) throws IOException {
        if (hasLeftATrace) {
            throw new IOException("expected the rest of a result; found a wish to start over");
        }
        isVoid = true;
        again = how;
        stop(TIME_TO_GIVE_WAY);
    }

    private synchronized Optional<Again> repeatAfter(Ending ending) {
        if (isVoid) {
            return Optional.ofNullable(again);
        }
        if (spoilt && !isFinal && (seat.runner.fellSilent() || seat.runner.ranOutOfTime())) {
            return Optional.of(again == null ? Again.ELSEWHERE : Again.ALONE);
        }
        if (spoilt && !isFinal && seat.mayBeBlameless()) {
            return Optional.of(Again.ALONE);
        }
        return ending.isOk() || spoilt ? Optional.empty() : Optional.ofNullable(again);
    }

    private Ending exchange(Link link, Request request) throws IOException, InterruptedException {
        link.write(request);
        allowSignals(link);
        boolean columnsAreNext = request.is(Gateway.DO_GET);
        for (int length = link.readLength(); length != Link.NO_MORE; length = link.readLength()) {
            if (length == Link.ASKS_FOR_A_CUT) {
                CutWish wish = CutWish.readFrom(link, link.readLength());
                answer(link, () -> cutFor(wish));
            } else if (length == Link.ASKS_FOR_A_VIEW) {
                InformationSchema view = link.readView();
                answer(link, () -> rowsOf(view));
            } else if (length == Link.ASKS_FOR_THE_CREDENTIAL) {
                abandon(Again.WITH_THE_CREDENTIAL);
            } else if (length == Link.ASKS_TO_BE_ALONE) {
                if (keepRunnerOrGiveWay()) {
                    hasLeftATrace = true;
                    signal(client.reply.allowChanges() ? Link.Signal.ALONE : Link.Signal.STOP);
                }
            } else if (pass(link, length, columnsAreNext)) {
                columnsAreNext = false;
            } else {
                return OpenCall.CANCELLED;
            }
        }
        Ending ending = link.readEnding();
        spoilt = HARMFUL.contains(ending.code());
        return ending;
    }

    /** The catalog is asked first, so that a table without a grant gets its refusal, and starts no runner. */
    private Optional<byte[]> cutFor(CutWish wish) {
        Cut cut = client.cuts.take(wish.names());
        return Optional.of(seat.runner.clearance())
                .filter(its -> its.covers(wish.names()))
                .map(its -> its.pass(wish, cut));
    }

    private Optional<byte[]> rowsOf(InformationSchema view) {
        ListedView listed = client.cuts.list(view);
        return Optional.of(seat.runner.clearance())
                .filter(its -> its.covers(listed.tables()))
                .map(its -> its.pass(listed));
    }

    /** @param fetch gives nothing if that lies outside the runner's label */
    private void answer(Link link, Errand<Optional<byte[]>> fetch) throws IOException, InterruptedException {
        Optional<byte[]> answer;
        try {
            answer = away(fetch);
        } catch (RuntimeException refusal) {
            holdSignals();
            link.refuse(Ending.of(refusal));
            allowSignals(link);
            return;
        }
        if (answer.isEmpty()) {
            abandon(Again.UNDER_ANOTHER_LABEL);
            return;
        }
        holdSignals();
        link.answer(answer.get());
        allowSignals(link);
    }

    /** Returns whether the link has come to the message's end. Once the reply has ended, it drops ordinary messages. */
    private boolean pass(Link link, int length, boolean areColumns) throws IOException, InterruptedException {
        boolean isLarge = length >= LargeMessages.FROM_BYTES;
        if (!isVoid && !isFinal() && (isLarge || (!held.isEmpty() && heldBytes + length > MOST_HELD_BYTES))) {
            keepRunnerOrGiveWay();
        }
        byte[] told = areColumns ? client.columns : null;
        if (isVoid) {
            link.skipMessage(length);
        } else if (told != null) {
            if (length != told.length || !Arrays.equals(told, link.readMessage(length))) {
                throw Statuses.of(
                        CallStatus.UNAVAILABLE,
                        "the query had to start over, and its columns have changed. Run it again");
            }
        } else if (isLarge) {
            return awaitLeaveToSend()
                    && client.largeMessages.pass(link, length, client.principal, client.reply, this::awaitLeaveToSend);
        } else if (areColumns) {
            client.columns = link.readMessage(length);
            client.cuts.promise();
            client.reply.send(client.columns);
        } else if (isFinal()) {
            awaitLeaveToSend();
            client.reply.send(link.readMessage(length));
        } else {
            held.add(link.readMessage(length));
            heldBytes += length;
        }
        return true;
    }

    /** It waits for the other calls about as long as starting over would take. */
    private boolean keepRunnerOrGiveWay() throws IOException, InterruptedException {
        if (!isFinal()
                && !(joinLongLane()
                        && runners.keepAlone(seat, Collections.min(List.of(seat.age(), MOST_PATIENCE)))
                        && makeFinal())) {
            abandon(Again.ALONE);
            return false;
        }
        sendHeld();
        return true;
    }

    /** It is too late if the call has just been told to give way. */
    private synchronized boolean makeFinal() {
        isFinal = again == null;
        return isFinal;
    }

    private synchronized boolean isFinal() {
        return isFinal;
    }

    private void sendHeld() throws InterruptedException {
        if (!held.isEmpty()) {
            awaitLeaveToSend();
            held.forEach(client.reply::send);
            held.clear();
        }
    }

    /** Waits for the client and the catalog. Returns false if the reply has ended instead. */
    private boolean awaitLeaveToSend() throws InterruptedException {
        hasLeftATrace = true;
        if (client.reply.awaitReader()) {
            away(() -> client.cuts.awaitPermission(client.reply::hasEnded)).ifPresent(refusal -> {
                client.reply.end(refusal);
                stop(TIME_TO_STOP_IN_COMPANY);
            });
        }
        return !client.reply.hasEnded();
    }

    /** While this waits for the catalog, it would not see the runner stop. So the runner's time for that begins afterwards. */
    private <T> T away(Errand<T> errand) throws InterruptedException {
        synchronized (this) {
            isAway = timeToStop == null;
        }
        try {
            return errand.run();
        } finally {
            synchronized (this) {
                if (isAway && timeToStop != null && !over) {
                    seat.runner.killIn(this, timeToStop);
                }
                isAway = false;
            }
        }
    }

    private synchronized void holdSignals() {
        signals = null;
    }

    private synchronized void allowSignals(Link link) {
        signals = link;
        if (timeToStop != null) {
            signal(Link.Signal.STOP);
        }
    }

    private synchronized void end(Link link) {
        signals = null;
        over = true;
        seat.runner.reprieve(this);
        if (!spoilt) {
            seat.runner.giveBack(link);
        }
    }

    private synchronized void signal(Link.Signal signal) {
        try {
            if (signals != null) {
                signals.write(signal);
            }
        } catch (IOException runnerIsGone) {
            // The next read fails too.
        }
    }
}
