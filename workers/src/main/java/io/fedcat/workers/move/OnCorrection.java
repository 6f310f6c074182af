package io.fedcat.workers.move;

/** How a mover deals with corrections to the range that it is copying. */
public enum OnCorrection {
    RETRY,
    CLEAN_PREFIX,
    SEAL_FIRST,
    SEAL_AFTER_REFUSAL
}
