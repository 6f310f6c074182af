package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.client.PinnedCut;
import io.fedcat.data.row.Origin;
import io.fedcat.engines.rest.export.SnapshotExporter;
import io.fedcat.local.Directories;
import io.fedcat.local.Exits;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.net.Port;
import io.fedcat.local.stores.S3Server;
import io.fedcat.local.stores.StoreServers;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.KeyedOrders;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.edit.RowChanges;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.publish.Publisher;
import java.io.RandomAccessFile;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Spark 4.1, Spark 3.5, Flink and, if there is a JDK 25, Trino read one table on S3 through the front, with their own Iceberg
 * connectors. Meanwhile its rows move and are corrected, its columns change, and the catalog's leader and the front are killed.
 */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init") // The test begins by filling the fields.
class StockEnginesLongIT {
    private static final String TABLE = "fedcat." + MovingTable.NAME;
    private static final String PLANNED = "planned." + MovingTable.NAME;

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<StockEngine> engines = new ArrayList<>();
    private MovingTable table;
    private Future<?> steps;
    private volatile boolean stopped;

    @Test
    void everyEngineSeesEveryRowOnce(@TempDir Path dir) throws Exception {
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                        .nodes(3)
                        .heap("256m")
                        .start();
                FedcatClient client =
                        FedcatClient.connect(cluster.clientOptions().withTimeout(Duration.ofMinutes(1)));
                S3Server s3 = new S3Server(dir.resolve("s3"));
                Port trinoPort = Port.reserveAny()) {
            s3.start();
            Path settings = StoreServers.of(s3).writeSettings(dir);
            try (Stores stores = new Stores(StoreSettings.read(settings));
                    Front front = new Front(cluster, "", "-Xmx1g", "-D" + StoreSettings.PROPERTY + "=" + settings)) {
                table = new MovingTable(client, stores, dir, s3.location() + "/moves");
                Map<String, String> catalog = new HashMap<>(s3.settings());
                catalog.put("uri", front.url());
                startEngines(cluster, dir, catalog, trinoPort);
                steps = threads.submit(() -> {
                    while (!stopped) {
                        table.step();
                        Thread.sleep(200);
                    }
                    return null;
                });
                readWhileEverythingHappens(cluster, front);
                stopped = true;
                steps.get();
                checkLookupsByUuid(client, stores, dir, s3.location() + "/keys");
                checkDeadRows(client, stores, dir, s3.location() + "/edited");
                checkCorrectedRows(client, stores, dir, s3.location() + "/corrected");
                checkNestedColumns(client, stores, dir, s3.location() + "/nested");
                checkAKeyedTable(client, stores, dir, s3.location() + "/orders");
                checkAValueThatDoesNotFit(client, stores, dir, s3.location() + "/misfits");
                checkWhatEnginesWouldMisread(client, stores, dir, s3.location() + "/zeros");
            }
        } finally {
            stopped = true;
            engines.forEach(engine -> Exits.kill(engine.process()));
            threads.shutdownNow();
            // JUnit would warn of each link to a jar.
            Directories.delete(dir.resolve("trino"));
        }
    }

    private void readWhileEverythingHappens(LocalCluster cluster, Front front) throws Exception {
        awaitSteps(8);
        onAll(this::checkEveryValue);
        Table early = table.cut();
        assertThat(early.source("files").files().snapshot())
                .as("a folded snapshot")
                .isNotNull();
        long earlyRows = Long.parseLong(engines.get(0).run("SELECT count(*) FROM " + at(early)));

        table.swapNames();
        table.widen();
        table.dropAndAddLabel();
        // At first the log and the row store have rows from before the changes, and then the files have rows from after
        // them.
        onAll(this::checkEveryValue);
        awaitSteps(6);
        onAll(this::checkEveryValue);
        onAll(this::checkWhatStatisticsAnswer);

        List<Future<?>> duringFailover = startOnAll(this::checkEveryValue);
        cluster.leader().kill();
        awaitAll(duringFailover);
        awaitSteps(1);

        List<Future<?>> duringRestart = startOnAll(engine -> {
            try {
                checkEveryValue(engine);
            } catch (StockEngine.QueryFailed withoutAFront) {
                // A query may fail while there is no front. It may not be wrong.
            }
        });
        front.killAndRestart();
        awaitAll(duringRestart);
        onAll(this::checkEveryValue);

        onAll(engine -> assertThat(numbers(engine.run("SELECT count(label), sum(ahead) FROM " + at(early))))
                .as("%s at an earlier version, under the schema of that time", engine)
                .isEqualTo(numbers(earlyRows, sumBelow(earlyRows))));
        onAll(engine -> assertThatThrownBy(() -> engine.run("DROP TABLE " + TABLE))
                .as("a write by %s", engine)
                .isInstanceOf(StockEngine.QueryFailed.class));
        onAll(this::checkWhatStatisticsAnswer);
    }

    private void checkEveryValue(StockEngine engine) {
        checkEveryValue(engine, TABLE);
        if (engine.catalogs().containsAll(StockEngine.PLANNED_CATALOGS)) {
            checkEveryValue(engine, PLANNED);
        }
    }

    private void checkEveryValue(StockEngine engine, String name) {
        long savedRows = table.rows();
        long savedCorrections = table.corrected();
        List<BigDecimal> answer = numbers(engine.run("""
                SELECT count(*), sum(CASE WHEN note = 'corrected' THEN 1 ELSE 0 END),
                       count(DISTINCT id), max(id), sum(ahead), sum(behind), sum(small), sum(rough), sum(price),
                       count(DISTINCT sent), count(label)
                FROM\s""" + name));
        long rows = answer.get(0).longValueExact();
        long ids = sumBelow(rows);
        assertThat(rows).as("the rows that %s saw", engine).isGreaterThanOrEqualTo(savedRows);
        assertThat(answer.get(1).longValueExact())
                .as("the corrections that %s saw", engine)
                .isGreaterThanOrEqualTo(savedCorrections);
        assertThat(answer.subList(2, answer.size()))
                .as("what %s made of %s rows", engine, rows)
                .isEqualTo(numbers(
                        rows,
                        rows - 1,
                        table.sign() * ids,
                        -table.sign() * ids,
                        ids + MovingTable.WIDE * Math.max(0, rows - table.widenedAt()),
                        rows * 0.5,
                        ids + rows * 0.25,
                        rows,
                        rows - table.labelledFrom()));
    }

    /** Engines skip files by the manifests' bounds, and Spark answers the first query from the manifests alone. */
    private void checkWhatStatisticsAnswer(StockEngine engine) {
        checkWhatStatisticsAnswer(engine, TABLE);
        if (engine.catalogs().containsAll(StockEngine.PLANNED_CATALOGS)) {
            checkWhatStatisticsAnswer(engine, PLANNED);
        } else if (engine.catalogs().size() > 1) {
            assertThatThrownBy(() -> engine.run("SELECT count(*) FROM " + PLANNED))
                    .as("a scan of %s, which names no snapshot", engine)
                    .hasMessageContaining("Leave the header fedcat-planning out");
        }
    }

    private void checkWhatStatisticsAnswer(StockEngine engine, String name) {
        long saved = table.rows();
        List<BigDecimal> answer = numbers(engine.run("SELECT count(*), min(id), max(id), max(small) FROM " + name));
        long rows = answer.get(0).longValueExact();
        assertThat(rows).as("the rows that %s counted", engine).isGreaterThanOrEqualTo(saved);
        assertThat(answer).as("%s", engine).isEqualTo(numbers(rows, 0, rows - 1, MovingTable.WIDE + rows - 1));

        long newest = table.rows() - 1;
        assertThat(engine.run("SELECT id FROM %s WHERE small = 7 OR price = 9.25 OR small = %s ORDER BY id"
                        .formatted(name, MovingTable.WIDE + newest)))
                .as("%s", engine)
                .isEqualTo("7;9;" + newest);
    }

    /** Parquet and Iceberg's Java reader order UUIDs differently, so a file's bounds could hide these rows. */
    private void checkLookupsByUuid(FedcatClient client, Stores stores, Path dir, String files) throws Exception {
        TableName name = TableName.parse("port.containers");
        client.submit(Commit.of(
                        "test",
                        new CreateTable(
                                name,
                                List.of(new ColumnSpec("id", ColumnType.parse("uuid"), true)),
                                List.of(
                                        SourceSpec.log(
                                                "log", dir.resolve("keys").toString(), 1),
                                        SourceSpec.files("files", files)))))
                .join()
                .orThrow();
        List<String> keys = Stream.of("1", "8", "f")
                .map(digit -> digit + "0000000-0000-4000-8000-000000000000")
                .toList();
        new Ingester(WorkerContext.of(client, stores, name, "test"), "log")
                .write(keys.stream().map(key -> Map.of("id", key)).toList());
        onAll(engine -> keys.forEach(key -> assertThat(engine.run(
                        "SELECT count(*) FROM fedcat.%s WHERE %s".formatted(name, engine.equalsUuid("id", key))))
                .as("the rows that %s found for %s", engine, key)
                .isEqualTo("1")));
    }

    /** Rows die in a folded file, in a loose one and in the log. An engine would ignore a vector that is numbered below its file. */
    private void checkDeadRows(FedcatClient client, Stores stores, Path dir, String files) throws Exception {
        TableName name = TableName.parse("port.edited");
        client.submit(Commit.of(
                        "test",
                        new CreateTable(
                                name,
                                List.of(new ColumnSpec("id", ColumnType.parse("long"), true)),
                                List.of(
                                        SourceSpec.log(
                                                "log", dir.resolve("edited").toString(), 1),
                                        SourceSpec.files("files", files)))))
                .join()
                .orThrow();
        WorkerContext context = WorkerContext.of(client, stores, name, "test");
        for (long part = 0; part < 3; part++) {
            new Ingester(context, "log")
                    .write(LongStream.range(10 * part, 10 * part + 10)
                            .mapToObj(id -> Map.of("id", id))
                            .toList());
            if (part < 2) {
                try (Mover mover = new Mover(
                        context,
                        Route.of("log", "files").every(Duration.ZERO),
                        InstantSource.fixed(Instant.now().plusSeconds(1)))) {
                    mover.drain();
                }
            }
            if (part == 0) {
                try (Folder folder = new Folder(context, "files", Duration.ZERO, Folder.DEFAULT_TARGET_BYTES)) {
                    folder.drain();
                }
            }
        }
        long sum = sumBelow(30);
        for (long edit = 0; edit < 2; edit++) {
            PinnedCut cut = client.cut(name).join();
            RowChanges.Builder changes = new RowChanges.Builder(cut.table(), cut.version());
            for (long id = 9 * edit; id < 30; id += 10) {
                changes.kill(new Origin("log", 0, id));
                sum -= id;
            }
            changes.add(List.of(100L + edit));
            sum += 100 + edit;
            new Editor(context).apply(changes::build);
            long rows = 28 - 2 * edit;
            long ids = sum;
            inAllCatalogs(name, (engine, edited) -> {
                assertThat(numbers(engine.run("SELECT count(*), sum(id) FROM " + edited)))
                        .as("%s on %s", edited, engine)
                        .isEqualTo(numbers(rows, ids));
                assertThat(numbers(engine.run("SELECT count(*), min(id) FROM " + edited)))
                        .as("%s on %s, which could answer from the manifests", edited, engine)
                        .isEqualTo(numbers(rows, 1));
                assertThat(engine.run("SELECT count(*) FROM " + edited + " WHERE id = 20"))
                        .as("%s on %s", edited, engine)
                        .isEqualTo("0");
            });
        }
    }

    /** A row is corrected in each of so many cached files that some share a delete file. */
    private void checkCorrectedRows(FedcatClient client, Stores stores, Path dir, String files) throws Exception {
        TableName name = TableName.parse("port.corrected");
        client.submit(Commit.of(
                        "test",
                        new CreateTable(
                                name,
                                List.of(
                                        new ColumnSpec("id", ColumnType.parse("long"), true),
                                        new ColumnSpec("kg", ColumnType.parse("long"), false)),
                                List.of(
                                        SourceSpec.rows(
                                                "rows", dir.resolve("corrected").toString(), 1),
                                        SourceSpec.files("files", files)))))
                .join()
                .orThrow();
        WorkerContext context = WorkerContext.of(client, stores, name, "test");
        for (long first = 0; first < 36_000; first += 3000) {
            new Ingester(context, "rows")
                    .write(LongStream.range(first, first + 3000)
                            .mapToObj(id -> Map.of("id", id, "kg", 1L))
                            .toList());
        }
        new Corrector(context, "rows")
                .apply(LongStream.range(0, 12)
                        .mapToObj(file -> Correction.update(Map.of("id", 3001 * file), Map.of("kg", 101L)))
                        .toList());
        // The front's own snapshots lose their deletes once no correction has come for a while.
        assertThat(new SnapshotExporter(stores).export(client.cut(name).join().table()))
                .extracting(
                        TableMetadata::formatVersion,
                        first -> first.currentSnapshot().summary().get("total-delete-files"))
                .containsExactly(2, "8");
        onAll(engine -> {
            assertThat(numbers(engine.run("SELECT count(*), sum(kg) FROM fedcat.port.corrected")))
                    .as("%s", engine)
                    .isEqualTo(numbers(36_000, 37_200));
            assertThat(engine.run("SELECT count(*) FROM fedcat.port.corrected"))
                    .as("%s", engine)
                    .isEqualTo("36000");
        });
    }

    /** The front gives such a column a page that cannot be decoded, which no engine may take for nulls. */
    private void checkAValueThatDoesNotFit(FedcatClient client, Stores stores, Path dir, String files)
            throws Exception {
        TableName name = TableName.parse("port.loads");
        client.submit(Commit.of(
                        "test",
                        new CreateTable(
                                name,
                                List.of(
                                        new ColumnSpec("id", ColumnType.parse("long"), true),
                                        new ColumnSpec("weight", ColumnType.parse("string"), false)),
                                List.of(
                                        SourceSpec.log(
                                                "log", dir.resolve("loads").toString(), 1),
                                        SourceSpec.files("files", files)))))
                .join()
                .orThrow();
        new Ingester(WorkerContext.of(client, stores, name, "test"), "log")
                .write(List.of(Map.of("id", 1), Map.of("id", 2, "weight", "n/a")));
        List<SchemaEdit> asNumber = List.of(
                new SchemaEdit.Drop("weight"),
                new SchemaEdit.Add("tons", ColumnType.parse("long")),
                new SchemaEdit.Remap("tons", "log", "weight"));
        client.submit(Commit.of(
                        "test",
                        new Alter(name, client.cut(name).join().table().schema().id(), asNumber)))
                .join()
                .orThrow();

        onAll(engine -> {
            assertThat(engine.run("SELECT sum(id) FROM fedcat.port.loads")).isEqualTo("3");
            for (String query :
                    List.of("count(tons) FROM fedcat.port.loads", "id FROM fedcat.port.loads WHERE tons > 0")) {
                assertThatThrownBy(() -> engine.run("SELECT " + query), "%s on %s", engine, query)
                        .isInstanceOf(StockEngine.QueryFailed.class);
            }
        });
    }

    /** Each engine is right or fails, for -0.0 in the log and in a file, and for a file with a flipped bit. */
    private void checkWhatEnginesWouldMisread(FedcatClient client, Stores stores, Path dir, String files)
            throws Exception {
        TableName name = TableName.parse("port.tides");
        client.submit(Commit.of(
                        "test",
                        new CreateTable(
                                name,
                                List.of(
                                        new ColumnSpec("port", ColumnType.parse("string"), true),
                                        new ColumnSpec("delta", ColumnType.parse("double"), false),
                                        new ColumnSpec("ratio", ColumnType.parse("float"), false)),
                                List.of(
                                        SourceSpec.log(
                                                "log", dir.resolve("tides").toString(), 1),
                                        SourceSpec.files("files", files)))))
                .join()
                .orThrow();
        WorkerContext context = WorkerContext.of(client, stores, name, "test");
        String zeros = "SELECT count(*) FROM fedcat.port.tides WHERE delta = 0";
        Consumer<StockEngine> findsBothZerosOrFails = engine -> {
            if (engine.toString().equals("iceberg-flink")) {
                assertThatThrownBy(() -> engine.run(zeros)).hasMessageContaining("'delta' has -0.0");
            } else {
                assertThat(engine.run(zeros)).as("%s", engine).isEqualTo("2");
            }
        };

        new Ingester(context, "log").write(List.of(Map.of("port", "Rotterdam", "delta", 0.0)));
        onAll(engine -> assertThat(engine.run(zeros)).as("%s", engine).isEqualTo("1"));
        new Ingester(context, "log").write(List.of(Map.of("port", "Busan", "delta", -0.0)));
        onAll(findsBothZerosOrFails);
        onAll(engine -> assertThat(engine.run("SELECT count(*) FROM fedcat.port.tides" + hintFor(engine)))
                .isEqualTo("2"));
        try (Mover mover = new Mover(
                context,
                Route.of("log", "files").every(Duration.ZERO),
                InstantSource.fixed(Instant.now().plus(Duration.ofDays(1))))) {
            mover.drain();
        }
        // The damage is to the other column. It comes before any read, since Trino keeps small files in memory.
        try (Stream<Path> found = Files.walk(dir.resolve("s3"))) {
            Path file = found.filter(path -> path.toString().matches(".*/zeros/.*/data/.*\\.parquet"))
                    .findAny()
                    .orElseThrow();
            try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
                bytes.seek(Files.readString(file, ISO_8859_1).indexOf("Rotterdam"));
                bytes.write('P');
            }
        }
        onAll(findsBothZerosOrFails);

        assertThatThrownBy(() -> engines.get(0).run("SELECT count(*) FROM fedcat.port.tides.changes"))
                .as("a list of changes, which would lack the rows that have moved")
                .hasMessageContaining("changelog");

        String ports = "SELECT port FROM fedcat.port.tides";
        onAll(engine -> assertThat(catchThrowable(() -> engine.run(ports + hintFor(engine))))
                .as("%s on a flipped bit", engine)
                .isInstanceOf(StockEngine.QueryFailed.class));

        new Ingester(context, "log").write(List.of(Map.of("port", "Santos", "ratio", -0.0f)));
        onAll(engine -> {
            String query = "SELECT count(ratio) FROM fedcat.port.tides" + hintFor(engine);
            if (engine instanceof StockTrino) {
                assertThatThrownBy(() -> engine.run(query)).hasMessageContaining("'ratio' has -0.0");
            } else {
                assertThat(engine.run(query)).as("%s", engine).isEqualTo("1");
            }
        });
    }

    /** Its rows and their replaced versions lie in the log, then also in segments, in a mover's file and in a rewritten one. */
    private void checkAKeyedTable(FedcatClient client, Stores stores, Path dir, String files) throws Exception {
        TableName name = TableName.parse("port.orders");
        client.submit(Commit.of(
                        "test", KeyedOrders.creation(name, dir.resolve("orders").toString(), files)))
                .join()
                .orThrow();
        WorkerContext context = WorkerContext.of(client, stores, name, "test").withSegmenting(Segmenting.ALWAYS);
        Table empty = client.cut(name).join().table();
        KeyedOrders orders = new KeyedOrders();
        InstantSource tomorrow = InstantSource.fixed(Instant.now().plus(Duration.ofDays(1)));
        try (Publisher publisher = new Publisher(context, "log", Duration.ZERO);
                Mover mover = new Mover(context, Route.of("log", "files").every(Duration.ZERO), tomorrow);
                Folder folder = new Folder(context, "files", Duration.ZERO, Folder.DEFAULT_TARGET_BYTES)) {
            for (Worker first : List.of(publisher, publisher, mover, folder)) {
                first.drain();
                orders.append(stores.log(empty, empty.source("log")), 5000);
                publisher.drain();
                inAllCatalogs(
                        name,
                        (engine, keyed) -> orders.answers(keyed)
                                .forEach((query, answer) -> assertThat(engine.run(query))
                                        .as("%s on %s", engine, query)
                                        .isEqualTo(answer)));
            }
        }
    }

    private void inAllCatalogs(TableName name, BiConsumer<StockEngine, String> check) throws Exception {
        onAll(engine -> engine.catalogs().forEach(catalog -> check.accept(engine, catalog + "." + name)));
    }

    /** It lets a query of a table with a -0.0 through. */
    private static String hintFor(StockEngine engine) {
        return engine.toString().equals("iceberg-flink") ? " /*+ OPTIONS('split-lookback'='10') */" : "";
    }

    private void checkNestedColumns(FedcatClient client, Stores stores, Path dir, String files) throws Exception {
        TableName name = TableName.parse("port.routes");
        List<ColumnSpec> columns = List.of(new ColumnSpec(
                "route",
                ColumnType.parse("struct<n: long, legs: list<struct<km: int>>, fees: map<string, long>>"),
                false));
        client.submit(Commit.of(
                        "test",
                        new CreateTable(
                                name,
                                columns,
                                List.of(
                                        SourceSpec.log(
                                                "log", dir.resolve("nested").toString(), 1),
                                        SourceSpec.files("files", files)))))
                .join()
                .orThrow();
        Ingester log = new Ingester(WorkerContext.of(client, stores, name, "test"), "log");
        // Spark counts a list's elements from 0, and the others from 1.
        log.write(LongStream.range(0, 1000)
                .mapToObj(n -> Map.of(
                        "route",
                        n % 2 == 0
                                ? "{}"
                                : "{'n': @, 'legs': [{'km': @}, {'km': @}, null], 'fees': {'z': null, 'a': 2}}"
                                        .replace('\'', '"')
                                        .replace("@", Long.toString(n))))
                .toList());
        Table before = client.cut(name).join().table();
        ColumnType wider =
                NestedType.withField(columns.get(0).type(), List.of("legs", "stay"), ColumnType.parse("int"));
        client.submit(Commit.of(
                        "test", new Alter(name, before.schema().id(), List.of(new SchemaEdit.Widen("route", wider)))))
                .join()
                .orThrow();
        log.write(List.of(Map.of(), Map.of("route", Map.of("legs", List.of(Map.of("stay", 7), Map.of("stay", 7))))));

        onAll(engine -> assertThat(
                        numbers(
                                engine.run(
                                        "SELECT count(*), sum(r.route.n), sum(r.route.legs[1].km), sum(r.route.fees['a']), sum(r.route.legs[1].stay) FROM fedcat.port.routes r")))
                .as("what %s made of nested values", engine)
                .isEqualTo(numbers(1002, 250_000, 250_000, 1000, 7)));
    }

    private void startEngines(LocalCluster cluster, Path dir, Map<String, String> catalog, Port trinoPort)
            throws Exception {
        List<Callable<StockEngine>> starts = new ArrayList<>(List.of(
                () -> StockEngine.spark("iceberg-spark", cluster, dir.resolve("spark4"), catalog),
                () -> StockEngine.spark("iceberg-spark3", cluster, dir.resolve("spark3"), catalog),
                () -> StockEngine.flink(cluster, dir.resolve("flink"), catalog)));
        String jdk = System.getenv("JAVA25_HOME");
        if (jdk != null) {
            starts.add(() -> new StockTrino(Path.of(jdk), trinoPort, cluster, dir.resolve("trino"), catalog));
        }
        for (Future<StockEngine> started : threads.invokeAll(starts)) {
            engines.add(started.get());
        }
        onAll(engine -> assertThat(engine.run("SELECT count(*) FROM " + TABLE))
                .as("%s on an empty table", engine)
                .isEqualTo("0"));
    }

    private void awaitSteps(int count) throws ExecutionException, InterruptedException {
        long wanted = table.rows() + (long) count * MovingTable.BATCH;
        await().atMost(Duration.ofMinutes(3)).until(() -> table.rows() >= wanted || steps.isDone());
        if (steps.isDone()) {
            steps.get();
        }
    }

    private void onAll(Consumer<StockEngine> check) throws ExecutionException, InterruptedException {
        awaitAll(startOnAll(check));
    }

    private List<Future<?>> startOnAll(Consumer<StockEngine> check) {
        return engines.stream()
                .<Future<?>>map(engine -> threads.submit(() -> check.accept(engine)))
                .toList();
    }

    private static void awaitAll(List<Future<?>> checks) throws ExecutionException, InterruptedException {
        for (Future<?> check : checks) {
            check.get();
        }
    }

    private static String at(Table version) {
        return "fedcat.%s.`%s-at-%s`"
                .formatted(version.name().namespace(), version.name().name(), version.changedAt());
    }

    private static long sumBelow(long rows) {
        return rows * (rows - 1) / 2;
    }

    private static List<BigDecimal> numbers(String row) {
        return numbers((Object[]) row.split(",", -1));
    }

    private static List<BigDecimal> numbers(Object... values) {
        return Stream.of(values)
                .map(value -> new BigDecimal(value.toString()).stripTrailingZeros())
                .toList();
    }
}
