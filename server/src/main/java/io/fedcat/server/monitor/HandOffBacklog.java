package io.fedcat.server.monitor;

import java.util.Comparator;
import java.util.List;

/**
 * What waits for a hand-off in all the sources of one kind.
 *
 * @param worst the few that have waited longest, so that 100,000 tables make no more series than ten do
 */
public record HandOffBacklog(double positions, List<SourceLag> worst) {
    static final HandOffBacklog NONE = new HandOffBacklog(0, List.of());

    private static final int MAX_NAMED = 10;

    static HandOffBacklog of(List<SourceLag> sources) {
        return new HandOffBacklog(
                sources.stream().mapToDouble(SourceLag::positions).sum(),
                sources.stream()
                        .sorted(Comparator.comparingLong(SourceLag::earliestMs))
                        .limit(MAX_NAMED)
                        .toList());
    }
}
