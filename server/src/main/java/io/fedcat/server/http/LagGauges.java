package io.fedcat.server.http;

import io.fedcat.model.table.SourceKind;
import io.fedcat.server.monitor.HandOffLags;
import io.fedcat.server.monitor.SourceLag;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.List;

/** Hand-off lag as metrics. A source has a series only while it is among the worst. */
final class LagGauges {
    private static final List<SourceKind> KINDS = List.of(SourceKind.LOG, SourceKind.ROWS);

    private final HandOffLags lags;
    private final MultiGauge worst;

    LagGauges(HandOffLags lags, MeterRegistry registry) {
        this.lags = lags;
        this.worst = MultiGauge.builder("fedcat.handoff.lag.seconds")
                .description(
                        "How long a lane has held positions without a hand-off, in the sources where that is longest")
                .register(registry);
        for (SourceKind kind : KINDS) {
            Gauge.builder("fedcat.held.positions", () -> lags.of(kind).positions())
                    .description("Positions that wait for a hand-off, in all tables")
                    .tag("kind", kind.toString())
                    .register(registry);
        }
    }

    synchronized void update(long nowMs) {
        worst.register(
                KINDS.stream()
                        .flatMap(kind -> lags.of(kind).worst().stream())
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
