package io.fedcat.harness.simulation.machine;

import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A worker, a command or a query. It has a thread, which runs only when its {@link Machine} lets it. */
public final class SimulatedProcess {
    /** Unwinds the thread of a process that has crashed. */
    static final class Killed extends Error {
        private static final long serialVersionUID = 1;

        Killed() {
            super("the process has crashed", null, true, false);
        }
    }

    final Semaphore turn = new Semaphore(0);

    /** What may still befall it, and the odds against that at each point. */
    @Nullable
    Fault fate;

    int odds;
    long wakesAtNanos;
    int frozenForSteps;
    boolean renewsWhileFrozen;
    boolean killed;
    boolean ended;
    boolean harmed;
    boolean metFailure;

    private final String name;

    SimulatedProcess(String name) {
        this.name = name;
    }

    /** Whether it will go on within this step. */
    public boolean isActive() {
        return !ended && frozenForSteps == 0;
    }

    public boolean wasKilled() {
        return killed;
    }

    /** Whether any fault has befallen it. */
    public boolean wasHarmed() {
        return harmed;
    }

    /** Whether a store has been made to fail it. */
    public boolean hasMetFailure() {
        return metFailure;
    }

    @Override
    public String toString() {
        return name;
    }
}
