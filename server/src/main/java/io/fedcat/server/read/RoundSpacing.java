package io.fedcat.server.read;

import io.fedcat.server.runtime.CpuLoad;

/**
 * The least time between the starts of two rounds. A round costs the same whether it releases one request or a
 * hundred. While cores are idle, frequent rounds shorten the wait; once they are not, they take time from the cuts.
 */
final class RoundSpacing {
    private static final long IDLE_NANOS = 125_000;
    private static final double IDLE_SHARE = 0.4;

    /** The gap doubles with each further tenth of the cores, up to a millisecond. */
    private static final double DOUBLING_SHARE = 0.1;

    private static final int MAX_DOUBLINGS = 3;

    private final CpuLoad cpuLoad = CpuLoad.OF_THIS_PROCESS;

    long nanos() {
        double doublings = (cpuLoad.anyones() - IDLE_SHARE) / DOUBLING_SHARE;
        return Math.round(IDLE_NANOS * Math.pow(2, Math.min(MAX_DOUBLINGS, Math.max(0, doublings))));
    }
}
