package io.fedcat.server.runtime;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a node that can no longer be trusted to answer. The others carry on, and it recovers like any crashed node. */
public final class Halt {
    private static final Logger LOG = LoggerFactory.getLogger(Halt.class);
    private static final int EXIT_STATUS = 70;

    private Halt() {}

    /** Halts with the advice that suits a failed disk. */
    public static AssertionError because(String reason, @Nullable Throwable cause) {
        // All voters' disks may fill at once. An operator who then emptied each of them would lose the catalog.
        return because(
                reason,
                () -> "If the disk is full, make room and start the node again. If it is damaged, and only while the"
                        + " other voters serve, empty the data directory: the node will catch up from them.",
                cause);
    }

    /**
     * Never returns, even if working out the remedy fails. It skips shutdown hooks, during which other threads would go on
     * answering.
     */
    public static AssertionError because(String reason, Supplier<String> remedy, @Nullable Throwable cause) {
        try {
            LOG.error("Stopping, because {}.", reason, cause);
            LOG.error("{}", remedy.get());
        } finally {
            BackgroundLog.drain();
            Runtime.getRuntime().halt(EXIT_STATUS);
        }
        return new AssertionError(reason);
    }
}
