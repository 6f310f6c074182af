package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fedcat.cli.FaultyBucket.Fault;
import io.fedcat.client.ClientOptions;
import io.fedcat.engines.rest.IcebergRestServer;
import io.fedcat.engines.rest.Listener;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the front asks of a bucket, and the scans that it plans, as Iceberg's own client sees them. */
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class FrontRequestsIT extends OnAFaultyBucket {
    private static final Map<String, String> PLANNING = Map.of("header.fedcat-planning", "front");

    private final String name = "t" + UUID.randomUUID().toString().replace("-", "");
    private final String table = "shop." + name;
    private final List<AutoCloseable> open = new ArrayList<>();
    private IcebergRestServer front;

    @BeforeEach
    void createATableWithAFile() throws IOException {
        String definition = """
                {table: %s, columns: [{name: id, type: long}, {name: weight, type: double}],
                 sources: [{name: log, kind: log, location: '%s', lanes: 1}, {name: files, kind: files, location: 's3://lake/%s/files'}]}
                """.formatted(table, dir.resolve(name), name);
        run("table create -f", Files.writeString(dir.resolve(name + ".yaml"), definition))
                .text();
        ingest(1, 2, 3);
        move();
        front = startFront();
    }

    @AfterEach
    void closeAll() throws Exception {
        for (int i = open.size() - 1; i >= 0; i--) {
            open.get(i).close();
        }
    }

    @Test
    void aPollOfAQuietTableTakesFourWritesIfItHasChangedAndOtherwiseNone() throws IOException {
        RESTCatalog iceberg = connect(front, Map.of());
        ingest(4);
        load(iceberg);

        for (int id = 5; id <= 7; id++) {
            ingest(id);
            bucket.takeRequests();
            Table changed = load(iceberg);
            assertThat(bucket.takeRequests())
                    .doesNotContain("LIST")
                    .filteredOn("PUT"::equals)
                    .hasSize(4);

            load(iceberg);
            assertThat(bucket.takeRequests()).doesNotContain("LIST", "PUT");
            assertThat(liveRows(changed, Expressions.alwaysTrue())).isEqualTo(id);
        }
    }

    @Test
    void aQuietTablesNewestFileHasNoDeadRowAndIsWrittenAgainOnceItIsGone() throws IOException {
        RESTCatalog iceberg = connect(front, Map.of());
        ingest(4, 5, 6);
        delete(5);
        assertThat(tasks(load(iceberg), Expressions.greaterThan("id", 3)))
                .singleElement()
                .matches(
                        task -> task.file().recordCount() == 2 && task.deletes().isEmpty());

        bucket.deleteAll(name + "/", "/cache/");

        assertThat(liveRows(load(iceberg), Expressions.alwaysTrue())).isEqualTo(5);
    }

    @Test
    void aStoreThatIsOutOfReachGives503AndOneThatRefusesDoesNot() throws Exception {
        bucket.goDown(name);
        assertThat(send(request("").build()).statusCode()).isEqualTo(503);

        bucket.fail(name, 1, Fault.REFUSAL);
        assertThat(send(request("").build()).statusCode()).isEqualTo(500);

        bucket.heal(name);
        assertThat(send(request("").build()).statusCode()).isEqualTo(200);
    }

    @Test
    void aPlanShowsTheVersionThatWasLoadedOnAnyFront() throws Exception {
        RESTCatalog iceberg = connect(front, PLANNING);
        for (int busy = 0; busy < 40; busy++) {
            load(iceberg);
        }
        List<Table> loaded = new ArrayList<>();
        for (int id = 4; id <= 7; id++) {
            ingest(id, 100 + id);
            delete(id - 3);
            loaded.add(load(iceberg));
            if (id == 5) {
                move();
            }
        }
        IcebergRestServer another = startFront();

        for (int i = 0; i < loaded.size(); i++) {
            long version = loaded.get(i).currentSnapshot().snapshotId();
            assertThat(liveRows(loaded.get(i), Expressions.alwaysTrue())).isEqualTo(4 + i);
            assertThat(rowsPlannedBy(another, version)).isEqualTo(4 + i);
        }
    }

    @Test
    void aPlanLeavesOutOnlyFilesThatCannotMatch() throws IOException {
        ingest(10, 11);
        move();
        ingest(20);
        Table planned = load(connect(front, PLANNING));

        assertThat(liveRows(planned, Expressions.equal("id", 11))).isEqualTo(2);
        assertThat(liveRows(planned, Expressions.in("id", 2, 20))).isEqualTo(4);
        assertThat(liveRows(planned, Expressions.not(Expressions.lessThan("id", 12))))
                .isEqualTo(1);
        assertThat(liveRows(planned, Expressions.greaterThan("id", 20))).isZero();
        assertThat(liveRows(planned, Expressions.or(Expressions.equal("id", 20), Expressions.equal("weight", 0.0))))
                .isEqualTo(6);
    }

    @Test
    void aScanThatCannotBePlannedRightlyIsRefused() throws Exception {
        Table planned = load(connect(front, PLANNING));
        assertThatThrownBy(() -> planned.newScan().planFiles()).hasMessageContaining("names its one snapshot");

        for (String body : List.of("", "[", "{\"snapshot-id\":999999}", "{\"snapshot-id\":-1}", "{\"filter\":7}")) {
            assertThat(send(request("/plan")
                                    .POST(HttpRequest.BodyPublishers.ofString(body))
                                    .build())
                            .statusCode())
                    .as(body)
                    .isEqualTo(422);
        }
        assertThat(send(request("").header("fedcat-planning", "front").build()).body())
                .contains("Iceberg's Java library");
    }

    private long rowsPlannedBy(IcebergRestServer server, long version) throws IOException, InterruptedException {
        HttpResponse<String> reply = send(request(server, "/plan")
                .header("fedcat-format-version", "3")
                .POST(HttpRequest.BodyPublishers.ofString("{\"snapshot-id\":%s}".formatted(version)))
                .build());
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        JsonNode plan = new ObjectMapper().readTree(reply.body());
        return rowsIn(plan.get("file-scan-tasks")) - rowsIn(plan.get("delete-files"));
    }

    private static long rowsIn(JsonNode files) {
        return files.findValues("record-count").stream()
                .mapToLong(JsonNode::asLong)
                .sum();
    }

    private static long liveRows(Table loaded, Expression filter) throws IOException {
        long rows = 0;
        for (FileScanTask task : tasks(loaded, filter)) {
            assertThat(loaded.io().newInputFile(task.file().location()).getLength())
                    .isEqualTo(task.file().fileSizeInBytes());
            rows += task.file().recordCount();
            for (DeleteFile deletes : task.deletes()) {
                assertThat(loaded.io().newInputFile(deletes.location()).exists())
                        .isTrue();
                rows -= deletes.recordCount();
            }
        }
        return rows;
    }

    private static List<FileScanTask> tasks(Table loaded, Expression filter) throws IOException {
        List<FileScanTask> all = new ArrayList<>();
        try (CloseableIterable<FileScanTask> tasks = loaded.newScan()
                .useSnapshot(loaded.currentSnapshot().snapshotId())
                .filter(filter)
                .planFiles()) {
            tasks.forEach(all::add);
        }
        return all;
    }

    private Table load(RESTCatalog iceberg) {
        return iceberg.loadTable(TableIdentifier.parse(table));
    }

    private IcebergRestServer startFront() throws IOException {
        Stores stores = new Stores(StoreSettings.ofThisProcess());
        open.add(stores);
        IcebergRestServer started = new IcebergRestServer(
                ClientOptions.parse(cluster.catalogUrl()), stores, new Listener("127.0.0.1", 0, null, false));
        open.add(started);
        return started;
    }

    private RESTCatalog connect(IcebergRestServer server, Map<String, String> more) {
        Map<String, String> settings = new HashMap<>(bucketsSettings());
        settings.putAll(more);
        settings.put("uri", server.url());
        settings.put("io-impl", "org.apache.iceberg.aws.s3.S3FileIO");
        RESTCatalog catalog = new RESTCatalog();
        catalog.initialize("fedcat", settings);
        open.add(catalog);
        return catalog;
    }

    private HttpRequest.Builder request(String more) {
        return request(front, more);
    }

    private HttpRequest.Builder request(IcebergRestServer server, String more) {
        return HttpRequest.newBuilder(URI.create(server.url() + "/v1/namespaces/shop/tables/" + name + more));
    }

    private static HttpResponse<String> send(HttpRequest request) throws IOException, InterruptedException {
        return HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
    }

    private void ingest(int... ids) throws IOException {
        String rows = Arrays.stream(ids).mapToObj(id -> id + ",1.5\n").collect(Collectors.joining());
        run("ingest " + table, Files.writeString(Files.createTempFile(dir, "rows", ".csv"), "id,weight\n" + rows))
                .text();
    }

    private void move() {
        run("mover --once --from log --to files --leave 0s " + table).text();
    }

    private void delete(int id) {
        run("sql --local", "DELETE FROM %s WHERE id = %s".formatted(table, id)).text();
    }
}
