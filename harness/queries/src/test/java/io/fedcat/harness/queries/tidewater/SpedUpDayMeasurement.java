package io.fedcat.harness.queries.tidewater;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.Collector;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.render.Renderer;
import io.fedcat.workers.turn.TableClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Plays the hand-offs of many hours without their pauses, through PostgreSQL, and prints what each worker's round costs in each tenth of
 * them. See journal/runs/a-sped-up-day.md.
 *
 * <pre>
 * DIRECTORY ROUNDS ROWS_IN_A_ROUND leaves|stays
 * </pre>
 *
 * With {@code stays}, no row leaves the row store.
 */
final class SpedUpDayMeasurement {
    private static final TableName TABLE = TableName.parse("a.day");
    private static final int LANES = 4;

    private final WorkerContext context;
    private final Map<String, Runnable> steps = new LinkedHashMap<>();
    private long written;

    private SpedUpDayMeasurement(WorkerContext context, int rows, boolean leaves) {
        this.context = context;
        steps.put(
                "ingest",
                () -> new Ingester(context, "log")
                        .write(LongStream.range(written, written += rows)
                                .mapToObj(n -> Map.of("id", idOf(n), "status", "new"))
                                .toList()));
        steps.put("into rows", mover("log", "rows")::drain);
        steps.put(
                "correct",
                () -> new Corrector(context, "rows")
                        .apply(LongStream.range(written - 100, written)
                                .mapToObj(n -> Correction.update(Map.of("id", idOf(n)), Map.of("status", "corrected")))
                                .toList()));
        steps.put("render", new Renderer(context, Duration.ZERO)::drain);
        steps.put("cover", () -> context.stores().cache(table()).available(table()));
        if (leaves) {
            steps.put("to files", mover("rows", "files")::drain);
            steps.put("fold", new Folder(context, "files", Duration.ZERO, Folder.DEFAULT_TARGET_BYTES)::drain);
        }
        steps.put("collect", new Collector(context, Duration.ZERO)::drain);
    }

    public static void main(String[] arguments) {
        Path dir = Path.of(arguments[0]).toAbsolutePath();
        try (PostgresServer postgres = new PostgresServer(dir.resolve("postgres"));
                LocalCluster catalog = LocalCluster.in(dir.resolve("catalog"))
                        .nodes(1)
                        .retention(Duration.ofSeconds(3))
                        .start();
                FedcatClient client = catalog.connect();
                Stores stores = new Stores(new StoreSettings(Map.of(postgres.location(), postgres.settings())))) {
            postgres.start();
            client.submit(Commit.of(
                            "day",
                            new CreateTable(
                                    TABLE,
                                    List.of(
                                            new ColumnSpec("id", ColumnType.parse("long"), true),
                                            new ColumnSpec("status", ColumnType.parse("string"), false)),
                                    List.of(
                                            SourceSpec.log(
                                                    "log", dir.resolve("log").toString(), 1),
                                            SourceSpec.rows("rows", postgres.location() + "/postgres", LANES),
                                            SourceSpec.files(
                                                    "files",
                                                    dir.resolve("files").toString())))))
                    .join()
                    .orThrow();
            WorkerContext context = WorkerContext.of(client, stores, TABLE, "day")
                    .withListener(event -> {
                        if (event.step() == Step.FAILED) {
                            System.out.println(event);
                        }
                    });
            new SpedUpDayMeasurement(context, Integer.parseInt(arguments[2]), arguments[3].equals("leaves"))
                    .play(Integer.parseInt(arguments[1]));
        }
    }

    private void play(int rounds) {
        System.out.println("Median ms of " + steps.keySet());
        for (int tenth = 0; tenth < 10; tenth++) {
            Map<String, List<Long>> nanos = new LinkedHashMap<>();
            for (int round = 0; round < rounds / 10; round++) {
                steps.forEach((name, step) -> {
                    long began = System.nanoTime();
                    step.run();
                    nanos.computeIfAbsent(name, first -> new ArrayList<>()).add(System.nanoTime() - began);
                });
            }
            nanos.values().forEach(Collections::sort);
            nanos.values().forEach(all -> System.out.printf("%8.1f", all.get(all.size() / 2) / 1e6));
            System.out.printf("   after %s rows%n", written);
        }
        TableScan scan = TableScan.of(table());
        try (Stream<Split> splits = scan.splitsThroughCache(context.stores())) {
            long found = splits.mapToLong(Split::mostRows).sum();
            if (found != written) {
                throw new IllegalStateException("expected %s rows; found %s".formatted(written, found));
            }
        }
    }

    private Mover mover(String from, String to) {
        return new Mover(context, Route.of(from, to).every(Duration.ZERO).lanesPerHandOff(LANES));
    }

    private Table table() {
        return new TableClient(context).table();
    }

    private static long idOf(long number) {
        return Event.idOf(0, 0, number);
    }
}
