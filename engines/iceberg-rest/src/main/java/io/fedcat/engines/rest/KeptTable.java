package io.fedcat.engines.rest;

import java.time.Duration;

/** What the front keeps of one table between requests. */
interface KeptTable {
    /** Whether a request would wait behind work of which none has ended for so long. */
    boolean isStuckFor(Duration patience);
}
