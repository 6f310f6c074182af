package io.fedcat.harness.bench.run;

/** What a run finds out. */
public enum Mode {
    /** The waits under the workload as it is written. */
    LOAD,
    /** The highest rate of cuts with a p99 of at most 10 ms, while the workload's writers keep up. */
    CAPACITY,
    /** The highest rate of fenced hand-offs, with each of the workload's log movers committing without pause. */
    COMMITS
}
