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
            LOG.error(
                    "Stopping, because {}. If this disk is damaged, empty the data directory and start the node again: it will catch up from the others.",
                    reason,
                    cause);
        } finally {
            Runtime.getRuntime().halt(EXIT_STATUS);
        }
        return new AssertionError(reason);
    }
}
