package io.fedcat.harness.torture.workload.rows;

/** Where a worker process can be told to stop a mover. */
public enum Hold {
    /** The mover from the log into the row store has begun to read, but has not claimed the row store yet. */
    BEFORE_STAGING,
    /** Any mover's copy is durable, and its commit has not been sent. */
    AFTER_COPY
}
