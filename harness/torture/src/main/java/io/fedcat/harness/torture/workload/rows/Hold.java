package io.fedcat.harness.torture.workload.rows;

/** Where a worker process can be told to stop a mover or an editor. */
public enum Hold {
    /** The mover from the log into the row store has begun to read, but has not claimed the row store yet. */
    BEFORE_STAGING,
    /** Any mover's copy is durable, and its commit has not been sent. */
    AFTER_COPY,
    /** A statement or a resolver holds the edit claim and has written its files, and its commit has not been sent. */
    BEFORE_EDIT,
    /** A statement is saved, and its sender has not been told. */
    AFTER_EDIT
}
