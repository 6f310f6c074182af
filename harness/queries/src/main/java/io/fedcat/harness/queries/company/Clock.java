package io.fedcat.harness.queries.company;

import io.fedcat.harness.queries.rig.Crew;

/** A run's time, in milliseconds since its pools were started. */
final class Clock {
    private final long beganNanos = System.nanoTime();

    /** It is far away until the first start has ended. */
    private volatile long measuredFromMs = Long.MAX_VALUE / 2;

    long nowMs() {
        return Crew.since(beganNanos).toMillis();
    }

    /** The time by which a workload names its bursts and faults. It is negative before the measurement. */
    long intoMeasurementMs() {
        return nowMs() - measuredFromMs;
    }

    void measureFrom(long ms) {
        measuredFromMs = ms;
    }

    void sleepUntil(long ms) throws InterruptedException {
        Thread.sleep(Math.max(0, ms - nowMs()));
    }
}
