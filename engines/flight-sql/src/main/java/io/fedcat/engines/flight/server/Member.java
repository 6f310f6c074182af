package io.fedcat.engines.flight.server;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A runner that has a label, and the calls in it. {@link Runners} guards its state. */
final class Member {
    /** For so long after calls have met in it, it is kept for such calls. */
    private static final Duration IN_DEMAND = Duration.ofMinutes(1);

    /** About how long a short call takes in a new runner, and how long that stays slow. */
    private static final Duration FIRST_CALL = Duration.ofSeconds(3);

    private static final Duration WARMING_UP = Duration.ofSeconds(20);

    /** What the quick lane allows: a multiple of what this runner's quicker calls take, within bounds. */
    private static final int LONG_FACTOR = 10;

    private static final Duration LEAST_LONG = Duration.ofSeconds(1);
    private static final Duration MOST_LONG = Duration.ofSeconds(10);
    private static final int RECENT_CALLS = 16;

    private static final int MOST_TABLES = 512;

    final Runner runner;
    final Label label;
    final long width;

    /** For whom it was started. */
    final String principal;

    /** Whether it was started for a call that needed a runner to itself. */
    final boolean isForOne;

    final List<Seat> seats = new ArrayList<>();
    final long startedAtNanos = System.nanoTime();

    long usedAtNanos = startedAtNanos;

    /** Its first call takes far longer, to load classes and open stores. */
    volatile boolean isWarm;

    /** It is killed once its calls have ended. */
    boolean isRetired;

    /** Whether it has served more than one principal. */
    volatile boolean isCommon;

    /** A call is not long just because its runner is new, or the machine is overloaded. Starting over would only add to that. */
    volatile Duration longAfter = MOST_LONG;

    private final Deque<Duration> recentTimes = new ArrayDeque<>();
    private final Set<String> tables = new HashSet<>();
    private String lastPrincipal;
    private volatile long changedHandsAtNanos = startedAtNanos - IN_DEMAND.toNanos();
    private volatile long hadCompanyAtNanos = changedHandsAtNanos;

    Member(Runner runner, Label label, String principal, boolean isForOne) {
        this.runner = runner;
        this.label = label;
        this.width = label.scopes().width();
        this.principal = principal;
        this.lastPrincipal = principal;
        this.isForOne = isForOne;
        runner.clearance().fix(label);
    }

    Seat seat(Need need, boolean isAlone, boolean isQuick) {
        usedAtNanos = System.nanoTime();
        Seat seat = new Seat(this, need, isAlone, isQuick);
        seats.add(seat);
        if (!need.principal().equals(lastPrincipal)) {
            isCommon = true;
            if (!isAlone) {
                changedHandsAtNanos = usedAtNanos;
            }
            lastPrincipal = need.principal();
        }
        if (seats.size() > 1) {
            hadCompanyAtNanos = usedAtNanos;
            seats.forEach(each -> each.hadCompany = true);
        }
        return seat;
    }

    void vacate(Seat seat) {
        usedAtNanos = System.nanoTime();
        seats.remove(seat);
        isWarm = true;
        recentTimes.addFirst(seat.age());
        if (recentTimes.size() > RECENT_CALLS) {
            recentTimes.removeLast();
        }
        Duration usual = recentTimes.stream()
                .sorted()
                .skip(recentTimes.size() / 4)
                .findFirst()
                .orElseThrow();
        longAfter = Collections.max(
                List.of(LEAST_LONG, Collections.min(List.of(MOST_LONG, usual.multipliedBy(LONG_FACTOR)))));
        if (tables.size() > MOST_TABLES) {
            tables.clear();
        }
        tables.addAll(seat.need.tables().texts());
    }

    boolean isIdle() {
        return seats.isEmpty();
    }

    boolean isHeldAlone() {
        return seats.stream().anyMatch(seat -> seat.isAlone);
    }

    /** Whether it lacks room only because it is new or the machine is overloaded, so that starting another would help nobody. */
    boolean isWorthWaitingFor(boolean alone) {
        boolean isNew = System.nanoTime() - startedAtNanos < WARMING_UP.toNanos();
        if (alone || isHeldAlone()) {
            return isNew && seats.stream().noneMatch(seat -> seat.isOlderThan(isWarm ? LEAST_LONG : FIRST_CALL));
        }
        return isNew || (longAfter.compareTo(LEAST_LONG) > 0 && seats.stream().anyMatch(seat -> seat.isQuick));
    }

    /** Whether it is likely to have their stores open, and their files checked. */
    boolean hasRead(Scopes named) {
        return tables.containsAll(named.texts());
    }

    /** Whether other principals would miss it, if a call had it to itself. */
    boolean isWantedByOthers() {
        return System.nanoTime() - changedHandsAtNanos < IN_DEMAND.toNanos();
    }

    /** Whether any other calls would. One credential's statements mostly need a runner each anyway. */
    boolean isInDemand() {
        return isWantedByOthers() || (label.isShared() && System.nanoTime() - hadCompanyAtNanos < IN_DEMAND.toNanos());
    }
}
