package io.fedcat.server.watch;

import java.util.Comparator;
import java.util.List;

/**
 * What waits for a hand-off in all the sources of one kind.
 *
 * @param worst the few that have waited longest, so that 100,000 tables make no more series than ten do
 */
public record Arrears(double positions, List<SourceLag> worst) {
    static final Arrears NONE = new Arrears(0, List.of());

    private static final int MOST_NAMED = 10;

    static Arrears of(List<SourceLag> sources) {
        return new Arrears(
                sources.stream().mapToDouble(SourceLag::positions).sum(),
                sources.stream()
                        .sorted(Comparator.comparingLong(SourceLag::earliestMs))
                        .limit(MOST_NAMED)
                        .toList());
    }
}
