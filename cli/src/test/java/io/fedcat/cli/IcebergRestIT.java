package io.fedcat.cli;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.Credentials;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.Directories;
import io.fedcat.local.Keyring;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.local.net.Port;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.core.cache.CacheCollector;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.ingest.Ingester;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.exceptions.ServiceUnavailableException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.rest.auth.TLSConfigurer;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Iceberg's own REST client, against a real front and a secured cluster. DuckDB reads the files that Iceberg plans. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
class IcebergRestIT {
    private static final String COLUMNS = "[{name: id, type: long, key: true}, {name: port, type: string}]";

    @TempDir
    static Path dir;

    private static LocalCluster cluster;
    private static Keyring keyring;
    private static FedcatClient client;
    private static Front front;
    private static RESTCatalog iceberg;
    private static final Stores STORES = new Stores();

    /** Makes Iceberg's client trust the cluster's authority. */
    public static final class TrustTheCluster implements TLSConfigurer {
        @Override
        public SSLContext sslContext() {
            try (InputStream pem = Files.newInputStream(keyring.authority())) {
                KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
                trusted.load(null, null);
                trusted.setCertificateEntry(
                        "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
                TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
                trust.init(trusted);
                SSLContext context = SSLContext.getInstance("TLS");
                context.init(null, trust.getTrustManagers(), null);
                return context;
            } catch (IOException | GeneralSecurityException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    @BeforeAll
    static void start() throws IOException {
        cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(3)
                .heap("256m")
                .secured()
                .retention(Duration.ofSeconds(2))
                .start();
        keyring = cluster.keyring().orElseThrow();
        client = FedcatClient.connect(cluster.clientOptions().withTimeout(Duration.ofMinutes(1)));
        SecurityConfig tls = keyring.certify("fronts", Member.parse("front@" + Port.HOST + ":1:2"));
        // The front is given the operator's key, to show that it never lends a credential of its own to a caller.
        front = new Front(
                cluster,
                "--timeout 5s --certificate %s --private-key %s %s --locations %s"
                        .formatted(tls.certificate(), tls.privateKey(), asOperator(), dir),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1");
        iceberg = connect(Map.of("token", operatorSecret()));
    }

    @AfterAll
    static void stop() throws IOException {
        iceberg.close();
        front.close();
        STORES.close();
        client.close();
        cluster.close();
    }

    @Test
    void aTableOutsideTheListIsForbidden(@TempDir Path elsewhere) throws IOException {
        Path file = Files.writeString(dir.resolve("alias.yaml"), """
                table: port.alias
                columns: [{name: id, type: long, key: true}]
                sources: [{name: log, kind: log, location: "%s", lanes: 1}]
                """.formatted(elsewhere));
        run("table create -f " + file).text();

        assertThatThrownBy(() -> load("port.alias"))
                .isInstanceOf(ForbiddenException.class)
                .hasMessageContaining("port.alias=" + elsewhere);
        run("table drop port.alias").text();
    }

    @Test
    void aSnapshotHasEveryRowOnceWhereverItIs() throws IOException {
        create("port.calls", "");
        assertThat(rows("port.calls")).isEmpty();
        ingest("port.calls", 1);
        move("port.calls", "log", "files");
        run("folder port.calls --once --locations *").text();
        ingest("port.calls", 2);
        move("port.calls", "log", "files");
        ingest("port.calls", 3, 4, 5);
        move("port.calls", "log", "rows");
        ingest("port.calls", 6);
        assertThat(rows("port.calls")).containsExactly("1 p1", "2 p2", "3 p3", "4 p4", "5 p5", "6 p6");

        Table table = load("port.calls");
        assertThat(table.currentSnapshot().snapshotId())
                .isEqualTo(cut("port.calls").changedAt());
        assertThat(table.currentSnapshot().summary()).containsEntry("total-records", "6");
        assertThat(files(table.newScan().filter(Expressions.equal("id", 6L)))).hasSize(1);
        assertThat(Path.of(metadataFile(table))).exists();

        run("correct port.calls --key id=3 --set port=Busan").text();
        run("correct port.calls --key id=4 --delete").text();
        run("schema rename-column port.calls port harbour").text();
        run("schema add-column port.calls port string").text();
        assertThat(rows("port.calls"))
                .containsExactly("1 p1 null", "2 p2 null", "3 Busan null", "5 p5 null", "6 p6 null");
        assertThat(load("port.calls").schema().columns())
                .extracting(field -> field.name())
                .containsExactly("id", "harbour", "port");
        assertThat(rows(table)).as("the earlier snapshot").hasSize(6).contains("3 p3");
    }

    @Test
    void aPlanNeedsACredentialAndItsRefusalLeavesTheConnectionUsable() throws IOException, InterruptedException {
        create("planned.calls", "");
        ingest("planned.calls", 1);
        String scan = "{\"snapshot-id\":%s}".formatted(cut("planned.calls").changedAt());
        HttpClient http = HttpClient.newBuilder()
                .sslContext(new TrustTheCluster().sslContext())
                .build();

        for (String secret : List.of("", "wrong", operatorSecret())) {
            HttpRequest request = HttpRequest.newBuilder(
                            URI.create(front.url() + "/v1/namespaces/planned/tables/calls/plan"))
                    .header("Authorization", "Bearer " + secret)
                    .POST(HttpRequest.BodyPublishers.ofString(scan))
                    .build();
            assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).statusCode())
                    .isEqualTo(secret.equals(operatorSecret()) ? 200 : 401);
        }
    }

    @Test
    void anOlderEngineGetsPositionDeletesInFormat2() throws IOException, InterruptedException {
        create("older.calls", "");
        ingest("older.calls", 1, 2, 3);
        move("older.calls", "log", "files");
        ingest("older.calls", 4);
        run("sql", "DELETE FROM older.calls WHERE id = 2").text();

        assertThat(deletesOf(Map.of())).isEqualTo("3 [PUFFIN]");
        assertThat(deletesOf(Map.of("header.fedcat-format-version", "2"))).isEqualTo("2 [PARQUET]");
        assertThat(formatFor("X-Client-Version", "Apache Iceberg 1.6.1 (commit 8e9d59d)"))
                .isEqualTo(2);
        assertThat(formatFor("User-Agent", "PyIceberg/0.9.1")).isEqualTo(2);
        assertThat(formatFor("User-Agent", "PyIceberg/0.11.1")).isEqualTo(3);
        assertThat(formatFor("User-Agent", "a stranger")).isEqualTo(2);
        assertThatThrownBy(() -> deletesOf(Map.of("header.fedcat-format-version", "1")))
                .hasMessageContaining("2 or 3");
    }

    private static int formatFor(String header, String value) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(front.url() + "/v1/namespaces/older/tables/calls"))
                .headers("Authorization", "Bearer " + operatorSecret(), header, value)
                .build();
        HttpClient http = HttpClient.newBuilder()
                .sslContext(new TrustTheCluster().sslContext())
                .build();
        return JsonUtil.parse(
                http.send(request, HttpResponse.BodyHandlers.ofString()).body(),
                reply -> reply.at("/metadata/format-version").asInt());
    }

    private static String deletesOf(Map<String, String> settings) throws IOException {
        Map<String, String> all = new HashMap<>(settings);
        all.put("token", operatorSecret());
        try (RESTCatalog engine = connect(all)) {
            Table table = engine.loadTable(TableIdentifier.parse("older.calls"));
            List<FileFormat> formats = new ArrayList<>();
            try (CloseableIterable<FileScanTask> tasks = table.newScan().planFiles()) {
                tasks.forEach(task -> task.deletes().forEach(file -> formats.add(file.format())));
            }
            return TableUtil.formatVersion(table) + " " + formats;
        }
    }

    @Test
    void theFirstLoadAfterTheCacheWasDeletedCanBeRead() throws IOException {
        create("wiped.calls", "");
        ingest("wiped.calls", 1);
        for (int moved = 0; moved < 2; moved++) {
            Directories.delete(
                    Path.of(metadataFile(load("wiped.calls"))).resolve("../..").normalize());
            assertThat(rows("wiped.calls")).containsExactly("1 p1");
            move("wiped.calls", "log", "files");
        }
    }

    @Test
    void aValueThatDoesNotFitFailsOnlyTheQueriesThatNeedItsColumn() throws IOException, SQLException {
        create("bad.calls", "");
        ingest("bad.calls", 1);
        run("schema add-column bad.calls weight string").text();
        new Ingester(WorkerContext.of(client, STORES, TableName.parse("bad.calls"), "test"), "log")
                .write(IntStream.rangeClosed(2, 20)
                        .mapToObj(id -> Map.of("id", id, "weight", "n/a"))
                        .toList());
        run("schema drop-column bad.calls weight").text();
        run("schema add-column bad.calls tons double").text();
        run("schema remap-column bad.calls tons log weight").text();

        Table table = load("bad.calls");
        String files =
                files(table.newScan()).stream().map(file -> "'" + file + "'").collect(joining(", "));
        try (Connection duckdb = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = duckdb.createStatement()) {
            ResultSet ids = sql.executeQuery("SELECT sum(id) FROM read_parquet([%s])".formatted(files));
            assertThat(ids.next()).isTrue();
            assertThat(ids.getLong(1)).isEqualTo(210);
            assertThatThrownBy(() -> sql.executeQuery("SELECT count(tons) FROM read_parquet([%s])".formatted(files)))
                    .isInstanceOf(SQLException.class);
        }
        assertThat(files(table.newScan().filter(Expressions.notNull("tons"))))
                .anyMatch(file -> file.toString().contains("do-not-fit"));
        assertThat(table.properties().get("fedcat.misfit")).contains("does not fit the schema");
    }

    @Test
    void deletedRecordsThatDoNotFitFailNoQuery() throws IOException, SQLException {
        create("mended.calls", "");
        ingest("mended.calls", 1);
        for (String field : List.of("weight", "length")) {
            run("schema add-column mended.calls %s string".formatted(field)).text();
        }
        // The first of them make the rest of their lanes stay out of the cache.
        new Ingester(WorkerContext.of(client, STORES, TableName.parse("mended.calls"), "test"), "log")
                .write(IntStream.rangeClosed(2, 60)
                        .mapToObj(id -> Map.of("id", id, id < 50 ? "weight" : "length", "n/a"))
                        .toList());
        for (String field : List.of("weight", "length")) {
            run("schema drop-column mended.calls", field).text();
            run("schema add-column mended.calls new_%s double".formatted(field)).text();
            run("schema remap-column mended.calls new_%1$s log %1$s".formatted(field))
                    .text();
        }
        assertThat(load("mended.calls").properties()).containsKey("fedcat.misfit");

        run("sql", "DELETE FROM mended.calls WHERE id >= 50").text();
        String files = files(load("mended.calls").newScan()).stream()
                .map(file -> "'" + file + "'")
                .collect(joining(", "));
        try (Connection duckdb = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = duckdb.createStatement()) {
            assertThat(sql.executeQuery("SELECT count(new_length) FROM read_parquet([%s])".formatted(files))
                            .next())
                    .isTrue();
        }

        run("sql", "DELETE FROM mended.calls WHERE id > 1").text();
        assertThat(load("mended.calls").properties()).doesNotContainKey("fedcat.misfit");
        assertThat(rows("mended.calls")).hasSize(1);
    }

    @Test
    void aRecordOfWhichNoColumnFitsFailsOnlyTheQueriesThatNeedAColumn() throws IOException {
        create("worse.calls", "");
        ingest("worse.calls", 1);
        io.fedcat.model.table.Table producer = cut("worse.calls");
        Path definition = Files.writeString(
                dir.resolve("reader.yaml"), """
                table: worse.reader
                columns: [{name: port, type: long}]
                sources: [{name: log, kind: log, lanes: 2, location: "%s"}, {name: files, kind: files, location: files}]
                """.formatted(producer.source("log").location()));
        run("table create -f", definition, "--store-dir", dir.resolve("reader")).text();
        run("publisher worse.reader --once --locations *").text();

        Table table = load("worse.reader");
        assertThat(table.currentSnapshot().summary()).containsEntry("total-records", "1");
        assertThat(table.properties().get("fedcat.misfit")).contains("does not fit the schema");
        assertThatThrownBy(() -> rows(table)).hasCauseInstanceOf(SQLException.class);
    }

    @Test
    void aColumnThatIsAddedLaterMeetsNoFieldThatOnlyTheAttachedFilesHave() throws IOException, SQLException {
        // The next column's id is 2, which in the attached files is the field that this table leaves out.
        String theirs = IcebergTables.partitionedByPort(dir.resolve("wider"));
        Path definition = Files.writeString(dir.resolve("narrow.yaml"), """
                table: attached.narrow
                columns: [{name: port, type: string}]
                sources: [{name: log, kind: log, lanes: 1, location: log}, {name: files, kind: files, location: files}]
                """);
        run("table create -f", definition, "--store-dir", dir.resolve("narrow")).text();
        run("table attach-iceberg attached.narrow", theirs).text();
        run("schema add-column attached.narrow note string").text();
        new Ingester(WorkerContext.of(client, STORES, TableName.parse("attached.narrow"), "test"), "log")
                .write(List.of(Map.of("port", "Busan", "note", "new")));
        move("attached.narrow", "log", "files");
        run("folder attached.narrow --once --locations *").text();

        assertThat(rows("attached.narrow")).containsExactly("Busan new", "Durban null", "Santos null");

        Path cold = Files.writeString(dir.resolve("cold.yaml"), "{name: cold, kind: files, location: cold}");
        run("table attach attached.narrow -f", cold, "--store-dir", dir.resolve("narrow"))
                .text();
        new Ingester(WorkerContext.of(client, STORES, TableName.parse("attached.narrow"), "test"), "log")
                .write(List.of(Map.of("port", "Tema", "note", "cold")));
        move("attached.narrow", "log", "cold");

        assertThat(rows("attached.narrow")).as("with a later file store").contains("Busan new", "Tema cold");
    }

    @Test
    void theFirstOwnFileStoreMayComeAfterAColumnWasAddedBesideHistory() throws IOException, SQLException {
        Path definition = Files.writeString(dir.resolve("bare.yaml"), """
                table: attached.bare
                columns: [{name: port, type: string}]
                sources: [{name: log, kind: log, lanes: 1, location: log}]
                """);
        run("table create -f", definition, "--store-dir", dir.resolve("bare")).text();
        run("table attach-iceberg attached.bare", IcebergTables.partitionedByPort(dir.resolve("older")))
                .text();
        run("schema add-column attached.bare note string").text();
        Path files = Files.writeString(dir.resolve("first.yaml"), "{name: files, kind: files, location: files}");
        run("table attach attached.bare -f", files, "--store-dir", dir.resolve("bare"))
                .text();

        assertThat(rows("attached.bare")).containsExactly("Durban null", "Santos null");
    }

    @Test
    void aColumnThatTheOwnerAddedTooHasTheValuesOfBoth() throws IOException, SQLException {
        Path warehouse = dir.resolve("growing");
        create("attached.both", ", field_offset: 2, mapping: {id: '2', port: '1'}");
        run("table attach-iceberg attached.both", IcebergTables.partitionedByPort(warehouse))
                .text();
        run("schema add-column attached.both status string").text();
        Ingester log = new Ingester(WorkerContext.of(client, STORES, TableName.parse("attached.both"), "test"), "log");
        log.write(List.of(Map.of("id", 4, "port", "Busan", "status", "moved")));
        move("attached.both", "log", "files");
        log.write(List.of(Map.of("id", 5, "port", "Busan", "status", "new")));
        run(
                        "table attach-iceberg attached.both --replace --map status=status --accept-other-rows",
                        IcebergTables.addLateCallAtTema(warehouse))
                .text();

        List<String> all = List.of("1 Santos null", "2 Durban null", "3 Tema late", "4 Busan moved", "5 Busan new");
        assertThat(rows("attached.both")).isEqualTo(all);
        List<Path> copies = files(load("attached.both").newScan().filter(Expressions.equal("status", "late"))).stream()
                .filter(file -> file.toString().contains("/renumbered/"))
                .toList();
        assertThat(copies).hasSize(1);

        Files.write(copies.get(0), new byte[(int) Files.size(copies.get(0))]);
        assertThat(rows("attached.both")).as("after damage to the copy").isEqualTo(all);

        Path second = files(load("attached.both").newScan()).stream()
                .filter(file -> file.toString().contains("/renumbered/"))
                .findAny()
                .orElseThrow();
        byte[] flipped = Files.readAllBytes(second);
        flipped[10] ^= 1;
        Files.write(second, flipped);
        assertThat(files(load("attached.both").newScan()))
                .as("after damage to a page")
                .doesNotContain(second);

        run("schema add-column attached.both note string").text();
        io.fedcat.model.table.Table table = cut("attached.both");
        CacheDirectory cache = STORES.files(table, table.source("files")).cache();
        long altered = table.schema().id();
        assertThat(altered).isEqualTo(table.changedAt());
        assertThat(cache.deleteOfEndedSchemas(altered, altered - 1)).isZero();
        Table later = load("attached.both");
        assertThat(cache.deleteOfEndedSchemas(altered, altered)).isPositive();
        assertThat(copies.get(0)).doesNotExist();
        assertThat(rows(later)).contains("3 Tema late null");
    }

    @Test
    void concurrentLoadsShareSnapshotsAndAreNeverStale() throws Exception {
        create("busy.calls", "");
        AtomicInteger saved = new AtomicInteger();
        int total = 15;
        Callable<Void> reader = () -> {
            for (int before = 0; before < total; ) {
                before = saved.get();
                String shown = load("busy.calls").currentSnapshot().summary().get("total-records");
                assertThat(Integer.parseInt(requireNonNull(shown))).isGreaterThanOrEqualTo(before);
            }
            return null;
        };
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            List<Future<Void>> readers =
                    Stream.generate(() -> threads.submit(reader)).limit(4).toList();
            for (int id = 1; id <= total; id++) {
                ingest("busy.calls", id);
                saved.set(id);
            }
            for (Future<Void> each : readers) {
                each.get();
            }
        } finally {
            threads.shutdownNow();
        }
        assertThat(rows("busy.calls")).hasSize(total).doesNotHaveDuplicates();
        // Only a snapshot that has grown old between two loads is written again.
        assertThat(Stream.generate(() -> metadataFile(load("busy.calls")))
                        .limit(20)
                        .distinct())
                .hasSizeLessThan(4);
    }

    @Test
    void aVersionCanBeReadAndItsFilesStayUntilItsPinEnds() throws IOException {
        create("past.calls", "");
        run("pin take by-hand").text();
        ingest("past.calls", 1);
        long version = cut("past.calls").changedAt();
        ingest("past.calls", 2);
        assertThat(rows("past.calls")).hasSize(2);
        Table old = load("past.calls-at-" + version);
        assertThat(rows(old)).containsExactly("1 p1");
        assertThat(rows("past.calls-at-" + version)).containsExactly("1 p1");
        assertThatThrownBy(() -> load("past.calls-at-999999")).hasMessageContaining("future_version");
        run("pin release by-hand").text();
        assertThat(client.pins().join().pins())
                .filteredOn(pin -> !pin.holder().endsWith("-busy"))
                .singleElement()
                .matches(pin -> pin.version() == version);

        // This is the table's collector, without the two minutes that it waits before it considers a file.
        TableName name = TableName.parse("past.calls");
        io.fedcat.model.table.Table table = cut("past.calls");
        CacheCollector collector =
                new CacheCollector(STORES.files(table, table.source("files")).cache(), Duration.ZERO);
        Runnable collect = () -> collector.collect(() -> client.retention(name).join());
        collect.run();
        collect.run();
        ingest("past.calls", 3);
        await().atMost(Duration.ofMinutes(1))
                .until(() -> client.retention(name).join().horizon() == version);
        collect.run();
        assertThat(rows(reopen(old))).containsExactly("1 p1");

        client.pins().join().pins().stream()
                .filter(pin -> !pin.holder().endsWith("-busy"))
                .forEach(pin -> client.submit(new ReleasePin(pin.name())).join().orThrow());
        await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
            collect.run();
            assertThat(Path.of(metadataFile(old))).doesNotExist();
            assertThat(Path.of(old.currentSnapshot().manifestListLocation())).doesNotExist();
        });
        assertThatThrownBy(() -> load("past.calls-at-" + version)).hasMessageContaining("below_horizon");
    }

    @Test
    void aCallerSeesOnlyWhatItsOwnCredentialAllows() throws IOException {
        create("open.calls", "");
        create("secret.calls", "");
        load("secret.calls");
        Grant grant = new Grant("ana", Privilege.READ, new Scope("open"));
        try (RESTCatalog ana = connect(
                        Map.of("token", requireNonNull(cluster.addKey(grant).get(Credentials.CREDENTIAL))));
                RESTCatalog stranger = connect(Map.of("token", "fedcat_key_guess"));
                RESTCatalog nobody = connect(Map.of())) {
            TableIdentifier open = TableIdentifier.parse("open.calls");
            assertThat(ana.listNamespaces()).containsExactly(Namespace.of("open"));
            assertThat(ana.listTables(Namespace.of("open"))).containsExactly(open);
            assertThat(ana.loadTable(open).schema().columns()).hasSize(2);
            assertThatThrownBy(() -> ana.loadTable(TableIdentifier.parse("secret.calls")))
                    .isInstanceOf(ForbiddenException.class);
            assertThatThrownBy(() -> stranger.loadTable(open)).isInstanceOf(NotAuthorizedException.class);
            assertThatThrownBy(() -> nobody.loadTable(open)).isInstanceOf(NotAuthorizedException.class);

            client.submit(ChangeAccess.removeGrants(grant)).join().orThrow();
            assertThatThrownBy(() -> ana.loadTable(open)).isInstanceOf(ForbiddenException.class);
        }
    }

    @Test
    void whatIsMissingIsNotFoundAndWritesAreRefused() throws IOException {
        create("fixed.calls", "");
        assertThat(iceberg.namespaceExists(Namespace.of("fixed"))).isTrue();
        assertThat(iceberg.namespaceExists(Namespace.of("fixed", "calls"))).isFalse();
        assertThat(iceberg.listNamespaces(Namespace.of("fixed"))).isEmpty();
        assertThat(iceberg.loadNamespaceMetadata(Namespace.of("fixed"))).isEmpty();
        assertThat(iceberg.tableExists(TableIdentifier.parse("fixed.calls"))).isTrue();
        assertThat(iceberg.tableExists(TableIdentifier.parse("fixed.other"))).isFalse();
        assertThatThrownBy(() -> load("fixed.other")).isInstanceOf(NoSuchTableException.class);
        assertThatThrownBy(() -> iceberg.listTables(Namespace.of("none"))).isInstanceOf(NoSuchNamespaceException.class);
        assertThat(load("fixed.calls.snapshots").name()).endsWith("snapshots");

        assertThatThrownBy(() -> iceberg.dropTable(TableIdentifier.parse("fixed.calls")))
                .hasMessageContaining("does not support");
        assertThatThrownBy(() ->
                        load("fixed.calls").updateProperties().set("a", "b").commit())
                .hasMessageContaining("does not support");
        assertThat(load("fixed.calls").location())
                .as("where an engine would remove orphans")
                .satisfies(at -> assertThat(Path.of(at)).doesNotExist());
    }

    @Test
    void aListOfChangesIsRefusedSinceItWouldHaveOnlyTheCachedRows() throws IOException {
        create("listed.calls", "");
        ingest("listed.calls", 1);

        assertThatThrownBy(
                        () -> load("listed.calls").newIncrementalChangelogScan().planFiles())
                .isInstanceOf(UnsupportedOperationException.class);
    }

    @Test
    void anAttachedTablesFieldIdsCannotMislead() throws IOException, SQLException {
        // Its port has the field id 1, and its id has 2.
        String theirs = IcebergTables.partitionedByPort(dir.resolve("warehouse"));
        create("attached.same", ", field_offset: 2, mapping: {id: '2', port: '1'}");
        run("table attach-iceberg attached.same", theirs).text();
        ingest("attached.same", 3);
        run("schema add-column attached.same note string").text();
        assertThat(rows("attached.same")).containsExactly("1 Santos null", "2 Durban null", "3 p3 null");
        assertThat(files(load("attached.same").newScan().filter(Expressions.equal("port", "Durban"))))
                .anyMatch(file -> file.toString().contains("port=Durban"));

        create("attached.swapped", "");
        run("table attach-iceberg attached.swapped", theirs).text();
        assertThat(rows("attached.swapped")).containsExactly("1 Santos", "2 Durban");
        assertThat(files(load("attached.swapped").newScan().filter(Expressions.equal("id", 2))))
                .hasSize(2);

        // The column is to be null in the attached rows, but an engine would find their ports under its id.
        create("attached.hidden", ", field_offset: 2, mapping: {id: '2', port: '1'}");
        run("table attach-iceberg attached.hidden --absent port", IcebergTables.countPorts(dir.resolve("warehouse")))
                .text();
        assertThat(rows("attached.hidden")).containsExactly("1 null", "2 null");
        assertThat(files(load("attached.hidden").newScan().filter(Expressions.isNull("port"))))
                .hasSize(2);
    }

    @Test
    void withoutAMajorityEvenAnUnchangedTableIsUnavailable() throws IOException {
        create("split.calls", "");
        ingest("split.calls", 1);
        List<LocalNode> majority = cluster.followers();
        try (RESTCatalog impatient = connect(Map.of("token", operatorSecret(), "rest.client.max-retries", "1"))) {
            load("split.calls");
            majority.forEach(LocalNode::freeze);
            assertThatThrownBy(() -> impatient.loadTable(TableIdentifier.parse("split.calls")))
                    .isInstanceOf(ServiceUnavailableException.class);
        } finally {
            majority.forEach(LocalNode::thaw);
        }
        cluster.awaitServing();
        assertThat(rows("split.calls")).containsExactly("1 p1");
    }

    @Test
    void itStaysOffTheNetworkWithoutSecurity() {
        run("iceberg-rest --host 0.0.0.0 --locations /lake").assertFailed(ExitCode.FAILED, "in the clear");
        Run.of("--catalog http://127.0.0.1:1 iceberg-rest --host 0.0.0.0")
                .assertFailed(ExitCode.FAILED, "has no security");
    }

    private static RESTCatalog connect(Map<String, String> settings) {
        Map<String, String> all = new HashMap<>(settings);
        all.put("uri", front.url());
        if (settings.containsKey("token")) {
            // Iceberg would assume both, with a warning.
            all.put("rest.auth.type", "oauth2");
            all.put("oauth2-server-uri", front.url() + "/v1/oauth/tokens");
        }
        all.put("io-impl", IcebergTables.Disk.class.getName());
        all.put("rest.client.tls.configurer-impl", TrustTheCluster.class.getName());
        RESTCatalog catalog = new RESTCatalog();
        catalog.initialize("fedcat", all);
        return catalog;
    }

    private static Table load(String name) {
        return iceberg.loadTable(TableIdentifier.parse(name));
    }

    /** Opens a snapshot again from its files alone. */
    private static Table reopen(Table loaded) {
        return new BaseTable(new StaticTableOperations(metadataFile(loaded), loaded.io()), loaded.name());
    }

    private static String metadataFile(Table table) {
        return ((HasTableOperations) table).operations().current().metadataFileLocation();
    }

    /** The files that Iceberg plans, whose sizes must be exact. */
    private static List<Path> files(TableScan scan) throws IOException {
        List<Path> files = new ArrayList<>();
        try (CloseableIterable<FileScanTask> tasks = scan.planFiles()) {
            for (FileScanTask task : tasks) {
                Path file = Path.of(task.file().location().replaceFirst("^file:", ""));
                assertThat(file).hasSize(task.file().fileSizeInBytes());
                files.add(file);
            }
        }
        return files;
    }

    private static List<String> rows(String table) throws IOException {
        return rows(load(table));
    }

    /** Each row as its values between spaces. The columns are found by their field ids, as an engine would. */
    private static List<String> rows(Table table) throws IOException {
        List<String> rows = new ArrayList<>();
        String fields = table.schema().columns().stream()
                .map(field -> "%s: {name: '%s', type: 'VARCHAR', default_value: NULL}"
                        .formatted(field.fieldId(), field.name()))
                .collect(joining(", "));
        try (Connection duckdb = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = duckdb.createStatement()) {
            for (Path file : files(table.newScan())) {
                ResultSet result = sql.executeQuery(
                        "SELECT concat_ws(' ', UNPACK(coalesce(COLUMNS(*), 'null'))) FROM read_parquet('%s', hive_partitioning = false, schema = MAP {%s})"
                                .formatted(file, fields));
                while (result.next()) {
                    rows.add(result.getString(1));
                }
            }
        } catch (SQLException e) {
            throw new IOException(e);
        }
        return rows.stream().sorted().toList();
    }

    private static void create(String table, String fileStoreOptions) throws IOException {
        Path definition =
                Files.writeString(dir.resolve(table + ".yaml"), """
                table: %s
                columns: %s
                sources:
                  - {name: log, kind: log, lanes: 2, location: log}
                  - {name: rows, kind: rows, lanes: 2, location: rows}
                  - {name: files, kind: files, location: files%s}
                """.formatted(table, COLUMNS, fileStoreOptions));
        run("table create -f", definition, "--store-dir", dir.resolve(table)).text();
    }

    private static io.fedcat.model.table.Table cut(String table) {
        return client.cut(TableName.parse(table)).join().table();
    }

    private static void ingest(String table, Integer... ids) {
        new Ingester(WorkerContext.of(client, STORES, TableName.parse(table), "test"), "log")
                .write(Stream.of(ids)
                        .map(id -> Map.of("id", id, "port", "p" + id))
                        .toList());
    }

    private static void move(String table, String from, String to) {
        run("mover %s --from %s --to %s --leave 0s --once --locations *".formatted(table, from, to))
                .text();
    }

    private static Run run(String line, Object... more) {
        return Run.of("--catalog %s %s %s".formatted(cluster.catalogUrl(), asOperator(), line), more);
    }

    private static String asOperator() {
        return "--ca-file %s --credential-file %s".formatted(keyring.authority(), keyring.operatorSecret());
    }

    private static String operatorSecret() throws IOException {
        return Files.readString(keyring.operatorSecret()).strip();
    }
}
