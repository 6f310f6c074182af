package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.disk.Disk;
import io.fedcat.engines.flight.arrow.ArrowMemory;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.net.Port;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A pool, a front, a SQL server and its runners do the same work round after round, and their live heaps must not grow with the rounds. */
@SuppressWarnings("NullAway.Init") // JUnit and the test fill the fields.
class LevelHeapsLongIT {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final List<String> TABLES =
            IntStream.range(0, 8).mapToObj(i -> "t" + i).toList();
    private static final int ROUNDS_TO_WARM_UP = 15;
    private static final int ROUNDS = 40;

    /** For each table and round. Caches that are bounded, but do not fill so soon, take up to 7 kB. A collected manifest once left 40 kB. */
    private static final long ALLOWED_BYTES = 16 << 10;

    @TempDir
    Path dir;

    private final HttpClient http = HttpClient.newHttpClient();
    private LocalCluster cluster;
    private FedcatClient client;
    private int rounds;

    @Test
    void noLiveHeapGrowsWithTheRounds() throws Exception {
        try (LocalCluster started = LocalCluster.in(dir.resolve("cluster"))
                        .nodes(1)
                        .retention(Duration.ofSeconds(5))
                        .start();
                FedcatClient connected = started.connect();
                Port port = Port.reserveAny()) {
            cluster = started;
            client = connected;
            for (String table : TABLES) {
                create(table);
            }
            String address = Port.HOST + ":" + port.number();
            try (FedcatProcess pool = new FedcatProcess(cluster, "workers", "-Xmx512m");
                    FedcatProcess sql = new FedcatProcess(
                            cluster,
                            "sql-server --query-threads 2 --listen " + address,
                            ArrowMemory.JVM_OPTION,
                            "-Xmx256m");
                    Front front = new Front(cluster, "", "-Xmx256m")) {
                await().atMost(PATIENCE)
                        .failFast(() -> assertThat(sql.handle().isAlive())
                                .as(sql.output())
                                .isTrue())
                        .until(() -> sql.output().contains(address));
                play(ROUNDS_TO_WARM_UP, front, address);
                Map<String, LiveHeap> before = new LinkedHashMap<>();
                before.put("the pool", LiveHeap.of(pool.handle()));
                before.put("the front", LiveHeap.of(front.handle()));
                before.put("the SQL server", LiveHeap.of(sql.handle()));
                // The others are spares, which may still be starting.
                before.put(
                        "the runner",
                        sql.handle()
                                .children()
                                .map(LiveHeap::of)
                                .max(Comparator.comparingLong(LiveHeap::bytes))
                                .orElseThrow());

                play(ROUNDS, front, address);

                SoftAssertions.assertSoftly(softly -> before.forEach((name, then) -> {
                    LiveHeap now = LiveHeap.of(then.process());

                    softly.assertThat(now.bytes() - then.bytes())
                            .as("the growth of %s, mostly in %s", name, now.growthSince(then))
                            .isLessThan(ALLOWED_BYTES * ROUNDS * TABLES.size());
                }));
                sql.stop();
            }
        }
    }

    /** Every other table has a key, and so an edit with each publish. */
    private void create(String table) throws IOException {
        String definition = """
                table: s.%1$s
                columns: [{name: id, type: long, key: true}, {name: seq, type: long}]
                sources:
                  - {name: log, kind: log, location: "%2$s/log", lanes: 1, move: {to: files, leave: 0s, every: 1s}}
                  - {name: files, kind: files, location: "%2$s/files"}
                %3$s
                """.formatted(
                        table, dir.resolve(table), TABLES.indexOf(table) % 2 == 0 ? "upsert: {order_by: [seq]}" : "");
        run("table create -f", Files.writeString(dir.resolve("table.yaml"), definition));
    }

    /** In each round a row enters each table, is read through the front and the SQL server, and moves. It ends once the pool has collected. */
    private void play(int count, Front front, String sqlServer) throws Exception {
        for (int round = 0; round < count; round++) {
            rounds++;
            Path row = Files.writeString(dir.resolve("row.csv"), "id,seq\n%s,%s\n".formatted(rounds % 5, rounds));
            TABLES.parallelStream().forEach(table -> {
                run("ingest s." + table, row);
                assertThat(run("sql --csv --server grpc://" + sqlServer, "SELECT max(seq) FROM s." + table)
                                .lines())
                        .contains(String.valueOf(rounds));
                HttpRequest load = HttpRequest.newBuilder(URI.create(front.url() + "/v1/namespaces/s/tables/" + table))
                        .build();
                HttpResponse<String> reply = http.sendAsync(load, HttpResponse.BodyHandlers.ofString())
                        .join();
                assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
            });
            await().atMost(PATIENCE).until(() -> TABLES.stream().allMatch(this::hasMoved));
        }
        // Most of what is there now has been replaced, so a collector's round ends some of it.
        for (List<Path> manifests : TABLES.stream().map(this::manifestsOf).toList()) {
            await().atMost(PATIENCE)
                    .until(() -> 2 * manifests.stream().filter(Files::exists).count() < manifests.size());
        }
    }

    private boolean hasMoved(String table) {
        return client.cut(TableName.parse("s." + table))
                        .join()
                        .table()
                        .source("log")
                        .lanes()
                        .start()
                        .get(0)
                == rounds;
    }

    private List<Path> manifestsOf(String table) {
        try {
            Path home = Disk.list(dir.resolve(table + "/files/fedcat")).get(0);
            return Disk.list(home.resolve("metadata")).stream()
                    .filter(file -> file.toString().endsWith(".avro"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String run(String line, Object... more) {
        return Run.of("--catalog " + cluster.catalogUrl() + " " + line, more).text();
    }
}
