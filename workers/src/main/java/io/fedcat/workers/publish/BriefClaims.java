package io.fedcat.workers.publish;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The lifetime of the claims whose holder hides new events if it dies. It is short, so that another soon takes over. A process that is
 * starved or paused would keep losing such claims, and its work with them, so each long delay lengthens them for a while. Any thread may use this.
 */
public final class BriefClaims {
    private static final Duration SHORTEST = Duration.ofMillis(1500);
    private static final Duration HALVED_AFTER = Duration.ofSeconds(30);

    private final Duration usual;
    private final LongSupplier nanoTime;
    private Duration lifetime = SHORTEST;
    private long neededAtNanos;
    private boolean onlyIfHeavy;

    /** @param usual the lifetime of other claims, which these never exceed */
    public BriefClaims(Duration usual) {
        this(usual, () -> System.nanoTime());
    }

    BriefClaims(Duration usual, LongSupplier nanoTime) {
        this.usual = usual;
        this.nanoTime = nanoTime;
    }

    /** For a log that publishers share. */
    public synchronized Duration ofHeavyLog() {
        while (lifetime.compareTo(SHORTEST) > 0 && nanoTime.getAsLong() - neededAtNanos >= HALVED_AFTER.toNanos()) {
            lifetime = lifetime.dividedBy(2);
            neededAtNanos += HALVED_AFTER.toNanos();
        }
        return Collections.min(List.of(lifetime, usual));
    }

    /** For any other that gets events. */
    public synchronized Duration ofActiveLog() {
        return onlyIfHeavy ? usual : ofHeavyLog();
    }

    /** Frequent renewals are wasted where no other process would soon notice that a claim has ended. */
    public synchronized void setOnlyIfHeavy(boolean only) {
        onlyIfHeavy = only;
    }

    /** Notes that this process woke so much too late, or waited so long for the catalog. A claim outlasts two thirds of its lifetime. */
    public synchronized void noteDelay(Duration delay) {
        if (delay.multipliedBy(4).compareTo(ofHeavyLog()) > 0) {
            neededAtNanos = nanoTime.getAsLong();
        }
        while (delay.multipliedBy(2).compareTo(lifetime) > 0 && lifetime.compareTo(usual) < 0) {
            lifetime = lifetime.multipliedBy(2);
        }
    }
}
