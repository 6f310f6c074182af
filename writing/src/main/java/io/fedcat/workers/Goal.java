package io.fedcat.workers;

/** The work that waited for a worker at some moment. Whatever comes later is no part of it. */
public interface Goal {
    /** For work that no other process can hold up, and that is done once no round leaves more to do. */
    Goal NONE = () -> 0;

    /** How much of it is left, in any unit. It falls whoever does the work. */
    long left();

    /** Whether rounds that leave more to do should still follow once nothing is left. */
    default boolean hasSequel() {
        return true;
    }
}
