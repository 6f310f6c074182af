package io.fedcat.engines.flight.server;

import java.time.Duration;

/** One call's place in a runner. {@link Runners} guards its state. */
final class Seat {

    final Member member;
    final Runner runner;
    final Need need;

    /** Whether the runner had {@linkplain Runner#hasGrown grown} before the call came. */
    final boolean isCramped;

    final long residentMibAtFirst;

    /** No other call may join it. */
    boolean isAlone;

    /** Whether it has one of the quick lane's slots. */
    boolean isQuick;

    volatile boolean hadCompany;

    private final long takenAtNanos = System.nanoTime();

    Seat(Member member, Need need, boolean isAlone, boolean isQuick) {
        this.member = member;
        this.runner = member.runner;
        this.need = need;
        this.isAlone = isAlone;
        this.isQuick = isQuick;
        this.isCramped = runner.hasGrown();
        this.residentMibAtFirst = runner.residentMib();
    }

    Duration age() {
        return Duration.ofNanos(System.nanoTime() - takenAtNanos);
    }

    boolean isOlderThan(Duration time) {
        return age().compareTo(time) > 0;
    }

    /** Whether it has taken longer than the quick lane allows. */
    boolean isLong() {
        return isOlderThan(member.longAfter);
    }

    /** Whether other calls may be why the runner has died, or has run out of memory. */
    boolean mayBeBlameless() {
        return hadCompany || isCramped || member.isCommon;
    }
}
