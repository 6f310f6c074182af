package io.fedcat.harness.queries.tidewater;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.queries.Amount;
import io.fedcat.harness.queries.Benchmark;
import io.fedcat.harness.queries.ConnectSink;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.harness.queries.rig.Meter;
import io.fedcat.local.Patience;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Tidewater's events with no reader. Neither side trims the topic. */
@Command(
        name = "log-to-files",
        description =
                "Measure the processor time from a Kafka topic to Parquet on S3, for fedcat's pools or Iceberg's Kafka Connect sink.",
        showDefaultValues = true)
public final class LogToFilesBenchmark extends Benchmark {
    private static final String SINK = "sink";
    private static final int EVENTS_FOR_A_TASK = 50_000;

    /** As the table's move policy says. */
    private static final Duration COMMIT_EVERY = Duration.ofSeconds(30);

    @Mixin
    Traffic traffic = new Traffic();

    @Mixin
    Deployment.Options options = new Deployment.Options();

    @Option(names = "--sink", description = "Run Iceberg's sink in place of the pools. It reads only JSON.")
    boolean sink;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "The time before the measurement, under the same load.")
    int warmUpSeconds = 45;

    @Option(names = "--seconds", paramLabel = "N", description = "How long to measure.")
    int seconds = 60;

    /** It compares processor time, to which S3's delays add nothing. */
    public LogToFilesBenchmark() {
        options.s3Delays = false;
    }

    @Override
    protected Report run(Testbed testbed) throws IOException, InterruptedException {
        options.pools = sink ? 0 : options.pools;
        Vertx vertx = Vertx.vertx();
        testbed.onClose(vertx::close);
        Deployment deployment = new Deployment(testbed, vertx, options, traffic, false);
        deployment.start(options);
        FedcatClient catalog = FedcatClient.connect(deployment.catalogUrls);
        testbed.onClose(catalog::close);
        LongSupplier rowsInFiles = sink ? startSink(testbed, deployment) : rowsOfTheTable(testbed, deployment, catalog);
        Logbook logbook = new Logbook();
        Timetable timetable =
                new Timetable(traffic, Instant.now().plusSeconds(3).truncatedTo(ChronoUnit.MILLIS));
        Meter meter = new Meter(deployment::processes);
        List<Amount> amounts = new ArrayList<>();
        try (Feed feed = new Feed(new Ledger(traffic.seed, timetable), logbook);
                Crew crew = new Crew(timetable::nowMs, logbook, (warmUpSeconds + seconds) * 1000L)) {
            feed.start(crew, deployment.kafka.address(), traffic);
            testbed.say("warming up");
            Thread.sleep(Math.max(0, warmUpSeconds * 1000L - timetable.nowMs()));
            testbed.say("measuring");
            Map<String, Meter.Use> before = meter.read();
            long eventsBefore = feed.acknowledged();
            long publishedBefore = published(catalog);
            double[] poolsBefore = cpuOfPools(deployment);
            crew.await(Patience.LONG);
            double millions = Math.max(1, feed.acknowledged() - eventsBefore) / 1e6;
            meter.read()
                    .forEach((group, use) -> amounts.add(new Amount(
                            "Processor time of " + group,
                            (use.cpuSeconds() - before.getOrDefault(group, use).cpuSeconds()) / millions,
                            "s a million events",
                            null)));
            double[] pools = cpuOfPools(deployment);
            for (int i = 0; i < pools.length; i++) {
                amounts.add(new Amount(
                        "Processor time of pool " + (i + 1),
                        (pools[i] - poolsBefore[i]) / millions,
                        "s a million events",
                        null));
            }
            amounts.add(new Amount("Events acknowledged", millions * 1e6 / seconds, "a second", null));
            if (!sink) {
                amounts.add(new Amount(
                        "Events published",
                        (double) (published(catalog) - publishedBefore) / seconds,
                        "a second",
                        null));
            }
            feed.flush();
            long endedAtMs = timetable.nowMs();
            testbed.say("waiting for the last commit");
            Patience.until(Patience.LONG, () -> rowsInFiles.getAsLong() >= feed.acknowledged());
            // One that has fallen behind has done less work than the events stand for.
            amounts.add(new Amount(
                            "The last event was in a file after", (timetable.nowMs() - endedAtMs) / 1000.0, "s", null)
                    .atMost((double) COMMIT_EVERY.toSeconds() + options.leaveSeconds));
            long rows = rowsInFiles.getAsLong();
            logbook.checked(
                    "the files",
                    Optional.of("expected %s rows; found %s".formatted(feed.acknowledged(), rows))
                            .filter(any -> rows != feed.acknowledged()));
        }
        String setup = "%s events a second, moved by %s. Seed: %s. %s s were measured, after %s s."
                .formatted(traffic.events, sink ? "Iceberg's sink" : "fedcat", traffic.seed, seconds, warmUpSeconds);
        return new Report(setup, List.of(), amounts, logbook.failures(), logbook.checked(), logbook.wrong());
    }

    private LongSupplier startSink(Testbed testbed, Deployment deployment) throws IOException {
        ConnectSink peer = new ConnectSink(
                testbed.dir().resolve(SINK),
                deployment.kafka,
                deployment.s3,
                TableName.parse(SINK + "." + Deployment.TOPIC),
                Event.columns(traffic.extraColumns).stream()
                        .map(column -> Map.entry(column.name(), column.type()))
                        .toList());
        deployment.product.startPeer(SINK, peer.install(1 + traffic.events / EVENTS_FOR_A_TASK, COMMIT_EVERY));
        return peer::rows;
    }

    private double[] cpuOfPools(Deployment deployment) {
        return IntStream.rangeClosed(1, options.pools)
                .mapToDouble(pool -> deployment
                                .product
                                .process(Deployment.POOL + pool)
                                .info()
                                .totalCpuDuration()
                                .orElseThrow()
                                .toMillis()
                        / 1000.0)
                .toArray();
    }

    private static long published(FedcatClient catalog) {
        return Cuts.total(catalog.cut(Deployment.TABLE)
                .join()
                .table()
                .source(Deployment.LOG)
                .lanes()
                .end());
    }

    private static LongSupplier rowsOfTheTable(Testbed testbed, Deployment deployment, FedcatClient catalog) {
        Stores stores = new Stores(StoreSettings.read(deployment.storeSettings));
        testbed.onClose(stores::close);
        return () -> {
            Table table = catalog.cut(Deployment.TABLE).join().table();
            Source files = table.source("files");
            return stores.files(table, files).count(files.files());
        };
    }
}
