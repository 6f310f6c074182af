package io.fedcat.harness.simulation.model;

import io.fedcat.model.request.Commit;
import org.jspecify.annotations.Nullable;

/** A change of rows that some process has been asked to make. Rows may change only as a write explains. */
public interface Write {
    /**
     * Is called for every commit, and changes the next state if this is the commit in which the write takes effect.
     *
     * @param sender the process that sent the commit
     * @param seen the table just after the commit, for whatever the product is free to decide
     */
    void explain(Commit commit, @Nullable Object sender, Sighting seen, State next);
}
