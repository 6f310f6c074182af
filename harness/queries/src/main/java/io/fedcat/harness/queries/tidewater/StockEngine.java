package io.fedcat.harness.queries.tidewater;

import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.local.net.Port;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.util.DateTimeUtil;

/** Loads the table from a front and plans a scan of the last minute, as Spark, Trino and Flink do: with Iceberg's own library. */
final class StockEngine implements AutoCloseable {
    static final String PLAN = "A stock engine's load and plan of the last minute";

    static final String PLANNING = "fedcat-planning";

    private static final long MINUTE_MS = 60_000;
    private static final TableIdentifier NAME =
            TableIdentifier.of(Deployment.TABLE.namespace(), Deployment.TABLE.name());

    private final RESTCatalog catalog = new RESTCatalog();
    private final Ledger ledger;
    private final Logbook logbook;
    private final Cuts cuts;
    private final StatementLoad statements;
    private final Duration patience;

    StockEngine(
            int frontPort,
            Map<String, String> ofBucket,
            Ledger ledger,
            Logbook logbook,
            Cuts cuts,
            StatementLoad statements,
            Duration patience,
            boolean frontPlans) {
        this.statements = statements;
        this.ledger = ledger;
        this.logbook = logbook;
        this.cuts = cuts;
        this.patience = patience;
        Map<String, String> settings = new HashMap<>(ofBucket);
        settings.putAll(Map.of(
                "uri",
                "http://" + Port.HOST + ":" + frontPort,
                "io-impl",
                S3FileIO.class.getName(),
                "rest-metrics-reporting-enabled",
                "false",
                "metrics-reporter-impl",
                "org.apache.iceberg.metrics.InMemoryMetricsReporter",
                "rest.client.max-retries",
                "1",
                "rest.client.socket-timeout-ms",
                Long.toString(patience.toMillis())));
        if (frontPlans) {
            settings.put("header." + PLANNING, "front");
        }
        catalog.initialize("fedcat", settings);
    }

    /** The planned files must have at least the minute's events, but for those that statements may have deleted. What they hold is checked by the queries. */
    void plan(long dueNanos) throws IOException {
        Timetable timetable = ledger.timetable();
        long atMs = timetable.nowMs();
        Table earlier = cuts.newest();
        long rows = 0;
        long version;
        try {
            org.apache.iceberg.Table table = catalog.loadTable(NAME);
            version = table.currentSnapshot().snapshotId();
            long fromMicros = DateTimeUtil.microsFromInstant(timetable.instantAt(atMs - MINUTE_MS));
            try (CloseableIterable<FileScanTask> tasks = table.newScan()
                    .useSnapshot(version)
                    .filter(Expressions.greaterThanOrEqual("event_time", fromMicros))
                    .planFiles()) {
                for (FileScanTask task : tasks) {
                    rows += task.file().recordCount();
                }
            }
        } catch (RuntimeException e) {
            logbook.note(PLAN, new Logbook.Sample(atMs, patience, true));
            throw e;
        }
        logbook.note(PLAN, atMs, Crew.since(dueNanos));
        LaneVector ends = cuts.endsOf(earlier);
        long least = ledger.onTimeBelow(ends)
                .minus(ledger.onTimeBelow(ends.lowest(timetable.countsBefore(atMs - MINUTE_MS))))
                .rows();
        long planned = rows;
        logbook.checked(
                "the plan of the snapshot " + version,
                Optional.of("expected files with at least %s rows; found %s".formatted(least, planned))
                        .filter(any -> planned + statements.sent() < least));
    }

    @Override
    public void close() {
        try {
            catalog.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
