package io.fedcat.engines.flight.server;

/** One call's place in a runner. {@link Runners} guards its state. */
final class Seat {
    final Runner runner;

    /** Whether the runner had {@linkplain Runner#hasGrown grown} before the call came. */
    final boolean isCramped;

    /** No other call may join it. */
    boolean isAlone;

    volatile boolean hadCompany;

    Seat(Runner runner, boolean isAlone) {
        this.runner = runner;
        this.isAlone = isAlone;
        this.isCramped = runner.hasGrown();
    }

    /** Whether other calls may be why the runner has died, or has run out of memory. */
    boolean mayBeBlameless() {
        return hadCompany || isCramped;
    }
}
