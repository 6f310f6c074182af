package io.fedcat.server.monitor;

import java.util.List;

/**
 * What waits for a hand-off in all the sources of one kind.
 *
 * @param worst the few that have waited longest, so that 100,000 tables make no more series than ten do
 */
public record HandOffBacklog(double positions, List<SourceLag> worst) {
    static final HandOffBacklog NONE = new HandOffBacklog(0, List.of());

    static final int MAX_NAMED = 10;
}
