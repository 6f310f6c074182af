package io.fedcat.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.server.state.ReplicatedCatalog;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Keeps a restarted voter's HTTP port closed while it replays its log. It could serve nobody yet, and thousands of clients
 * that connect would take the cores from the replay, which the whole catalog may be waiting for. The wait is bounded, because
 * a supervisor's probes and an operator's commands come through that port too.
 */
final class ReplayWait {
    /** A voter replays nothing until it has a leader, and it may never get one. */
    private static final long FOR_A_LEADER_NANOS = MILLISECONDS.toNanos(500);

    private static final long IN_ALL_NANOS = MILLISECONDS.toNanos(2000);

    /** A large catalog's snapshot is older, and takes longer to load, so more entries follow it. */
    private static final long PER_TABLE_NANOS = 40_000;

    private static final long LONGEST_NANOS = MILLISECONDS.toNanos(10_000);

    private static final long LOOK_EVERY_NANOS = MILLISECONDS.toNanos(5);

    private ReplayWait() {}

    /** @param loadedIndex the last entry on this voter's disk when it started */
    static void await(ReplicatedCatalog machine, long loadedIndex, BooleanSupplier behind) {
        long beganNanos = System.nanoTime();
        long appliedAtFirst = machine.appliedIndex();
        long inAllNanos = Math.min(
                LONGEST_NANOS,
                IN_ALL_NANOS + PER_TABLE_NANOS * machine.catalog().tableCount());
        while (machine.appliedIndex() < loadedIndex || behind.getAsBoolean()) {
            long limitNanos = machine.appliedIndex() > appliedAtFirst ? inAllNanos : FOR_A_LEADER_NANOS;
            if (System.nanoTime() - beganNanos >= limitNanos) {
                return;
            }
            LockSupport.parkNanos(LOOK_EVERY_NANOS);
        }
    }
}
