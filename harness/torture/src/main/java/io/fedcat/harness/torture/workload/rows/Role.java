package io.fedcat.harness.torture.workload.rows;

/** What a worker process runs. */
public enum Role {
    /** A publisher, movers, a corrector, a folder and a collector. */
    WRITERS,
    RENDERER,
    FRONT,
    /** All the workers of the edited and the keyed table, and statements and corrections on both. */
    EDITORS
}
