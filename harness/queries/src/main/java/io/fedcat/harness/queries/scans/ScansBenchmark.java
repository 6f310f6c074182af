package io.fedcat.harness.queries.scans;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.queries.Benchmark;
import io.fedcat.harness.queries.Figure;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.model.Limits;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.render.Renderer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Compares queries of a table in three stores with the same queries of a table that has the same rows all in files. */
@Command(
        name = "scans",
        description = "Time queries of a log, a row store and files, against the same rows all in files.",
        showDefaultValues = true)
public final class ScansBenchmark extends Benchmark {
    private static final TableName LIVE = TableName.parse("bench.events");
    private static final TableName ALL_IN_FILES = TableName.parse("bench.events_in_files");
    private static final double MAX_RATIO = 1.5;
    private static final double ALLOWANCE_MS = 50;
    private static final double MAX_LOOKUP_MS = 100;

    enum StoreChoice {
        REAL,
        LOCAL
    }

    @Option(
            names = "--stores",
            paramLabel = "real|local",
            description = "With real, it downloads and starts Kafka and PostgreSQL.")
    StoreChoice stores = StoreChoice.REAL;

    @Option(names = "--file-rows", paramLabel = "N", description = "Rows of history in files.")
    long fileRows = 30_000_000;

    @Option(names = "--recent-rows", paramLabel = "N", description = "Rows in the row store, and as many in the log.")
    long recentRows = 3_000_000;

    @Option(names = "--partitions", paramLabel = "N", description = "Partitions of the log.")
    int partitions = 256;

    @Option(names = "--events-per-second", paramLabel = "N", description = "The producer's rate.")
    int eventsPerSecond = 10_000;

    @Option(
            names = "--correct-every",
            paramLabel = "TIME",
            description = "The pause between corrections of random rows.")
    Duration correctEvery = Duration.ofMillis(200);

    @Option(names = "--render-every", paramLabel = "TIME", description = "The pause between the renderer's rounds.")
    Duration renderEvery = Renderer.DEFAULT_EVERY;

    @Option(names = "--threads", paramLabel = "N", description = "Threads of the engine.")
    int threads = 4;

    @Option(names = "--repeats", paramLabel = "N", description = "Timed runs of each query with the cache.")
    int repeats = 30;

    @Option(
            names = "--repeats-without-cache",
            paramLabel = "N",
            description = "Timed runs of each query before the renderer starts.")
    int repeatsWithoutCache = 3;

    private final SplittableRandom random = new SplittableRandom();

    @Override
    protected Report run(Testbed testbed) throws IOException {
        Limits.between("--partitions", partitions, 1, Limits.LANES_PER_SOURCE);
        Limits.between("--file-rows", fileRows, 1, Integer.MAX_VALUE);
        Limits.between("--recent-rows", recentRows, partitions, Integer.MAX_VALUE);
        Limits.between("--events-per-second", eventsPerSecond, 1, Integer.MAX_VALUE);
        Events events =
                new Events(fileRows, recentRows, recentRows / partitions * partitions, partitions, eventsPerSecond);
        String logAt = testbed.dir().resolve("log").toString();
        String rowsAt = testbed.dir().resolve("rows").toString();
        if (stores == StoreChoice.REAL) {
            testbed.say("Starting Kafka and PostgreSQL");
            KafkaBroker kafka = new KafkaBroker(Path.of(logAt));
            PostgresServer postgres = new PostgresServer(Path.of(rowsAt));
            testbed.start(kafka, postgres);
            logAt = kafka.createTopic("events", partitions, Map.of("retention.ms", "-1")) + "?trim=true";
            rowsAt = postgres.location() + "/postgres";
        }
        WorkerContext context = WorkerContext.of(testbed.connect(), testbed.openStores(), LIVE, "loader");
        LiveTable live = new LiveTable(testbed, context, events);
        live.load(logAt, rowsAt);
        testbed.say("Writing the same %s rows into the files of a second table".formatted(events.initialRows()));
        Backfill.createTable(
                WorkerContext.of(context.client(), context.stores(), ALL_IN_FILES, "loader"),
                testbed.dir(),
                testbed.dir().resolve("all-in-files").toString(),
                List.of(),
                events,
                events.initialRows());
        live.startWriters();
        Corrections corrections = new Corrections(context.withName("corrector"), events);
        testbed.run(
                new Periodic(context.withName("corrector"), correctEvery, () -> corrections.correctOne(live.now())));

        Analyst analyst = new Analyst(testbed, events, threads);
        List<Figure> figures = new ArrayList<>();
        if (repeatsWithoutCache > 0) {
            testbed.say("Querying without a cache");
            figures.addAll(measure("no cache", repeatsWithoutCache, analyst, live, events, corrections));
        }
        if (repeats > 0) {
            testbed.say("Rendering the cache");
            RendererProcess.start(testbed, LIVE, renderEvery);
            testbed.say("Querying through the cache");
            figures.addAll(measure("cache", repeats, analyst, live, events, corrections));
        }
        Table last = live.now();
        return analyst.report(
                "%s rows of history. At the end the row store held %s rows and the log %s, after %s new events and %s corrections."
                        .formatted(
                                fileRows,
                                LiveTable.positionsIn(last.source(LiveTable.ROWS)),
                                LiveTable.positionsIn(last.source(LiveTable.LOG)),
                                events.endOf(last.source(LiveTable.LOG).lanes().end()) - events.initialRows(),
                                corrections.savedCount()),
                figures);
    }

    /** The two tables take turns, so that both meet the same load. The first fifth of the rounds warms the engine. */
    private List<Figure> measure(
            String phase, int rounds, Analyst analyst, LiveTable live, Events events, Corrections corrections) {
        Map<String, List<Duration>> times = new LinkedHashMap<>();
        Map<String, List<Duration>> baselines = new HashMap<>();
        for (int round = -Math.max(1, rounds / 4); round < rounds; round++) {
            long end = events.endOf(live.now().source(LiveTable.LOG).lanes().end());
            Map<String, Query> ofFiles = queries(events, events.initialRows());
            List<Map.Entry<String, Query>> queries =
                    new ArrayList<>(queries(events, end).entrySet());
            queries.forEach(query -> times.putIfAbsent(query.getKey(), new ArrayList<>()));
            // So that no query always follows the heaviest.
            Collections.shuffle(queries);
            for (Map.Entry<String, Query> query : queries) {
                Duration time = analyst.timeLive(query.getValue(), LIVE, corrections);
                Duration baseline = analyst.timeStatic(
                        requireNonNull(ofFiles.get(query.getKey())), ALL_IN_FILES, events.initialRows());
                if (round >= 0) {
                    times.computeIfAbsent(query.getKey(), name -> new ArrayList<>())
                            .add(time);
                    baselines
                            .computeIfAbsent(query.getKey(), name -> new ArrayList<>())
                            .add(baseline);
                }
            }
        }
        List<Figure> figures = new ArrayList<>();
        times.forEach((name, samples) -> {
            Figure baseline = Figure.of(name + ", all in files", requireNonNull(baselines.get(name)));
            Figure figure = Figure.of(name + ", " + phase, samples);
            double limit = name.startsWith("Key") ? MAX_LOOKUP_MS : MAX_RATIO * baseline.medianMs() + ALLOWANCE_MS;
            figures.add(baseline);
            figures.add(figure.withTarget("median of " + Figure.format(limit), figure.medianMs() <= limit));
        });
        return figures;
    }

    /** @param end the id after the table's newest event */
    private Map<String, Query> queries(Events events, long end) {
        Map<String, Query> queries = new LinkedHashMap<>();
        queries.put("One old day", Query.day(events, random.nextInt(Events.DAYS_OF_HISTORY)));
        queries.put("count(*)", Query.all(Query.Shape.COUNT));
        queries.put("Last five minutes", Query.since(events, events.time(end).minus(Duration.ofMinutes(5))));
        queries.put("Group by", Query.all(Query.Shape.GROUPS));
        queries.put("Key in history", Query.key(random.nextLong(events.fileRows())));
        queries.put(
                "Key in the row store", Query.key(end - events.logRows() - 1 - random.nextLong(events.rowStoreRows())));
        queries.put("Key in the log", Query.key(end - 1 - random.nextLong(events.logRows())));
        return queries;
    }
}
