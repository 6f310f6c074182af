package io.fedcat.engines.flight.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Seats each call, in the order of arrival, in a runner whose {@link Label} fits it. Calls go where their tables were read before, so that one
 * process compiles the code, follows those tables and checks their files for all of them.
 */
final class Runners implements AutoCloseable {
    private static final long LOOK_AGAIN_MS = 250;

    /** Each has a thread. */
    private static final int MOST_WAITING = 2048;

    private static final int MOST_FAILED_STARTS = 3;

    /** How long a call waits for a runner that fits it, before another is started. */
    private static final Duration PATIENCE = Duration.ofMillis(250);

    /** A call that needs a runner to itself lets others have the spare ones for this long. */
    private static final Duration YIELDS_FOR = Duration.ofSeconds(5);

    /** A principal whose call has cost a runner gets no shared one for this long. */
    private static final Duration PROBATION = Duration.ofMinutes(10);

    /** What a call needs besides a label. */
    enum Lane {
        /** One of the quick lane's slots. */
        QUICK,
        /** Nothing, since it has a slot of the long lane. */
        LONG,
        /** A runner to itself, with all its memory. */
        ALONE
    }

    record Census(int runners, int calls, int waiting, long usedMib, long started, long evicted) {}

    private static final class Waiter {
        final Need need;
        final Lane lane;
        final long failuresBefore;
        final long sinceNanos = System.nanoTime();
        final CountDownLatch served = new CountDownLatch(1);
        boolean lacksARunner;

        @Nullable
        Seat seat;

        Waiter(Need need, Lane lane, long failuresBefore) {
            this.need = need;
            this.lane = lane;
            this.failuresBefore = failuresBefore;
        }

        boolean hasWaited(Duration time) {
            return System.nanoTime() - sinceNanos > time.toNanos();
        }
    }

    private final QueryLimits limits;
    private final int crowd;
    private final StartLimit starts;
    private final Labels labels = new Labels();
    private final Spares spares;
    private final Evictions evictions;
    private final Cache<String, Boolean> onProbation =
            Caffeine.newBuilder().expireAfterWrite(PROBATION).build();

    /** The oldest comes first. */
    private final List<Member> members = new ArrayList<>();

    private final Set<Waiter> waiting = new LinkedHashSet<>();
    private final AtomicInteger calls = new AtomicInteger();
    private int quickCalls;
    private long started;
    private boolean closed;

    Runners(RunnerCommand command, StartLimit starts) {
        this.starts = starts;
        this.limits = command.limits();
        this.crowd = limits.threadShare().fromQueries();
        this.spares = new Spares(command, this::change);
        this.evictions = new Evictions(limits.memoryMib(), members, spares);
    }

    synchronized void awaitSpare() throws IOException {
        spares.awaitFirst();
    }

    /**
     * The caller must {@link #leave} the seat.
     *
     * @return nothing if the call has ended meanwhile
     */
    Optional<Seat> take(Need need, Lane lane, BooleanSupplier hasEnded) throws IOException, InterruptedException {
        Waiter waiter = enqueue(need, lane);
        while (!waiter.served.await(LOOK_AGAIN_MS, MILLISECONDS)) {
            synchronized (this) {
                boolean failed = closed
                        || (waiter.lacksARunner && spares.failures() - waiter.failuresBefore >= MOST_FAILED_STARTS);
                boolean isLate = !waiter.lacksARunner && waiter.hasWaited(limits.maxWait());
                if ((failed || isLate || hasEnded.getAsBoolean()) && waiting.remove(waiter)) {
                    if (failed) {
                        throw new IOException(
                                closed
                                        ? "the server is stopping"
                                        : "could not start a process for queries. The server's log says why");
                    }
                    if (isLate) {
                        throw Admission.tooMany();
                    }
                    return Optional.empty();
                }
            }
        }
        return Optional.ofNullable(waiter.seat);
    }

    /**
     * Lets no further call join this one, and waits for those that have, unless others would then miss the runner. Returns whether the call now has
     * it to itself.
     */
    synchronized boolean keepAlone(Seat seat, Duration patience) throws InterruptedException {
        Member member = seat.member;
        boolean isNeeded = seat.isLong() ? member.isWantedByOthers() : member.isInDemand();
        if (seat.isAlone || seat.isCramped || isNeeded || member.isHeldAlone()) {
            return seat.isAlone;
        }
        seat.isAlone = true;
        long deadline = System.nanoTime() + patience.toNanos();
        while (member.seats.size() > 1 && deadline - System.nanoTime() > 0) {
            NANOSECONDS.timedWait(this, deadline - System.nanoTime());
        }
        seat.isAlone = member.seats.size() == 1;
        return seat.isAlone;
    }

    /** Whether the call is likely to be why a runner that others need is filling up. */
    synchronized boolean isCrowdingOut(Seat seat) {
        return seat.runner.residentMib() - seat.residentMibAtFirst
                        > limits.perQuery().memoryMib() / 2
                && !seat.isAlone
                && seat.member.seats.indexOf(seat) == 0
                && seat.member.isWantedByOthers();
    }

    /** For a call that has got a slot of the long lane. */
    void leaveQuickLane(Seat seat) {
        change(() -> freeQuickSlot(seat));
    }

    boolean areCrowded() {
        return calls.get() >= crowd;
    }

    void putOnProbation(String principal) {
        onProbation.put(principal, true);
    }

    boolean isOnProbation(String principal) {
        return onProbation.getIfPresent(principal) != null;
    }

    /**
     * If this was the last call of a spoilt runner, it returns once that is gone, so that its slot is not free before its memory is.
     *
     * @param spoilt whether the call may have left its runner unusable
     */
    void leave(Seat seat, boolean spoilt) {
        if (vacate(seat, spoilt)) {
            seat.runner.kill();
        }
    }

    /** Call it many times a second. */
    void tend() {
        change(evictions::tend);
    }

    synchronized Census census() {
        return new Census(members.size(), calls.get(), waiting.size(), evictions.usedMib(), started, evictions.count());
    }

    @Override
    public void close() {
        List<Runner> all;
        synchronized (this) {
            closed = true;
            all = Stream.concat(members.stream().map(member -> member.runner), spares.all())
                    .toList();
        }
        all.forEach(Runner::killSoon);
        all.forEach(Runner::kill);
    }

    private synchronized Waiter enqueue(Need need, Lane lane) {
        if (waiting.size() >= MOST_WAITING) {
            throw Admission.tooMany();
        }
        Waiter waiter = new Waiter(need, lane, spares.failures());
        waiting.add(waiter);
        // Whatever came free has been given out, so it overtakes nobody.
        if (!closed && !serve(waiter) && waiter.lacksARunner && spares.hasOneReady()) {
            dispatch();
        }
        return waiter;
    }

    /** Returns whether the runner is to be killed. */
    private synchronized boolean vacate(Seat seat, boolean spoilt) {
        Member member = seat.member;
        member.vacate(seat);
        member.isRetired |= spoilt;
        calls.decrementAndGet();
        boolean lackedSlots = quickCalls >= limits.quickSlots();
        freeQuickSlot(seat);
        boolean ends = member.isIdle() && member.isRetired && members.remove(member);
        notifyAll();
        if (lackedSlots || member.isRetired) {
            dispatch();
        } else {
            refill(member);
        }
        return ends;
    }

    /** With a long line, looking for a runner for each of its calls whenever one ends would take all of a core. */
    private void refill(Member member) {
        for (Waiter waiter : List.copyOf(waiting)) {
            if (waiter.need.fits(member.label) && !serve(waiter) && waiter.lane != Lane.ALONE) {
                return;
            }
        }
    }

    private void freeQuickSlot(Seat seat) {
        quickCalls -= seat.isQuick ? 1 : 0;
        seat.isQuick = false;
    }

    private synchronized void change(Runnable change) {
        change.run();
        dispatch();
    }

    private void dispatch() {
        if (closed) {
            return;
        }
        List<Waiter> lacking = new ArrayList<>();
        for (Waiter waiter : List.copyOf(waiting)) {
            if (!serve(waiter) && waiter.lacksARunner) {
                lacking.add(waiter);
            }
        }
        // One runner serves all the short calls that wait for it.
        lacking.sort(Comparator.comparing(waiter -> waiter.lane == Lane.ALONE && !waiter.hasWaited(YIELDS_FOR)));
        Set<Scopes> unserved = new HashSet<>();
        long startedBefore = started;
        for (Waiter waiter : lacking) {
            boolean stillLacks = started == startedBefore || (!serve(waiter) && waiter.lacksARunner);
            if (stillLacks && starts.allows(waiter.need.principal()) && !addFor(waiter)) {
                unserved.add(waiter.need.tables());
            }
        }
        // One at a time, since all calls wait meanwhile.
        if ((started > startedBefore || !unserved.isEmpty())
                && spares.areFewFor(unserved.size())
                && evictions.makeRoom()) {
            spares.startOne();
        }
    }

    /** Seats the call if it can, and otherwise notes whether it needs a new runner. */
    private boolean serve(Waiter waiter) {
        boolean alone = waiter.lane == Lane.ALONE;
        boolean lacksASlot = waiter.lane == Lane.QUICK && quickCalls >= limits.quickSlots();
        if (lacksASlot) {
            waiter.lacksARunner = false;
            return false;
        }
        List<Member> fitting = members.stream()
                .filter(member -> !member.isRetired && waiter.need.fits(member.label))
                .filter(member -> !alone || !(member.isInDemand() || (member.isIdle() && member.runner.hasGrown())))
                .toList();
        Optional<Member> best = fitting.stream()
                .filter(member -> alone
                        ? member.isIdle()
                        : member.seats.size() < limits.callsOfARunner() && !member.isHeldAlone())
                .min(Comparator.<Member, Boolean>comparing(member -> member.isForOne != alone)
                        .thenComparing(member -> !member.isWarm)
                        .thenComparing(member -> !member.hasRead(waiter.need.tables()))
                        .thenComparingLong(member -> member.width));
        best.ifPresent(member -> seat(waiter, member));
        boolean isAwaited = fitting.stream().anyMatch(member -> member.isWorthWaitingFor(alone));
        boolean lacks = best.isEmpty() && (fitting.isEmpty() || (!isAwaited && waiter.hasWaited(PATIENCE)));
        if (lacks && !waiter.lacksARunner) {
            labels.noteUnserved(waiter.need);
        }
        waiter.lacksARunner = lacks;
        return best.isPresent();
    }

    /** The label is chosen as late as can be, when most is known of who else needs it. */
    private boolean addFor(Waiter waiter) {
        if (!spares.hasOneReady()) {
            return false;
        }
        String principal = waiter.need.principal();
        starts.count(principal);
        started++;
        Member member = new Member(spares.take(), labels.choose(waiter.need), principal, waiter.lane == Lane.ALONE);
        members.add(member);
        seat(waiter, member);
        return true;
    }

    /** A cold runner's calls mostly wait, and must not keep the warm ones idle. */
    private void seat(Waiter waiter, Member member) {
        Seat seat = member.seat(waiter.need, waiter.lane == Lane.ALONE, waiter.lane == Lane.QUICK && member.isWarm);
        calls.incrementAndGet();
        quickCalls += seat.isQuick ? 1 : 0;
        waiting.remove(waiter);
        waiter.seat = seat;
        waiter.served.countDown();
    }
}
