package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** {@code fedcat workers} as its guide describes it, and what operators see of it. */
@Tag(LocalCluster.REAL_NODES)
class WorkerPoolIT extends OnOneNode {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @Test
    void itFollowsTheDefinitionsOfTheTablesThatMatch() throws IOException {
        Path inbox = dir.resolve("inbox");
        // So that even ten rows are worth caching.
        try (FedcatProcess pool =
                new FedcatProcess(cluster, "workers port.* --inbox " + inbox, "-Dfedcat.segments=always")) {
            for (String table : List.of("port.calls", "other.calls")) {
                create(
                                table,
                                "{name: log, kind: log, lanes: 2, location: T/log, move: {to: rows, leave: 0s, every: 100ms}}, {name: rows, kind: rows, lanes: 2, location: T/rows}, {name: files, kind: files, location: T/files}")
                        .text();
                append(
                        table,
                        IntStream.range(0, 10)
                                .mapToObj(id -> "{\"id\": " + id + "}")
                                .toArray(String[]::new));
            }
            awaitHealth("port", "healthy log 0", "healthy rows 10", "healthy files 0");

            Path correction = Files.writeString(dir.resolve("1.jsonl"), "{\"key\": {\"id\": 3}, \"delete\": true}");
            Files.move(correction, inbox.resolve("port.calls/1.jsonl"));
            awaitHealth("port", "healthy rows 9");
            try (Stores stores = new Stores()) {
                await().atMost(PATIENCE)
                        .ignoreException(IllegalStateException.class)
                        .until(() -> !stores.cache(now("port.calls"))
                                .available(now("port.calls"))
                                .files()
                                .isEmpty());
            }

            run("table move port.calls rows --to files --leave 0s --every 100ms")
                    .text();
            await().atMost(PATIENCE)
                    .until(() -> now("port.calls").source("files").files().snapshot() != null);
            awaitHealth("port", "healthy rows 0", "healthy files 9");
            assertThat(run("table show port.calls").text())
                    .contains("Rows move from 'rows' to 'files' after 0s, every 100ms.");
            assertThat(run("table health other").text()).contains("unattended log -", "Nothing publishes 'log'");

            append("port.calls", "{\"id\": \"eleven\"}");
            awaitHealth("port", "failing log 1", "The mover of 'log': a lane has stopped", "eleven");

            pool.stop();
            assertThat(client.claims(TableName.parse("port.calls")).join().claims())
                    .isEmpty();
        }
    }

    @Test
    void poolsPublishAHeavyTableTogetherAndOutliveItsOwner() throws IOException {
        TableName table = TableName.parse("heavy.calls");
        create(
                        table.toString(),
                        "{name: log, kind: log, lanes: 4, location: T/log}, {name: files, kind: files, location: T/files}")
                .text();
        AtomicLong appended = new AtomicLong();
        Callable<List<Claim>> publishers = () -> {
            append(table.toString(), "{\"id\": " + appended.incrementAndGet() + "}");
            return client.claims(table).join().claims().stream()
                    .filter(claim -> claim.source().equals("log") && claim.kind() == ClaimKind.WRITE)
                    .toList();
        };
        try (FedcatProcess owner =
                new FedcatProcess(cluster, "workers heavy.* --name owner", "-Dfedcat.segments=always")) {
            await().atMost(PATIENCE).until(publishers, claims -> claims.size() == 1);
            try (FedcatProcess guest =
                    new FedcatProcess(cluster, "workers heavy.* --name guest", "-Dfedcat.segments=always")) {
                await().atMost(PATIENCE).until(publishers, claims -> claims.size() == 2);

                owner.handle().destroyForcibly();
                await().atMost(PATIENCE)
                        .until(
                                publishers,
                                claims -> claims.size() == 1
                                        && claims.get(0).lanes().equals(LaneSet.first(4)));
                awaitHealth("heavy", "healthy log " + appended.get());

                guest.stop();
                assertThat(client.claims(table).join().claims()).isEmpty();
            }
        }
    }

    @Test
    void aPoolThatCannotUnpackItsLibrariesEnds() throws IOException {
        Path unusable = Files.writeString(dir.resolve("not-a-directory"), "");
        try (FedcatProcess pool = new FedcatProcess(cluster, "workers none.*", "-Djava.io.tmpdir=" + unusable)) {
            await().atMost(PATIENCE).until(() -> !pool.handle().isAlive());
            assertThat(pool.output()).contains("could not load a native library");
        }
    }

    @Test
    void largeRowsAndWideTablesEndNoPool() throws IOException {
        create(
                        "large.wide",
                        IntStream.range(0, 4)
                                .mapToObj(i -> "{name: l%d, kind: log, lanes: 65536, location: T/%1$d}".formatted(i))
                                .collect(joining(", ")))
                .text();
        create(
                        "large.rows",
                        "{name: log, kind: log, lanes: 1, location: T/log, move: {to: rows, leave: 0s, every: 100ms}},"
                                + " {name: rows, kind: rows, lanes: 1, location: T/rows}, {name: files, kind: files, location: T/files}")
                .text();
        run("schema add-column large.rows document string").text();
        String document = "x".repeat(100_000);
        for (int id = 0; id < 1500; id += 50) {
            append(
                    "large.rows",
                    IntStream.range(id, id + 50)
                            .mapToObj(each -> "{\"id\": %d, \"document\": \"%s\"}".formatted(each, document))
                            .toArray(String[]::new));
        }

        run("schema add-column large.rows state string").text();
        Path inbox = dir.resolve("large-inbox");
        try (FedcatProcess pool = new FedcatProcess(
                cluster, "workers large.* --inbox " + inbox, "-Xmx128m", "-XX:+ExitOnOutOfMemoryError")) {
            awaitHealth("large", "rows 1500", "too small for so many lanes");

            // The first corrects more rows than fit the heap, and the second is itself too large for it.
            Path files = inbox.resolve("large.rows");
            correctAll(files.resolve("1.jsonl"), "seen");
            correctAll(files.resolve("2.jsonl"), "x".repeat(20_000));
            await().atMost(PATIENCE)
                    .until(() -> !pool.handle().isAlive() || Files.exists(files.resolve("rejected/2.jsonl")));
            assertThat(files.resolve("done/1.jsonl")).as(pool.output()).exists();
            assertThat(files.resolve("rejected/2.jsonl")).as(pool.output()).exists();

            run("table move large.rows rows --to files --leave 0s --every 100ms")
                    .text();
            awaitHealth("large", "files 1500");
            assertThat(pool.handle().isAlive()).isTrue();
        }
        assertThat(run("sql", "SELECT count(*) FROM large.rows WHERE state = 'seen' AND length(document) = 100000")
                        .text())
                .contains("1500");
    }

    private static void correctAll(Path file, String state) throws IOException {
        List<String> lines = IntStream.range(0, 1500)
                .mapToObj(id -> "{\"key\": {\"id\": %s}, \"set\": {\"state\": \"%s\"}}".formatted(id, state))
                .toList();
        Files.createDirectories(file.getParent());
        Files.move(Files.write(dir.resolve("corrections"), lines), file);
    }

    @Test
    void largeRecordsThatDoNotCompressEndNoPoolAndNoQuery() throws IOException {
        create(
                        "noise.records",
                        "{name: log, kind: log, lanes: 1, location: T/log}, {name: files, kind: files, location: T/files}")
                .text();
        run("schema add-column noise.records document string").text();
        Random random = new Random(1);
        byte[] noise = new byte[450_000];
        for (int id = 0; id < 250; id++) {
            random.nextBytes(noise);
            append(
                    "noise.records",
                    "{\"id\": %s, \"document\": \"%s\"}"
                            .formatted(id, Base64.getEncoder().encodeToString(noise)));
        }
        run("publisher noise.records --once").text();
        String[] smallHeap = {"-Xmx128m", "-XX:+ExitOnOutOfMemoryError"};

        try (FedcatProcess query =
                new FedcatProcess(cluster, "sql SELECT(sum(length(document)))FROM\"noise\".records", smallHeap)) {
            await().atMost(PATIENCE).until(() -> !query.handle().isAlive());
            assertThat(query.output()).contains("150000000");
        }

        run("table move noise.records log --to files --leave 0s --every 100ms").text();
        try (FedcatProcess pool = new FedcatProcess(cluster, "workers noise.*", smallHeap)) {
            await().atMost(PATIENCE)
                    .until(() -> !pool.handle().isAlive()
                            || now("noise.records")
                                            .source("log")
                                            .lanes()
                                            .start()
                                            .get(0)
                                    == 250);
            assertThat(pool.handle().isAlive()).as(pool.output()).isTrue();
        }
    }

    @Test
    void aWrongLocationOrASilentStoreIsRefusedAtCreation() throws IOException {
        Path file = Files.writeString(dir.resolve("file"), "");
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String host = "127.0.0.1:" + silent.getLocalPort();
            String sources = "{name: topic, kind: log, lanes: 1, location: 'kafka://" + host + "/t'},"
                    + "{name: jdbc, kind: rows, lanes: 1, location: 'jdbc:postgresql://db/x'},"
                    + "{name: closed, kind: rows, lanes: 1, location: 'postgresql://127.0.0.1:1/x'},"
                    + "{name: files, kind: files, location: '" + file + "/files'}";
            long start = System.nanoTime();
            Run refused = create("wrong.calls", sources).assertFailed(ExitCode.FAILED, "--no-check");

            assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(Duration.ofSeconds(10));
            assertThat(refused.err())
                    .contains("'topic'", "did not answer", "leave out 'jdbc:'", "'closed'", "not a directory");
            assertThat(run("table list wrong").text()).doesNotContain("calls");
            create("wrong.calls", sources, "--no-check").text();
        }
    }

    private static Run create(String table, String sources, Object... options) throws IOException {
        Path file = Files.writeString(
                dir.resolve(table + ".yaml"),
                "{table: %s, columns: [{name: id, type: long, key: true}], sources: [%s]}"
                        .formatted(table, sources.replace(" T/", " " + dir.resolve(table) + "/")));
        return run("table create -f " + file, options);
    }

    private static void append(String name, String... records) {
        try (Stores stores = new Stores()) {
            Table table = now(name);
            stores.log(table, table.source("log"))
                    .append(
                            0,
                            Stream.of(records)
                                    .map(record -> record.getBytes(UTF_8))
                                    .toList());
        }
    }

    private static Table now(String table) {
        return client.cut(TableName.parse(table)).join().table();
    }

    private static void awaitHealth(String namespace, String... texts) {
        await().atMost(PATIENCE)
                .untilAsserted(() ->
                        assertThat(run("table health " + namespace).text()).contains(texts));
    }
}
