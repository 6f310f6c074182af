package io.fedcat.harness.queries.live;

import io.fedcat.harness.queries.Figure;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.harness.queries.live.EventSchedule.Tally;
import io.fedcat.local.net.Port;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.model.table.Table;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times the Iceberg REST front. Each request takes a cut just before it calls {@code loadTable}, and the time of that cut counts.
 * The snapshot must be at least as new as the cut, and its files must hold exactly the events that its version had published.
 */
@Command(
        name = "load-table",
        description = {
            "Time the Iceberg REST front's loadTable while events pour into 256 partitions and move on to files.",
            "At the default rate it writes about 7 GB a minute, which it keeps for the retention and two minutes more."
        })
public final class LoadTableBenchmark extends LiveBenchmark {
    private static final String PATH =
            "/v1/namespaces/%s/tables/%s".formatted(LiveTable.NAME.namespace(), LiveTable.NAME.name());

    @Option(names = "--rate", paramLabel = "N", description = "Requests a second. Default: 1000.")
    int rate = 1000;

    @Option(names = "--events", paramLabel = "N", description = "Events a second. Default: 400000.")
    int events = 400_000;

    @Option(names = "--leave", paramLabel = "SECONDS", description = "How long events stay in the log. Default: 120.")
    int leaveSeconds = 120;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "Hand-offs begin 30 seconds after --leave. Default: 180.")
    int warmUpSeconds = 180;

    // It measures the front on a real log; there is no gain to measure. It is off because it must fetch and start a
    // broker. Turn it on for figures that users can expect. See journal/decisions/a-front-that-keeps-up.md.
    @Option(
            names = "--kafka",
            description = "Make the log a Kafka topic, and not a directory. Maven fetches the broker.")
    boolean kafka;

    // It shows the front beside a renderer, which gained nothing: an early run had a p99 of 38 s without one, and 39 s
    // with it. That is why it is off. Turn it on to check a change to how they share the cache. See
    // journal/decisions/a-front-that-keeps-up.md.
    @Option(names = "--renderer", description = "Run a renderer beside the front.")
    boolean renderer;

    /** The snapshot id in each different reply. */
    private final Map<Buffer, Long> replies = new ConcurrentHashMap<>();

    private final ExecutorService checking = Executors.newSingleThreadExecutor();

    @Override
    protected Report run(Testbed testbed) throws IOException, InterruptedException {
        LiveTable table = createTable(testbed, createLog(testbed), testbed.dir() + "/files");
        int port = table.startFront();
        table.startWriters(events, Duration.ofSeconds(leaveSeconds), 0, renderer);
        Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1));
        testbed.onClose(vertx::close);
        testbed.onClose(checking::shutdownNow);
        HttpClient http = vertx.createHttpClient(new PoolOptions().setHttp1MaxSize(2000));
        try (SnapshotChecker checker = new SnapshotChecker()) {
            OpenLoop requests = new OpenLoop(
                    number -> table.client()
                            .cut(LiveTable.NAME)
                            .thenCompose(cut -> loadTable(http, port)
                                    .thenAccept(reply -> requireFresh(
                                            replies.computeIfAbsent(reply, first -> checkLater(first, table, checker)),
                                            cut.table()))),
                    faults);

            testbed.say("warming up");
            Figure warmUp = Figure.of("A cut and loadTable, while warming up", requests.run(rate, warmUpSeconds));
            testbed.say("measuring");
            LiveTable.Activity activity = table.activity();
            Figure warm = Figure.of("A cut and loadTable", requests.run(rate, seconds));
            String setup = "%s requests a second. %s".formatted(rate, activity.describe());
            checking.shutdown();
            if (!checking.awaitTermination(10, TimeUnit.MINUTES)) {
                faults.add("expected every snapshot to be checked within ten minutes");
            }
            return report(
                    setup + " The replies had %s different snapshots.".formatted(replies.size()),
                    List.of(warmUp, withP99Target(warm, 250)),
                    warmUp.samples() + warm.samples());
        } catch (SQLException e) {
            throw new IOException("could not start DuckDB", e);
        }
    }

    private String createLog(Testbed testbed) {
        if (!kafka) {
            return testbed.dir() + "/log";
        }
        KafkaBroker broker = new KafkaBroker(testbed.dir().resolve("kafka"));
        testbed.start(broker);
        return LiveTable.createTopic(broker);
    }

    private void requireFresh(long snapshot, Table earlierCut) {
        if (snapshot < earlierCut.changedAt()) {
            faults.add("expected version %s or a later one; found the stale snapshot %s"
                    .formatted(earlierCut.changedAt(), snapshot));
        }
    }

    private static CompletableFuture<Buffer> loadTable(HttpClient http, int port) {
        return http.request(HttpMethod.GET, port, Port.HOST, PATH)
                .compose(request -> request.send().compose(LoadTableBenchmark::body))
                .toCompletionStage()
                .toCompletableFuture();
    }

    private static io.vertx.core.Future<Buffer> body(HttpClientResponse response) {
        return response.body().map(body -> {
            if (response.statusCode() != 200) {
                throw new IllegalStateException(body.toString());
            }
            return body;
        });
    }

    /** Returns the id of the reply's snapshot. */
    private long checkLater(Buffer reply, LiveTable table, SnapshotChecker checker) {
        JsonObject snapshot = reply.toJsonObject()
                .getJsonObject("metadata")
                .getJsonArray("snapshots")
                .getJsonObject(0);
        long version = snapshot.getLong("snapshot-id");
        checking.execute(() -> {
            try {
                Table then = table.client()
                        .cutAt(version, List.of(LiveTable.NAME), "bench-queries", Duration.ofSeconds(10))
                        .join()
                        .table();
                Tally expected =
                        EventSchedule.tally(then.source(LiveTable.LOG).lanes().end());
                Tally found = checker.tally(snapshot.getString("manifest-list"));
                if (!found.equals(expected)) {
                    faults.add("expected %s in snapshot %s; found %s".formatted(expected, version, found));
                }
            } catch (IOException | SQLException | RuntimeException e) {
                faults.add(e);
            }
        });
        return version;
    }
}
