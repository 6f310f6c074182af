package io.fedcat.harness.simulation.machine;

/** What may befall a process. */
public enum Fault {
    /** It ends at a point. Whatever it then tries, in order to clean up, is stopped too. */
    CRASH,
    /** It stands still at a point for some steps, and so do the renewals of its claims. */
    FREEZE,
    /** Likewise, but its claims are renewed, as when a store is slow. */
    STALL,
    /** A call to a store or its disk throws, before or after it has taken effect. */
    STORE_FAILURE,
    /** A request to the catalog or its reply is lost, or the request arrives long after it was given up. */
    LOST_MESSAGE
}
