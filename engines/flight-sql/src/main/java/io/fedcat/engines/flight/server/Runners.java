package io.fedcat.engines.flight.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.engines.flight.link.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The server's runners: one for each slot at most, and a spare, since a start takes seconds. A runner that has served one credential
 * never serves another, so no fault in DuckDB or in Arrow can show a caller what it may not read. A credential's calls share its oldest
 * runner, so that one process compiles the code, follows the tables and checks their files for all of them.
 */
final class Runners implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Runners.class);
    private static final Duration MAX_IDLE = Duration.ofMinutes(10);
    private static final long LOOK_AGAIN_MS = 50;

    /** After calls have been in each other's way, their credential's spread over the runners that it has for this long. */
    private static final Duration KEEP_APART = Duration.ofMinutes(1);

    /** What is remembered of a credential while it has runners. */
    private static final class Habits {
        Rehearsal rehearsal = Rehearsal.NONE;
        long apartUntilNanos = System.nanoTime();
    }

    private static final class Member {
        final String principal;
        final String credential;
        final Runner runner;
        final List<Seat> seats = new ArrayList<>();
        boolean isRehearsing;
        long lastCall;

        /** It is killed once its calls have ended. */
        boolean isRetired;

        Member(Waiter first, Runner runner) {
            this.principal = first.principal();
            this.credential = first.credential();
            this.runner = runner;
        }

        boolean isIdle() {
            return seats.isEmpty() && !isRehearsing;
        }
    }

    private record Waiter(String principal, String credential, boolean alone, Thread thread) {}

    private final RunnerCommand command;
    private final int slots;
    private final int crowd;
    private final StartLimit starts;

    /** The oldest comes first. */
    private final Map<Runner, Member> members = new LinkedHashMap<>();

    private final Map<String, Habits> habits = new HashMap<>();

    /** Each call that waits for one of its credential's runners, in the order of arrival. */
    private final List<Waiter> waiting = new ArrayList<>();

    private @Nullable Runner spare;
    private long calls;
    private boolean closed;

    Runners(RunnerCommand command, int slots, StartLimit starts) throws IOException {
        this.starts = starts;
        this.command = command;
        this.slots = slots;
        this.crowd = command.limits().threadShare().fromQueries();
        this.spare = new Runner(command);
    }

    synchronized void awaitSpare() throws IOException {
        if (spare != null) {
            spare.awaitStart();
        }
    }

    /**
     * The caller must hold a slot, and then {@link #leave} the seat, whose runner may still be starting. If none of the credential's runners
     * has room, it waits for the first that has, or for a new one that has had its {@link Rehearsal}.
     *
     * @param alone whether the call needs a runner to itself, with all its memory
     * @return nothing if the call has ended meanwhile
     */
    synchronized Optional<Seat> take(String principal, String credential, boolean alone, BooleanSupplier hasEnded)
            throws IOException, InterruptedException {
        Waiter waiter = new Waiter(principal, credential, alone, Thread.currentThread());
        waiting.add(waiter);
        try {
            while (!hasEnded.getAsBoolean()) {
                if (closed) {
                    throw new IOException("the server is stopping");
                }
                List<Waiter> line = waiting.subList(0, waiting.indexOf(waiter) + 1).stream()
                        .filter(other -> other.credential().equals(credential))
                        .toList();
                Optional<Member> found = choose(waiter, line.size() == 1);
                if (found.isEmpty() && lacksARunner(waiter, line) && starts.allows(principal) && makeRoom(waiter)) {
                    starts.count(principal);
                    found = add(waiter);
                }
                if (found.isPresent()) {
                    return Optional.of(seatIn(found.get(), alone));
                }
                wait(LOOK_AGAIN_MS);
            }
            return Optional.empty();
        } finally {
            waiting.remove(waiter);
            notifyAll();
        }
    }

    /** Lets no further call join this one, and waits for those that have. Returns whether it now has its runner to itself. */
    synchronized boolean keepAlone(Seat seat, Duration patience) throws InterruptedException {
        List<Seat> seats = memberOf(seat).seats;
        if (seat.isAlone || seat.isCramped || seats.stream().anyMatch(other -> other.isAlone)) {
            return seat.isAlone;
        }
        seat.isAlone = true;
        long deadline = System.nanoTime() + patience.toNanos();
        while (seats.size() > 1 && deadline - System.nanoTime() > 0) {
            NANOSECONDS.timedWait(this, deadline - System.nanoTime());
        }
        seat.isAlone = seats.size() == 1;
        notifyAll();
        return seat.isAlone;
    }

    synchronized boolean areCrowded() {
        return members.values().stream().mapToInt(member -> member.seats.size()).sum() >= crowd;
    }

    synchronized void noteSuccess(String credential, Request request, Duration took) {
        Habits own = habitsOf(credential);
        own.rehearsal = own.rehearsal.after(request, took);
    }

    synchronized void noteClash(String credential) {
        habitsOf(credential).apartUntilNanos = System.nanoTime() + KEEP_APART.toNanos();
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

    @Override
    public void close() {
        List<Runner> all;
        synchronized (this) {
            closed = true;
            all = Stream.concat(members.keySet().stream(), Stream.ofNullable(spare))
                    .toList();
        }
        all.forEach(Runner::killSoon);
        all.forEach(Runner::kill);
    }

    /** Returns whether the runner is to be killed. */
    private synchronized boolean vacate(Seat seat, boolean spoilt) {
        Member member = memberOf(seat);
        member.seats.remove(seat);
        member.isRetired |= spoilt;
        notifyAll();
        if (member.isIdle() && member.isRetired) {
            members.remove(member.runner);
            return true;
        }
        if (member.isIdle()) {
            member.runner.killIn(member, MAX_IDLE);
        }
        return false;
    }

    private Seat seatIn(Member member, boolean alone) {
        Seat seat = new Seat(member.runner, alone);
        member.seats.add(seat);
        member.lastCall = ++calls;
        if (member.seats.size() > 1) {
            member.seats.forEach(each -> each.hadCompany = true);
        }
        return seat;
    }

    /** An idle runner goes to the first in line. A call that needs one to itself leaves the oldest to the others, if it can. */
    private Optional<Member> choose(Waiter waiter, boolean isFirst) {
        boolean apart = System.nanoTime() - habitsOf(waiter.credential()).apartUntilNanos < 0;
        List<Member> suitable = new ArrayList<>(membersOf(waiter.credential())
                .filter(member -> suits(member, waiter) && (isFirst || !member.isIdle()))
                .sorted(Comparator.comparingInt(member -> apart ? member.seats.size() : 0))
                .toList());
        if (waiter.alone()) {
            Collections.reverse(suitable);
        }
        for (Member member : suitable) {
            member.runner.reprieve(member);
            if (member.runner.isFit()) {
                return Optional.of(member);
            }
            if (member.isIdle()) {
                dismiss(member);
            }
        }
        return Optional.empty();
    }

    private boolean suits(Member member, Waiter waiter) {
        if (member.isRehearsing || member.isRetired || !member.credential.equals(waiter.credential())) {
            return false;
        }
        return waiter.alone()
                ? member.isIdle() && !member.runner.hasGrown()
                : member.seats.size() < command.limits().callsOfARunner()
                        && member.seats.stream().noneMatch(seat -> seat.isAlone);
    }

    /** Whether fewer runners will be free, whatever the running calls do, than this call and those before it need. */
    private boolean lacksARunner(Waiter waiter, List<Waiter> line) {
        long alone = line.stream().filter(Waiter::alone).count();
        long coming = membersOf(waiter.credential())
                .filter(member -> member.isRehearsing || (member.isIdle() && suits(member, waiter)))
                .count();
        return coming < alone + (alone < line.size() ? 1 : 0);
    }

    /** Returns whether there is room for one more runner, at the cost of the principal that would have the most. If not, another credential's rehearsal has it, and must give way. */
    private boolean makeRoom(Waiter waiter) {
        members.values().stream()
                .filter(member -> member.isIdle() && !suits(member, waiter))
                .sorted(Comparator.<Member>comparingLong(member -> -runnersOf(member.principal, waiter))
                        .thenComparingLong(member -> member.lastCall))
                .limit(Math.max(0, members.size() + 1 - slots))
                .toList()
                .forEach(this::dismiss);
        if (members.size() < slots) {
            return true;
        }
        members.values().stream()
                .filter(member -> member.isRehearsing && !member.credential.equals(waiter.credential()))
                .findAny()
                .ifPresent(member -> member.runner.killSoon());
        return false;
    }

    private long runnersOf(String principal, Waiter gettingOne) {
        return Stream.concat(
                        members.values().stream().map(member -> member.principal), Stream.of(gettingOne.principal()))
                .filter(principal::equals)
                .count();
    }

    /** Returns the new runner, unless it first rehearses. */
    private Optional<Member> add(Waiter waiter) throws IOException {
        String credential = waiter.credential();
        habits.keySet().removeIf(each -> membersOf(each).findAny().isEmpty());
        Rehearsal rehearsal = habitsOf(credential).rehearsal;
        Member member = new Member(waiter, takeSpare());
        members.put(member.runner, member);
        if (rehearsal.queries().isEmpty()) {
            return Optional.of(member);
        }
        member.isRehearsing = true;
        Thread thread = new Thread(() -> endRehearsal(member, rehearsal.playIn(member.runner)), "sql-rehearsal");
        thread.setDaemon(true);
        thread.start();
        return Optional.empty();
    }

    private void endRehearsal(Member member, boolean played) {
        boolean usable = played && !member.runner.hasGrown();
        if (!usable) {
            member.runner.kill();
        }
        synchronized (this) {
            member.isRehearsing = false;
            member.runner.killIn(member, MAX_IDLE);
            if (!usable) {
                members.remove(member.runner);
                // Or those that wait could have one after another fail.
                habitsOf(member.credential).rehearsal = Rehearsal.NONE;
            }
            notifyAll();
        }
    }

    private void dismiss(Member idle) {
        members.remove(idle.runner);
        idle.runner.killSoon();
    }

    private Stream<Member> membersOf(String credential) {
        return members.values().stream().filter(member -> member.credential.equals(credential));
    }

    private Member memberOf(Seat seat) {
        return requireNonNull(members.get(seat.runner));
    }

    private Habits habitsOf(String credential) {
        return habits.computeIfAbsent(credential, none -> new Habits());
    }

    private Runner takeSpare() throws IOException {
        if (spare != null && !spare.isFit()) {
            spare.killSoon();
            spare = null;
        }
        Runner taken = spare != null ? spare : new Runner(command);
        try {
            spare = new Runner(command);
        } catch (IOException e) {
            spare = null;
            LOG.warn("Could not start a spare runner", e);
        }
        return taken;
    }
}
