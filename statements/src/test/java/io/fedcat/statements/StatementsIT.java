package io.fedcat.statements;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.recovery.purge.Purge;
import io.fedcat.scan.verify.Verifier;
import io.fedcat.stores.Stores;
import io.fedcat.workers.Patience;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import io.fedcat.workers.edit.EditTurn;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.render.Renderer;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each statement also runs on a table of DuckDB's own, and the two must stay equal. */
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class StatementsIT {
    private static final TableName TABLE = TableName.parse("port.loads");
    private static final TableName ROUTES = TableName.parse("port.routes");
    private static final String ALL = "SELECT CAST(loads AS varchar) FROM port.loads ORDER BY 1";

    @TempDir
    private Path dir;

    private LocalCluster cluster;
    private FedcatClient client;
    private final Stores stores = new Stores();
    private final SqlEngine engine = new SqlEngine(stores);
    private Statements statements;
    private Connection model;

    /** The ids from 0 are in the files, those from 100 in the row store, and those from 200 to 299 in the log. */
    @BeforeEach
    void start() throws SQLException {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .retention(Duration.ofSeconds(1))
                .inMemory()
                .start();
        client = FedcatClient.connect(cluster.clientOptions());
        statements = new Statements(client, stores, "ana");
        List<ColumnSpec> columns = Stream.of(
                        "id long",
                        "status string",
                        "kg decimal(9,2)",
                        "seen timestamptz",
                        "tag uuid",
                        "raw binary",
                        "due time",
                        "heat float")
                .map(column -> column.split(" ", -1))
                .map(words -> new ColumnSpec(words[0], ColumnType.parse(words[1]), words[0].equals("id")))
                .toList();
        client.submit(Commit.of(
                        "ana",
                        new CreateTable(
                                TABLE,
                                columns,
                                List.of(
                                        SourceSpec.log("log", dir.resolve("log").toString(), 3),
                                        SourceSpec.rows(
                                                "rows", dir.resolve("rows").toString(), 2),
                                        SourceSpec.files(
                                                "files", dir.resolve("files").toString())))))
                .join()
                .orThrow();
        model = DriverManager.getConnection("jdbc:duckdb:");
        inModel(
                "CREATE SCHEMA port; CREATE TABLE port.loads (id bigint, status varchar, kg decimal(9,2), seen timestamptz, tag uuid, raw blob, due time, heat float)");
        inModel("INSERT INTO port.loads (id, status, kg) SELECT i, 'secret-' || i, i % 7 FROM range(300) t(i)");
        ingest("log", 0);
        move("log");
        ingest("rows", 100);
        ingest("log", 200);
    }

    @AfterEach
    void stop() throws SQLException {
        try (LocalCluster nodes = cluster;
                FedcatClient open = client;
                Stores own = stores) {
            model.close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void statementsDoWhatTheyDoToATableOfDuckDbs(boolean cached) throws SQLException {
        if (cached) {
            new Renderer(context(), Duration.ZERO).drain();
        }
        for (String sql : List.of(
                "DELETE FROM port.loads WHERE id = 7",
                "delete from port.loads where id in (7, 8, 108, 208);",
                "UPDATE port.loads SET status = 'lost; WHERE '' /*', kg = kg * 1.005 WHERE id % 10 = 1 -- all stores",
                "UPDATE port.loads l SET seen = '2026-01-02 03:04:05.678901+01', tag = '00000000-0000-0000-0000-0000000000ff', raw = '\\xFF\\x00'::blob,"
                        + " due = '23:59:59.999999', heat = 0.1 WHERE l.id % 50 = 2",
                "UPDATE \"port\".\"loads\" SET \"STATUS\" = (seen IS DISTINCT FROM NULL)::varchar || [1, 2][2], kg = DEFAULT /* a /* nested */ WHERE */ WHERE loads.id % 25 = 2",
                "INSERT INTO port.loads (status, id) VALUES ($$it's$$, 1000), (NULL, 1001)",
                "INSERT INTO port.loads SELECT * REPLACE (id + 2000 AS id) FROM port.loads WHERE id % 25 = 2",
                "INSERT INTO port.loads BY NAME SELECT 3.5 AS kg, 5000 AS id",
                "WITH heavy AS (SELECT id FROM port.loads WHERE kg = 6) UPDATE port.loads SET id = loads.id + 10000 FROM heavy WHERE heavy.id = loads.id",
                "DELETE FROM port.loads AS a USING port.loads AS b WHERE a.kg = b.kg AND a.id > b.id + 280",
                "DELETE FROM port.loads WHERE id IN (SELECT id FROM (SELECT * FROM port.loads EXCEPT SELECT * FROM port.loads WHERE id > 5))",
                "UPDATE port.loads SET kg = (SELECT max(kg) FROM port.loads) + 1",
                "DELETE FROM port.loads WHERE false",
                "DELETE FROM port.loads")) {
            assertThat(Statements.isStatement(sql)).as(sql).isTrue();
            assertThat(statements.execute(sql).rows()).as(sql).isEqualTo(inModel(sql));
            assertEqual(sql);
        }
        assertThat(Verifier.verify(stores, client.cut(TABLE).join().table()).findings())
                .isEmpty();
    }

    @Test
    void anOlderCutKeepsItsRowsBetweenQueriesOfNewerOnes() {
        move("log");
        statements.execute("INSERT INTO port.loads (id, kg) SELECT i, i % 7 FROM range(1000, 21000) t(i)");
        String sums = "SELECT count(*), sum(id), (SELECT sum(id) FROM %1$s WHERE kg = 3) FROM %1$s";
        CutSource whole = CutSource.of(client.cut(TABLE).join().cut());
        List<CutSource> cuts = new ArrayList<>();
        for (int digit = 0; digit < 5; digit++) {
            statements.execute("DELETE FROM port.loads WHERE id % 10 = " + digit);
            cuts.add(CutSource.of(client.cut(TABLE).join().cut()));
        }

        for (int digit : List.of(0, 1, 4, 2, 3, 0, 4)) {
            assertThat(engine.query(sums.formatted(TABLE), cuts.get(digit)).toList())
                    .isEqualTo(engine.query(sums.formatted("(FROM port.loads WHERE id % 10 > " + digit + ")"), whole)
                            .toList());
        }
    }

    @Test
    void aWrongStatementChangesNothing() throws SQLException {
        long version = client.clock().join().version();
        Map.ofEntries(
                        Map.entry("DELETE FROM port.loads WHERE", "expected more after WHERE"),
                        Map.entry("DELETE FROM port.loads WHER id = 7", "at most an alias"),
                        Map.entry("DELETE FROM port.loads WHERE id = 7) OR (true", "opening bracket"),
                        Map.entry("DELETE FROM port.loads WHERE id = 7; DELETE FROM port.loads", "one statement"),
                        Map.entry("DELETE FROM port.loads WHERE status = 'open", "end of the string"),
                        Map.entry("DELETE FROM loads", "namespace.name"),
                        Map.entry("DELETE FROM port.loads RETURNING id", "RETURNING"),
                        Map.entry("UPDATE port.loads SET colour = 1", "colour"),
                        Map.entry("UPDATE port.loads SET kg = 1, kg = 2", "found two"),
                        Map.entry("UPDATE port.loads SET kg = max(kg)", ""),
                        Map.entry("UPDATE port.loads SET id = NULL WHERE id = 250", "a value for the key"),
                        Map.entry("UPDATE port.loads SET kg = status", "secret"),
                        Map.entry("UPDATE port.loads SET kg = i FROM range(2) t(i)", "several times"),
                        Map.entry("INSERT INTO port.loads VALUES (1)", "expected 8 values"),
                        Map.entry("INSERT INTO port.loads (id) VALUES (1, 2)", "expected 1 values"),
                        Map.entry("INSERT INTO port.loads (id) VALUES (1) ON CONFLICT DO NOTHING", "ON CONFLICT"))
                .forEach((sql, cause) -> assertThatThrownBy(() -> statements.execute(sql))
                        .as(sql)
                        .hasMessageContaining(cause));
        assertThat(client.clock().join().version()).isEqualTo(version);
        assertThat(Statements.isStatement("WITH update AS (SELECT 1) SELECT (1) AS delete, 'INSERT' FROM update"))
                .isFalse();
    }

    @Test
    void aDeletedValueMakesNoQueryFail() {
        statements.execute(
                "INSERT INTO port.loads (id, status) SELECT i, CASE WHEN i = 1005 THEN 'bad' ELSE i::varchar END FROM range(1000, 9000) t(i)");
        statements.execute("DELETE FROM port.loads WHERE id < 1000 OR id % 1005 = 0");

        for (String condition : List.of(
                "status::int > 0",
                "id >= 0 AND status::int > 0",
                "status::int + id > 0",
                "status::int IN (SELECT i FROM range(9000) t(i))")) {
            assertThat(engine.query("SELECT count(*) FROM port.loads WHERE " + condition, CutSource.newest(client))
                            .toList())
                    .as(condition)
                    .containsExactly(List.of(7992L));
        }
    }

    @Test
    void noIncrementIsLostToARivalOrAMover() throws SQLException {
        String sql = "UPDATE port.loads SET kg = kg + 1 WHERE id IN (1, 101, 201)";
        List<CompletableFuture<?>> work = new ArrayList<>();
        for (int i = 0; i < 6; i++) {
            work.add(CompletableFuture.runAsync(() -> statements.execute(sql), task -> new Thread(task).start()));
            inModel(sql);
        }
        move("log");
        move("rows");
        work.forEach(CompletableFuture::join);
        assertEqual(sql);
    }

    @Test
    void aPurgeErasesTheBytesOnceTheRowsHaveMoved() throws SQLException, IOException {
        new Renderer(context(), Duration.ZERO).drain();
        String sql = "DELETE FROM port.loads WHERE id IN (17, 117, 217)";
        statements.execute(sql);
        inModel(sql);
        Purge purge = new Purge(context());
        assertThat(purge.round().stuck()).hasSize(2).allMatch(what -> what.contains("fedcat mover"));
        assertThat(secretsInFiles()).isPositive();

        move("log");
        move("rows");
        purgeUntilComplete();

        assertThat(secretsInFiles()).isZero();
        assertEqual(sql);
    }

    @Test
    void aPurgeErasesWhatACorrectionInPlaceDeleted() throws SQLException {
        new Renderer(context(), Duration.ZERO).drain();
        new Corrector(context(), "rows").apply(List.of(Correction.deletion(Map.of("id", 117L))));
        inModel("DELETE FROM port.loads WHERE id = 117");

        purgeUntilComplete();

        assertThat(secretsInFiles()).as("only the two rows that live").isEqualTo(2);
        assertEqual("the purge");
    }

    @Test
    void aDeletedRecordThatDoesNotFitStopsNobody() throws SQLException {
        Table table = new TableClient(context()).table();
        stores.log(table, table.source("log")).append(0, List.of("{\"id\": 999, \"kg\": \"heavy\"}".getBytes(UTF_8)));
        ingest("log", 300);
        inModel("INSERT INTO port.loads (id, status, kg) SELECT i, 'secret-' || i, i % 7 FROM range(300, 400) t(i)");
        assertThatThrownBy(() -> assertEqual("a bad record")).hasStackTraceContaining("does not fit");

        statements.execute("DELETE FROM port.loads WHERE id = 999");

        assertEqual("its deletion");
        move("log");
        purgeUntilComplete();
        assertEqual("the move");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM port.loads WHERE id % 100 = 7",
                "UPDATE port.loads SET kg = 1.5 WHERE id % 100 = 7",
                "INSERT INTO port.loads (id, kg, seen) VALUES (300, 1.5, '2026-01-02 03:04:05Z')"
            })
    void changesOfOtherColumnsDoNotMakeAStatementRunAgain(String sql) throws SQLException {
        alter(
                new SchemaEdit.Add("n", ColumnType.parse("int")),
                new SchemaEdit.Add("fee", ColumnType.parse("decimal(9,2)")));
        String fill = "UPDATE port.loads SET heat = 0.1, n = id, fee = 1.25, due = '01:02:03' WHERE id < 150";
        statements.execute(fill);
        inModel("ALTER TABLE port.loads ADD n int; ALTER TABLE port.loads ADD fee decimal(9,2); " + fill);
        AtomicInteger runs = new AtomicInteger();
        statements.execute(sql, query -> {
            assertThat(runs.incrementAndGet()).isOne();
            alter(new SchemaEdit.Add("extra", ColumnType.parse("long")), new SchemaEdit.Rename("heat", "warmth"));
            alter(
                    new SchemaEdit.Drop("status"),
                    new SchemaEdit.Widen("warmth", ColumnType.parse("double")),
                    new SchemaEdit.Widen("n", ColumnType.parse("long")),
                    new SchemaEdit.Widen("fee", ColumnType.parse("decimal(30,2)")));
            if (!sql.startsWith("UPDATE")) {
                alter(new SchemaEdit.Remap("raw", "log", "other"));
            }
        });

        inModel(sql);
        inModel("ALTER TABLE port.loads ADD extra bigint; ALTER TABLE port.loads RENAME heat TO warmth");
        inModel("ALTER TABLE port.loads DROP status; ALTER TABLE port.loads ALTER warmth TYPE double");
        assertEqual(sql);
    }

    @Test
    void aStatementFailsIfAColumnThatItNamesIsDroppedMeanwhile() {
        assertThatThrownBy(() -> statements.execute(
                        "DELETE FROM port.loads WHERE \"Heat\" IS NULL", query -> alter(new SchemaEdit.Drop("heat"))))
                .isInstanceOf(QueryException.class)
                .hasMessageContaining("Heat");
    }

    /** A rival changes the row during each scan, unless the edit claim keeps it out. */
    @Test
    void aStatementWhoseScanLooksLikeAHangGetsALongerTurn() throws SQLException {
        WorkerContext hasty = context().withPatience(Duration.ofSeconds(1));
        Statements slow = new Statements(client, engine, table -> hasty.withClaimTtl(Duration.ofSeconds(3)));
        String sql = "UPDATE port.loads SET kg = kg + 1 WHERE id = 1";
        AtomicInteger runs = new AtomicInteger();
        slow.execute(sql, query -> {
            Duration time = Duration.ofSeconds(runs.incrementAndGet() < 3 ? 120 : 14);
            for (Patience scan = new Patience(time); scan.pause(); LockSupport.parkNanos(1_000_000_000)) {
                if (CompletableFuture.supplyAsync(() -> runUnlessClaimed(sql)).join()) {
                    return;
                }
            }
        });
        assertThat(runs).hasValueGreaterThanOrEqualTo(3);
        inModel(sql.replace("+ 1", "+ " + runs));
        assertEqual(sql);
    }

    private boolean runUnlessClaimed(String sql) {
        Optional<Turn> free = Turn.tryTake(context(), "files", ClaimKind.EDIT, LaneSet.NONE);
        free.ifPresent(turn -> {
            turn.close();
            statements.execute(sql);
        });
        return free.isPresent();
    }

    @Test
    void anUpdateKeepsTheValuesThatALaterColumnShows() {
        AtomicInteger runs = new AtomicInteger();
        Table table = new TableClient(context()).table();
        stores.log(table, table.source("log")).append(0, List.of("{\"id\": 999, \"old\": 5}".getBytes(UTF_8)));
        ingest("log", 300);

        statements.execute("UPDATE port.loads SET kg = 1 WHERE id = 999", query -> {
            if (runs.getAndIncrement() == 0) {
                alter(
                        new SchemaEdit.Add("extra", ColumnType.parse("long")),
                        new SchemaEdit.Remap("extra", "log", "old"));
            }
        });

        assertThat(engine.query("SELECT extra FROM port.loads WHERE id = 999 AND kg = 1", CutSource.newest(client))
                        .toList())
                .containsExactly(List.of(5L));
    }

    @Test
    void anUpdateSucceedsThoughAnotherColumnIsRenamedBeforeEachCut() {
        AtomicInteger renames = new AtomicInteger();
        alter(new SchemaEdit.Rename("heat", "heat0"));
        CutSource changing = tables -> {
            alter(new SchemaEdit.Rename("heat" + renames.get(), "heat" + renames.incrementAndGet()));
            return CutSource.newest(client).take(tables);
        };

        assertThat(new Statements(changing, engine, table -> context())
                        .execute("UPDATE port.loads SET kg = 1 WHERE id = 1")
                        .rows())
                .isOne();
    }

    @Test
    void anInsertReadsAndFillsTheColumnsOfOneCut() {
        alter(new SchemaEdit.Add("a", ColumnType.parse("long")), new SchemaEdit.Add("b", ColumnType.parse("long")));
        statements.execute("INSERT INTO port.loads (id, a, b) VALUES (300, 5, 5000)");
        for (int cut = 1; cut <= 4; cut++) {
            alteringBefore(
                            cut,
                            new SchemaEdit.Rename("a", "c"),
                            new SchemaEdit.Rename("b", "a"),
                            new SchemaEdit.Rename("c", "b"))
                    .execute("INSERT INTO port.loads (id, a) SELECT id + %s, a FROM port.loads WHERE id = 300"
                            .formatted(cut));

            assertThat(engine.query(
                                    "SELECT count(DISTINCT a), count(DISTINCT b) FROM port.loads",
                                    CutSource.newest(client))
                            .toList())
                    .containsExactly(List.of(1L, 1L));
        }
    }

    @Test
    void anInsertByNameTakesNamesAndValuesFromOneCut() {
        createRoutes("routes", "a", "b");
        alter(new SchemaEdit.Add("a", ColumnType.parse("string")), new SchemaEdit.Add("b", ColumnType.parse("string")));
        statements.execute("INSERT INTO port.loads (id, a, b) VALUES (300, 'Santos', 'Busan')");
        for (int cut = 4; cut >= 1; cut--) {
            alteringBefore(cut, new SchemaEdit.Drop("a"), new SchemaEdit.Add("a", ColumnType.parse("string")))
                    .execute("INSERT INTO port.routes BY NAME SELECT COLUMNS('^[ab]$') FROM port.loads WHERE id = 300");
        }

        assertThat(engine.query("SELECT b, count(*) FROM port.routes GROUP BY b", CutSource.newest(client))
                        .toList())
                .containsExactly(List.of("Busan", 4L));
    }

    @Test
    void valuesThatAreNamedAsOtherColumnsAreNotTakenByPlace() {
        createRoutes("routes", "origin", "destination");
        String bulk = "INSERT INTO port.routes VALUES (?, ?)";
        List<String> swapped = List.of("Destination", "origin");

        assertThatThrownBy(() -> statements.requireInOrder(bulk, swapped))
                .hasMessageContaining("found 'Destination' in the place of 'origin'");
        statements.requireInOrder(bulk, List.of("origin", "destination"));
        statements.requireInOrder(bulk, List.of("from", "to"));
        statements.requireInOrder("INSERT INTO port.routes VALUES ($2, $1)", swapped);
        statements.requireInOrder("INSERT INTO port.routes (destination, origin) VALUES (?, ?)", swapped);
    }

    @Test
    void aPreparedInsertDoesNotFillANewTableOfTheSameName() {
        String sql = "INSERT INTO port.routes VALUES ('Santos', 'Busan')";
        createRoutes("first", "origin", "destination");
        String target = statements.prepare(sql).target();
        long schema = new TableClient(WorkerContext.of(client, stores, ROUTES, "ana"))
                .table()
                .schema()
                .id();
        client.submit(Commit.of("ana", new DropTable(ROUTES, schema))).join().orThrow();
        createRoutes("second", "destination", "origin");

        assertThatThrownBy(() -> statements.executeBatch(sql, target, List.of(List.of()), saved -> {}))
                .hasMessageContaining("Prepare it again");
        assertThat(statements.executeBatch(sql, statements.prepare(sql).target(), List.of(List.of()), saved -> {}))
                .isOne();
    }

    @Test
    void aStatementWaitsForAnEditorThatOutlastsItsPatience() {
        Statements impatient = new Statements(client, engine, table -> context().withPatience(Duration.ofSeconds(2)));
        EditTurn other = EditTurn.await(context(), new TableClient(context()).table());
        AtomicInteger runs = new AtomicInteger();

        Statements.Result result = impatient.execute("INSERT INTO port.loads (id) VALUES (300)", query -> {
            if (runs.incrementAndGet() == 2) {
                other.close();
            }
        });

        assertThat(result.rows()).isOne();
    }

    @Test
    void aStatementOutlastsChangesOfAColumnThatItNames() {
        SchemaEdit add = new SchemaEdit.Add("a", ColumnType.parse("long"));
        alter(add);
        Statements impatient = new Statements(client, engine, table -> context().withPatience(Duration.ofMillis(1)));
        AtomicInteger runs = new AtomicInteger();

        impatient.execute("INSERT INTO port.loads (id, a) VALUES (300, 5)", query -> {
            if (runs.incrementAndGet() <= 12) {
                alter(new SchemaEdit.Drop("a"));
                alter(add);
            }
        });

        assertThat(engine.query("SELECT a FROM port.loads WHERE id = 300", CutSource.newest(client))
                        .toList())
                .containsExactly(List.of(5L));
    }

    @Test
    void aCorrectionWaitsForAnEditorOfItsOwnName() {
        Corrector namesake = new Corrector(context().withPatience(Duration.ofSeconds(2)), "rows");
        try (EditTurn editing = EditTurn.await(context(), new TableClient(context()).table())) {
            assertThatThrownBy(() -> namesake.apply(List.of(Correction.deletion(Map.of("id", 117L)))))
                    .hasMessageContaining("token " + editing.token());
        }
    }

    private void createRoutes(String directory, String... names) {
        List<ColumnSpec> columns = Stream.of(names)
                .map(name -> new ColumnSpec(name, ColumnType.parse("string"), false))
                .toList();
        SourceSpec files = SourceSpec.files("files", dir.resolve(directory).toString());
        client.submit(Commit.of("ana", new CreateTable(ROUTES, columns, List.of(files))))
                .join()
                .orThrow();
    }

    /** @param cut counts from 1 */
    private Statements alteringBefore(int cut, SchemaEdit... edits) {
        AtomicInteger taken = new AtomicInteger();
        CutSource changing = tables -> {
            if (taken.incrementAndGet() == cut) {
                Stream.of(edits).forEach(this::alter);
            }
            return CutSource.newest(client).take(tables);
        };
        return new Statements(changing, engine, table -> WorkerContext.of(client, stores, table, "ana"));
    }

    private void alter(SchemaEdit... edits) {
        TableClient catalog = new TableClient(context());
        catalog.save(List.of(new Alter(TABLE, catalog.table().schema().id(), List.of(edits))));
    }

    private void purgeUntilComplete() {
        Purge purge = new Purge(context());
        Purge.Report report = purge.round();
        for (Patience patience = new Patience(Duration.ofMinutes(1)); !report.isComplete() && patience.pause(); ) {
            report = purge.round();
        }
        assertThat(report.waiting()).isEmpty();
        assertThat(report.stuck()).isEmpty();
    }

    private long secretsInFiles() throws SQLException {
        try (PreparedStatement query = model.prepareStatement(
                "SELECT count(*) FROM read_parquet(?, union_by_name = true) WHERE status IN ('secret-17', 'secret-117', 'secret-217')")) {
            query.setString(1, dir.resolve("files") + "/**/*.parquet");
            try (ResultSet count = query.executeQuery()) {
                count.next();
                return count.getLong(1);
            }
        }
    }

    private void assertEqual(String after) throws SQLException {
        List<Object> expected = new ArrayList<>();
        try (PreparedStatement query = model.prepareStatement(ALL);
                ResultSet rows = query.executeQuery()) {
            while (rows.next()) {
                expected.add(rows.getString(1));
            }
        }
        assertThat(engine.query(ALL, CutSource.newest(client)).toList())
                .as(after)
                .extracting(row -> row.get(0))
                .isEqualTo(expected);
        assertThat(engine.query("SELECT count(*) FROM port.loads", CutSource.newest(client))
                        .toList())
                .as(after)
                .containsExactly(List.of((long) expected.size()));
    }

    private long inModel(String sql) throws SQLException {
        try (java.sql.Statement statement = model.createStatement()) {
            return statement.executeUpdate(sql);
        }
    }

    private void ingest(String source, long first) {
        new Ingester(context(), source)
                .write(LongStream.range(first, first + 100)
                        .mapToObj(id -> Map.<String, Object>of("id", id, "status", "secret-" + id, "kg", id % 7))
                        .toList());
    }

    private void move(String from) {
        new Mover(context(), Route.of(from, "files").every(Duration.ZERO).lanesPerHandOff(Integer.MAX_VALUE)).drain();
    }

    private WorkerContext context() {
        return WorkerContext.of(client, stores, TABLE, "worker");
    }
}
