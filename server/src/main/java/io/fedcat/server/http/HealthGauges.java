package io.fedcat.server.http;

import io.fedcat.model.report.TableHealth.Status;
import io.fedcat.model.table.SourceKind;
import io.fedcat.server.monitor.HealthBoard;
import io.fedcat.server.monitor.HealthSummary;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.stream.Stream;

/** The tables' health as metrics. A table has a series only while it is among the worst. */
final class HealthGauges {
    private static final int MAX_NAMED = 10;

    private final HealthBoard board;
    private final MultiGauge troubled;
    private final MultiGauge badRecords;
    private final MultiGauge publishLags;
    private final MultiGauge overdueHandOffs;

    HealthGauges(HealthBoard board, MeterRegistry registry) {
        this.board = board;
        this.badRecords = MultiGauge.builder("fedcat.bad.records")
                .description("Records that publishers have ever set aside, in the tables with the most")
                .register(registry);
        this.troubled = MultiGauge.builder("fedcat.table.troubled")
                .description("1 for the first tables of each status that is trouble")
                .register(registry);
        this.publishLags = MultiGauge.builder("fedcat.publish.lag.seconds")
                .description("How long records have waited to be published, in the logs where that is longest")
                .register(registry);
        this.overdueHandOffs = MultiGauge.builder("fedcat.handoff.overdue.seconds")
                .description(
                        "How long rows that are due have waited for their hand-off, in the sources where that is longest")
                .register(registry);
        for (Status status : Status.values()) {
            Gauge.builder("fedcat.tables.by.health", () -> board.summary().count(status))
                    .description("Tables that have this status")
                    .tag("status", status.toString())
                    .register(registry);
        }
        for (SourceKind kind : SourceKind.values()) {
            Gauge.builder("fedcat.rows", () -> board.summary().rows(kind))
                    .description("Rows that worker pools have counted, in all tables")
                    .tag("kind", kind.toString())
                    .register(registry);
        }
    }

    synchronized void update() {
        HealthSummary summary = board.summary();
        troubled.register(
                Stream.of(Status.values())
                        .flatMap(status -> summary.troubled(status)
                                .limit(MAX_NAMED)
                                .map(table -> MultiGauge.Row.of(
                                        Tags.of("table", table.toString(), "status", status.toString()), 1)))
                        .toList(),
                true);
        badRecords.register(
                Stream.concat(
                                summary.badRecords()
                                        .map(table -> MultiGauge.Row.of(
                                                Tags.of("table", table.getKey().toString()), table.getValue())),
                                Stream.of(MultiGauge.Row.of(Tags.of("table", "others"), summary.otherBadRecords())))
                        .toList(),
                true);
        publishLags.register(summary.publishLags().map(HealthGauges::row).toList(), true);
        overdueHandOffs.register(
                summary.overdueHandOffs().map(HealthGauges::row).toList(), true);
    }

    private static MultiGauge.Row<Number> row(HealthSummary.Lag lag) {
        return MultiGauge.Row.of(Tags.of("table", lag.table().toString(), "source", lag.source()), lag.ms() / 1000.0);
    }
}
