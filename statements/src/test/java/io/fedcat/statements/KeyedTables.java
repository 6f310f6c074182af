package io.fedcat.statements;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SetBadRecords;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.BadRecords;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.scan.verify.Verifier;
import io.fedcat.stores.Stores;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.bad.Sweep;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.publish.Publisher;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a catalog, and a table on a local log of two lanes. */
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
abstract class KeyedTables {
    static final TableName TABLE = TableName.parse("port.loads");
    static final UpsertSpec ORDERED = new UpsertSpec(List.of("seq"), null, 0);
    static final UpsertSpec DEBEZIUM = new UpsertSpec(List.of("seq"), Upsert.Format.DEBEZIUM, 0);

    @TempDir
    Path dir;

    private LocalCluster cluster;
    FedcatClient client;
    final Stores stores = new Stores();
    final SqlEngine engine = new SqlEngine(stores);
    Statements statements;
    int lanes = 2;

    /** It keeps its index from one round to the next. */
    Publisher publisher;

    @BeforeEach
    void start() {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .level(foundedAt())
                .retention(Duration.ofSeconds(1))
                .inMemory()
                .start();
        client = FedcatClient.connect(cluster.clientOptions());
        statements = new Statements(client, stores, "ana");
        publisher = new Publisher(context().withSegmenting(Segmenting.ALWAYS), "log", Duration.ZERO);
    }

    @AfterEach
    void stop() {
        try (LocalCluster nodes = cluster;
                FedcatClient open = client;
                Stores own = stores) {
            publisher.close();
        }
    }

    FormatLevel foundedAt() {
        return FormatLevel.NEWEST;
    }

    static String put(int id, int seq, String status) {
        return "{\"id\":%s,\"seq\":%s,\"status\":\"%s\"}".formatted(id, seq, status);
    }

    static String delete(int id, int seq) {
        return "{\"id\":%s,\"seq\":%s,\"fedcat:op\":\"d\"}".formatted(id, seq);
    }

    static String envelope(String op, int id, int lsn, String status) {
        String row = "{\"id\":%s,\"status\":\"%s\"}".formatted(id, status);
        return "{\"before\":%s,\"after\":%s,\"source\":{\"lsn\":%s},\"op\":\"%s\"}"
                .formatted(op.equals("d") ? row : null, op.equals("d") ? null : row, lsn, op);
    }

    static String committedAfter(int lsn, String envelope) {
        return envelope.replace("\"lsn\"", "\"sequence\":\"[\\\"%s\\\",\\\"0\\\"]\",\"lsn\"".formatted(lsn));
    }

    void create(@Nullable UpsertSpec upsert) {
        save(new CreateTable(
                TABLE,
                List.of(
                        new ColumnSpec("id", ColumnType.parse("int"), true),
                        new ColumnSpec("seq", ColumnType.parse("long"), false),
                        new ColumnSpec("status", ColumnType.parse("string"), false)),
                List.of(
                        log(upsert),
                        SourceSpec.files("files", dir.resolve("files").toString())),
                upsert));
    }

    SourceSpec log(@Nullable UpsertSpec upsert) {
        Map<String, String> mapping = DEBEZIUM.equals(upsert) ? Map.of("seq", "source.lsn") : Map.of();
        return new SourceSpec(
                "log", SourceKind.LOG, dir.resolve("log").toString(), lanes, LaneVector.EMPTY, null, 0, mapping);
    }

    void send(String... records) {
        append(0, List.of(records));
        publish(publisher);
    }

    void append(int lane, List<String> records) {
        Table table = table();
        stores.join(table, table.source("log"), table.schema().id());
        stores.log(table, table.source("log"))
                .append(lane, records.stream().map(text -> text.getBytes(UTF_8)).toList());
    }

    static void publish(Publisher one) {
        try {
            one.drain();
        } finally {
            one.standDown();
        }
    }

    void moveAndFold() {
        String from = "log";
        new Mover(context(), Route.of(from, "files").every(Duration.ZERO).lanesPerHandOff(Integer.MAX_VALUE)).drain();
        new Folder(context(), "files", Duration.ZERO, Folder.DEFAULT_TARGET_BYTES).drain();
    }

    List<String> rows() {
        return query("SELECT id || ':' || status FROM @ ORDER BY id");
    }

    void assertVerified() {
        assertThat(Verifier.verify(stores, table()).findings()).isEmpty();
    }

    void alter(SchemaEdit edit) {
        save(new Alter(TABLE, table().schema().id(), List.of(edit)));
    }

    void save(Change... changes) {
        client.submit(Commit.of("ana", changes)).join().orThrow();
    }

    Table table() {
        return client.cut(TABLE).join().table();
    }

    WorkerContext context() {
        return WorkerContext.of(client, stores, TABLE, "worker").withListener(event -> {});
    }

    void sql(String statement) {
        statements.execute(statement.replace("@", TABLE.toString()));
    }

    void setAsideBadRecords() {
        save(new SetBadRecords(TABLE, table().schema().id(), "log", BadRecords.SET_ASIDE));
    }

    /** Takes the step that a stopped lane names, and publishes. */
    void acceptDoubts() {
        assertThat(publisher.obstacle().orElseThrow()).contains("is in doubt", "bad-records port.loads --set-aside");
        Sweep.run(context());
        publisher.close();
        send();
        assertThat(publisher.obstacle()).isEmpty();
    }

    /** The first column of an answer, as text. */
    List<String> query(String text) {
        return engine.query(text.replace("@", TABLE.toString()), CutSource.newest(client)).toList().stream()
                .map(row -> String.valueOf(row.get(0)))
                .toList();
    }
}
