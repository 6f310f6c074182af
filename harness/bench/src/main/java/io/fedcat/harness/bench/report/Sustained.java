package io.fedcat.harness.bench.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fedcat.harness.bench.measure.Measurements;
import io.fedcat.harness.bench.measure.Series;
import io.fedcat.harness.bench.measure.Window;
import io.fedcat.harness.bench.subject.Session;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Whether commits kept flowing, which a mean rate and a p99 can hide.
 *
 * @param savedPerSByMinute the rate of receipts in each whole minute
 * @param slowestMinuteShare the lowest of those rates over the mean rate; absent without a whole minute or a commit
 * @param longestWaitMs of any write, also one in the background or one that began in the warm-up
 * @param stalled whether a write waited for over 5 s, or a minute's rate was under half of the mean
 */
public record Sustained(
        List<Double> savedPerSByMinute,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double slowestMinuteShare,
        double longestWaitMs,
        boolean stalled) {
    private static final int MINUTE_S = 60;
    private static final double MIN_SHARE = 0.5;

    static Sustained of(Measurements all, Window window) {
        List<Double> minutes = IntStream.iterate(
                        window.first(), first -> first + MINUTE_S <= window.end(), first -> first + MINUTE_S)
                .mapToObj(first -> savedPerS(all, new Window(first, first + MINUTE_S)))
                .toList();
        double mean = savedPerS(all, window);
        Double share =
                minutes.isEmpty() || mean == 0 ? null : Math.floor(1000 * Collections.min(minutes) / mean) / 1000;
        double longestWaitMs = Collections.max(List.of(
                Commits.of(all, Series.Measure.COMMIT, window).maxMs(),
                Commits.of(all, Series.Measure.BACKGROUND, window).maxMs(),
                all.sum(Series.FROM_WARM_UP, window).percentile(100)));
        boolean stalled = longestWaitMs > Session.PATIENCE.toMillis() || (share != null && share < MIN_SHARE);
        return new Sustained(minutes, share, longestWaitMs, stalled);
    }

    private static double savedPerS(Measurements all, Window window) {
        return window.perSecond(all.sum(Series.ACKNOWLEDGED, window).count());
    }
}
