package io.fedcat.demo.stage;

/** What a worker process does. */
public enum Role {
    /** Publishes, folds and collects. */
    KEEPER,
    LOG_TO_ROWS,
    ROWS_TO_FILES,
    /** Copies some partitions of the log into files under a short claim, and waits to be told to commit. */
    ONE_HAND_OFF,
    /** Copies {@link #CROWD} partitions into files, each under its own claim, and waits to be told to commit. */
    MANY_HAND_OFFS;

    public static final int CROWD = 64;
}
