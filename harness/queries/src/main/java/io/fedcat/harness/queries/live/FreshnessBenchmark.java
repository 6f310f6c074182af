package io.fedcat.harness.queries.live;

import io.fedcat.harness.queries.ConnectSink;
import io.fedcat.harness.queries.Figure;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.harness.queries.live.EventSchedule.Tally;
import io.fedcat.local.net.Port;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.S3Server;
import io.fedcat.stores.StoreSettings;
import io.vertx.core.json.JsonArray;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Compares the front with Iceberg's Kafka Connect sink. One Trino reads both tables in turn, from one bucket, and both are fed by one topic. */
@Command(
        name = "freshness",
        description = {
            "Compare stock Trino on the Iceberg REST front with the same Trino on Iceberg's Kafka Connect sink.",
            "Maven fetches Kafka, S3Proxy, Trino and the sink, about 1 GB in all."
        })
@SuppressWarnings("NullAway.Init") // Picocli sets the required option.
public final class FreshnessBenchmark extends LiveBenchmark {
    private static final String GROUP_BY =
            "SELECT event_id %% %s, count(*), sum(event_id), max(weight_kg) FROM %s GROUP BY 1"
                    .formatted(EventSchedule.LANES, LiveTable.NAME);

    @Option(names = "--jdk", paramLabel = "DIR", required = true, description = "A JDK 25, for Trino.")
    Path jdk;

    @Option(names = "--events", paramLabel = "N", description = "Events a second. Default: 20000.")
    int events = 20_000;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "Hand-offs begin after 150 seconds. Default: 180.")
    int warmUpSeconds = 180;

    /** @param lags for each query, how long the oldest event that it missed had existed when the query was sent */
    private record Side(String catalog, List<Duration> times, List<Duration> lags) {
        Side(String catalog) {
            this(catalog, new ArrayList<>(), new ArrayList<>());
        }
    }

    @Override
    protected Report run(Testbed testbed) throws IOException, InterruptedException {
        KafkaBroker kafka = new KafkaBroker(testbed.dir().resolve("kafka"));
        S3Server s3 = new S3Server(testbed.dir().resolve("s3"));
        testbed.start(kafka, s3);
        jvmFlags.add("-D" + StoreSettings.PROPERTY + "=" + testbed.writeStoreSettings());
        LiveTable table = createTable(testbed, LiveTable.createTopic(kafka), s3.location() + "/fedcat");
        Trino trino = startEngines(
                testbed,
                table,
                new ConnectSink(
                        testbed.dir().resolve("sink"),
                        kafka,
                        s3,
                        LiveTable.NAME,
                        LiveTable.COLUMNS.stream()
                                .map(column ->
                                        Map.entry(column.name(), column.type().toString()))
                                .toList()));
        EventSchedule schedule = table.startWriters(events, Duration.ofMinutes(2), 0, false);

        testbed.say("warming up");
        int checked = alternate(trino, schedule, warmUpSeconds, new Side("fedcat"), new Side("sink"));
        testbed.say("measuring");
        Side front = new Side("fedcat");
        Side sink = new Side("sink");
        LiveTable.Activity activity = table.activity();
        checked += alternate(trino, schedule, seconds, front, sink);

        Figure frontTime = Figure.of("A group-by of all events, through the front", front.times());
        Figure sinkTime = Figure.of("A group-by of all events, on the sink's table", sink.times());
        return report(
                "Stock Trino on four threads, and a sink that commits every minute. " + activity.describe(),
                List.of(
                        withP99Target(Figure.of("The oldest event missed, through the front", front.lags()), 1000),
                        Figure.of("The oldest event missed, on the sink's table", sink.lags()),
                        frontTime.withTarget(
                                "at most 1.5 times the sink's median",
                                frontTime.medianMs() <= 1.5 * sinkTime.medianMs()),
                        sinkTime),
                checked);
    }

    private Trino startEngines(Testbed testbed, LiveTable table, ConnectSink sink)
            throws IOException, InterruptedException {
        testbed.say("starting the front, the sink and Trino");
        Port port = Port.reserveAny();
        testbed.onClose(port::close);
        Trino trino = new Trino(testbed.dir().resolve("trino"), port.number());
        trino.addCatalog("sink", sink.trinoProperties(), sink.s3().settings());
        trino.addCatalog(
                "fedcat",
                "iceberg.catalog.type=rest\niceberg.rest-catalog.uri=http://%s:%s\n"
                        .formatted(Port.HOST, table.startFront()),
                sink.s3().settings());
        table.start("sink", sink.install(2, Duration.ofMinutes(1)));
        table.start("trino", trino.install(jdk));
        table.awaitLine("sink", ConnectSink.READY);
        table.awaitLine("trino", Trino.READY);
        return trino;
    }

    /** Returns the number of queries. */
    private int alternate(Trino trino, EventSchedule schedule, int forSeconds, Side first, Side second)
            throws IOException, InterruptedException {
        long end = System.nanoTime() + Duration.ofSeconds(forSeconds).toNanos();
        while (System.nanoTime() - end < 0) {
            query(trino, schedule, first);
            query(trino, schedule, second);
        }
        return first.times().size() + second.times().size();
    }

    /** Both sides must show the first events of each partition, each once. */
    private void query(Trino trino, EventSchedule schedule, Side side) throws IOException, InterruptedException {
        long sentAtMs = System.currentTimeMillis();
        long start = System.nanoTime();
        List<JsonArray> rows = trino.query(side.catalog(), GROUP_BY);
        side.times().add(Duration.ofNanos(System.nanoTime() - start));

        long[] seen = new long[EventSchedule.LANES];
        for (JsonArray row : rows) {
            int lane = row.getInteger(0);
            seen[lane] = row.getLong(1);
            if (!new Tally(seen[lane], row.getLong(2)).equals(EventSchedule.tally(lane, seen[lane]))) {
                faults.add(
                        "expected the first events of each partition in %s; found %s".formatted(side.catalog(), row));
            }
        }
        long oldestMissedMs = IntStream.range(0, seen.length)
                .mapToLong(lane -> schedule.dueAtMs(lane, seen[lane]))
                .min()
                .orElseThrow();
        side.lags().add(Duration.ofMillis(Math.max(0, sentAtMs - oldestMissedMs)));
    }
}
