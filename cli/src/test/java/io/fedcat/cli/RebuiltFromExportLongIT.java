package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.data.disk.Disk;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.file.Files;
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
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the simulation's rebuilding does on local stores: an operator restores a backup that collectors have passed, and follows docs/recovery.md. */
@SuppressWarnings("NullAway.Init") // JUnit fills the directory, and the test the rest.
class RebuiltFromExportLongIT {
    private static final List<String> TABLES = List.of("t.plain", "t.keyed");

    @TempDir
    private Path dir;

    private LocalCluster cluster;

    @Test
    void inKafkaPostgresAndS3() throws IOException, SQLException {
        try (RealStores real = new RealStores(dir)) {
            real.start();
            Map<String, List<String>> confirmed;
            try (LocalCluster lost = catalog("lost").start()) {
                cluster = lost;
                create(
                        real,
                        "t.plain",
                        "",
                        "{name: rows, kind: rows, lanes: 1, location: '%s/postgres'},"
                                .formatted(real.postgres.location()));
                create(real, "t.keyed", "upsert: {},", "");
                writeEverywhere(10);
                run("backup create --copy", dir.resolve("backup"));
                writeEverywhere(20);
                changeAndCollect();
                confirmed = TABLES.stream().collect(Collectors.toMap(table -> table, this::rowsOf));
            }
            try (LocalCluster restored =
                    catalog("restored").restoring(dir.resolve("backup")).start()) {
                cluster = restored;
                for (String table : TABLES) {
                    followTheGuide(table);

                    assertThat(rowsOf(table)).isEqualTo(confirmed.get(table));
                    assertThat(run("bad-records", table)).contains("not JSON");
                }
            }
        }
    }

    private void create(RealStores real, String table, String upsert, String rows) throws IOException {
        run("table create -f", file(".yaml", """
                {table: %1$s, columns: [{name: id, type: long, key: true}, {name: v, type: string}], %2$s sources: [
                  {name: log, kind: log, lanes: 1, location: '%3$s?trim=true', bad_records: set_aside}, %4$s
                  {name: files, kind: files, location: '%5$s/%1$s'}]}
                """.formatted(
                        table, upsert, real.kafka.createTopic(table, 1, Map.of()), rows, real.s3.location())));
        run("table trim --yes", table);
    }

    private void writeEverywhere(int id) throws IOException {
        run("load t.plain", rows(id, id + 1));
        run("ingest t.plain --source rows", rows(id + 2, id + 3));
        for (String table : TABLES) {
            run("ingest --source log", table, rows(id + 4, id + 5));
            run("sql", "INSERT INTO %s VALUES (%s, 'inserted')".formatted(table, id + 6));
        }
    }

    private void changeAndCollect() throws IOException {
        run("correct t.plain --key id=12 --delete");
        run("ingest t.keyed", rows(14, 16));
        for (String table : TABLES) {
            produceABadRecord(table);
            run("publisher --once", table);
            run("sql", "DELETE FROM %s WHERE id IN (10, 15, 20, 24)".formatted(table));
            run("sql", "UPDATE %s SET v = 'updated' WHERE id IN (21, 22, 25)".formatted(table));
            run("mover --once --from log --to files --leave 0s", table);
        }
        run("mover t.plain --once --from rows --to files --leave 0s");
        long version = clock("version");
        await().atMost(Duration.ofMinutes(2)).until(() -> clock("horizon") >= version);
        TABLES.forEach(table -> run("collector --once", table));
    }

    private void followTheGuide(String table) throws IOException, SQLException {
        attempt("backup check", table).assertFailed(ExitCode.FAILED, "quarantine");
        run("backup accept --yes", table);
        run("salvage --accept-loss", table);
        run("publisher --once", table);
        Path export = dir.resolve("export-" + table);
        run("backup export", table, export);
        for (long id : idsIn(export.resolve("deleted"))) {
            run("sql", "DELETE FROM %s WHERE id = %s".formatted(table, id));
        }
        run("ingest", table, export.resolve("missing"));
    }

    private void produceABadRecord(String name) {
        try (FedcatClient client = cluster.connect();
                Stores stores = new Stores()) {
            Table table = client.cut(TableName.parse(name)).join().table();
            stores.log(table, table.source("log")).append(0, List.of("not JSON".getBytes(UTF_8)));
        }
    }

    private static List<Long> idsIn(Path directory) throws IOException, SQLException {
        List<Long> ids = new ArrayList<>();
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                PreparedStatement select = duckDb.prepareStatement("SELECT id FROM read_parquet(?)")) {
            for (Path file : Disk.list(directory)) {
                select.setString(1, file.toString());
                try (ResultSet rows = select.executeQuery()) {
                    while (rows.next()) {
                        ids.add(rows.getLong(1));
                    }
                }
            }
        }
        return ids;
    }

    private List<String> rowsOf(String table) {
        return run("sql --csv", "SELECT * FROM %s ORDER BY id".formatted(table))
                .lines()
                .toList();
    }

    private ClusterBuilder catalog(String name) {
        return LocalCluster.in(dir.resolve(name)).nodes(1).retention(Duration.ofSeconds(5));
    }

    private long clock(String field) {
        return attempt("clock --json").json().get(field).asLong();
    }

    private Path rows(int one, int other) throws IOException {
        return file(".csv", "id,v\n%1$s,with %2$s\n%2$s,with %1$s\n".formatted(one, other));
    }

    private Path file(String suffix, String text) throws IOException {
        return Files.writeString(Files.createTempFile(dir, "input", suffix), text);
    }

    private String run(String line, Object... more) {
        return attempt(line, more).text();
    }

    private Run attempt(String line, Object... more) {
        return Run.of("--catalog " + cluster.catalogUrl() + " " + line, more);
    }
}
