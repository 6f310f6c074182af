package io.fedcat.server.process;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a node that can no longer be trusted to answer. The others carry on, and it recovers like any crashed node. */
public final class Halt {
    private static final Logger LOG = LoggerFactory.getLogger(Halt.class);
    private static final int EXIT_STATUS = 70;

    private Halt() {}

    /** Never returns. It skips shutdown hooks, during which other threads would go on answering. */
    public static AssertionError because(String reason, @Nullable Throwable cause) {
        try {
            // All voters' disks may fill at once. An operator who then emptied each of them would lose the catalog.
            LOG.error(
                    "Stopping, because {}. If the disk is full, make room and start the node again. If it is damaged, and"
                            + " only while the other voters serve, empty the data directory: the node will catch up from them.",
                    reason,
                    cause);
        } finally {
            Runtime.getRuntime().halt(EXIT_STATUS);
        }
        return new AssertionError(reason);
    }
}
