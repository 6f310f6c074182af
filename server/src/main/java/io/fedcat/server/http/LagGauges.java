package io.fedcat.server.http;

import io.fedcat.model.table.SourceKind;
import io.fedcat.server.watch.HandOffLags;
import io.fedcat.server.watch.SourceLag;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.Comparator;
import java.util.List;

/** Hand-off lag as metrics. Only the worst sources are named, so 100,000 tables make no more series than ten do. */
final class LagGauges {
    private static final List<SourceKind> KINDS = List.of(SourceKind.LOG, SourceKind.ROWS);
    private static final int MOST_NAMED_OF_A_KIND = 10;

    private final HandOffLags lags;
    private final MultiGauge worst;

    LagGauges(HandOffLags lags, MeterRegistry registry) {
        this.lags = lags;
        this.worst = MultiGauge.builder("fedcat.handoff.lag.seconds")
                .description(
                        "How long a lane has held positions without a hand-off, in the sources where that is longest")
                .register(registry);
        for (SourceKind kind : KINDS) {
            Gauge.builder(
                            "fedcat.held.positions",
                            () -> lags.ofKind(kind)
                                    .mapToDouble(SourceLag::positions)
                                    .sum())
                    .description("Positions that wait for a hand-off, in all tables")
                    .tag("kind", kind.toString())
                    .register(registry);
        }
    }

    synchronized void update(long nowMs) {
        worst.register(
                KINDS.stream()
                        .flatMap(kind -> lags.ofKind(kind)
                                .filter(lag -> lag.longestMs(nowMs) > 0)
                                .sorted(Comparator.comparingLong(SourceLag::earliestMs))
                                .limit(MOST_NAMED_OF_A_KIND))
                        .map(lag -> MultiGauge.Row.of(tags(lag), lag.longestMs(nowMs) / 1000.0))
                        .toList(),
                true);
    }

    private static Tags tags(SourceLag lag) {
        return Tags.of(
                "table",
                lag.table().toString(),
                "source",
                lag.source(),
                "kind",
                lag.kind().toString());
    }
}
