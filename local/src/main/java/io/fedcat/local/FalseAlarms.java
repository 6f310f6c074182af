package io.fedcat.local;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;

/**
 * Keeps out of the log what the Raft library calls an error, and is none. A recovering voter withdraws from an election by
 * telling the library that its vote was not stored. When that really fails, the node halts and says so itself.
 */
public final class FalseAlarms extends Filter<ILoggingEvent> {
    @Override
    public FilterReply decide(ILoggingEvent event) {
        return String.valueOf(event.getMessage()).startsWith("Node {} failed to persist term=")
                ? FilterReply.DENY
                : FilterReply.NEUTRAL;
    }
}
