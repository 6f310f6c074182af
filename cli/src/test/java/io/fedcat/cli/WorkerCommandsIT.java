package io.fedcat.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.data.disk.Disk;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.location.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag(LocalCluster.REAL_NODES)
class WorkerCommandsIT extends OnOneNode {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @Test
    void aUsersRowsGoThroughEveryStoreWithNoWorkerRunning() throws IOException {
        create("t.alone");
        Path csv = Files.writeString(dir.resolve("rows.csv"), "id,status\n1,loaded\n2,\"at sea, late\"\n3,\n");
        Path json = Files.writeString(dir.resolve("rows.jsonl"), "{\"id\": 4, \"status\": \"docked\"}\n");

        assertThat(run("ingest t.alone", csv).text()).contains("3 rows into 'log'");
        assertThat(run("ingest t.alone --source rows --json", json)
                        .json()
                        .get("rows")
                        .asInt())
                .isOne();
        run("correct t.alone --key id=9 --set status=lost").assertFailed(ExitCode.REFUSED, "no row with this key");
        run("mover t.alone --once --from log --to rows --leave 0s").text();
        run("correct t.alone --key id=1 --set status=lost").text();
        run("correct t.alone --key id=4 --set status").text();
        run("correct t.alone --key id=1 --key id=3 --delete").assertFailed(ExitCode.USAGE, "'id' twice");
        run("correct t.alone --key id=1 --set status=a --set status").assertFailed(ExitCode.USAGE, "'status' twice");
        run("correct t.alone --key id=3 --delete").text();
        run("mover t.alone --once --from rows --to files --leave 0s --threads 2")
                .text();
        run("folder t.alone --once").text();
        run("collector t.alone --once").text();

        run("correct t.alone --key id=3 --delete").assertFailed(ExitCode.REFUSED, "no row with this key");
        assertThat(table("t.alone").source("files").files().manifests()).isEmpty();
        assertThat(scan("t.alone")).containsExactlyInAnyOrder("[1, lost]", "[2, at sea, late]", "[4, null]");
        run("correct t.alone --key id=2 --delete").text();
        assertThat(scan("t.alone")).containsExactlyInAnyOrder("[1, lost]", "[4, null]");
    }

    @Test
    void ingestAndCorrectWorkBesideRunningWorkersWhichReleaseTheirClaimsWhenStopped() throws IOException {
        create("t.busy");
        Path inbox = Files.createDirectory(dir.resolve("inbox"));
        try (FedcatProcess publisher = new FedcatProcess(cluster, "publisher t.busy --claim-ttl 1h");
                FedcatProcess mover =
                        new FedcatProcess(cluster, "mover t.busy --from log --to rows --leave 0s --every 0s --json");
                FedcatProcess corrector = new FedcatProcess(cluster, "corrector t.busy --inbox " + inbox)) {
            await().atMost(PATIENCE).until(() -> !claims("t.busy").isEmpty());
            run("ingest t.busy", Files.writeString(dir.resolve("busy.csv"), "id\n1\n"))
                    .text();
            await().atMost(PATIENCE).until(() -> mover.output().contains("{\"step\":\"saved\""));
            run("ingest t.busy --source rows", Files.writeString(dir.resolve("busy.csv"), "id\n2\n"))
                    .text();
            Path draft =
                    Files.writeString(dir.resolve("draft"), "{\"key\": {\"id\": 1}, \"set\": {\"status\": \"a\"}}");
            Files.move(draft, inbox.resolve("1.jsonl"));
            run("correct t.busy --key id=2 --set status=b").text();
            await().atMost(PATIENCE).until(() -> corrector.output().contains("corrections to 1 rows"));

            publisher.stop();

            assertThat(claims("t.busy")).noneMatch(claim -> claim.holder().startsWith("publisher"));
        }
        assertThat(scan("t.busy")).containsExactlyInAnyOrder("[1, a]", "[2, b]");
    }

    @Test
    void mistakesAreExplained() throws IOException {
        create("t.wrong");
        Path bad = Files.writeString(dir.resolve("bad.csv"), "id,status\n1,a\nseven,b\n");

        run("ingest t.wrong", bad).assertFailed(ExitCode.USAGE, "in row 2: in column 'id', expected long");
        run("ingest t.wrong --source files", bad).assertFailed(ExitCode.REFUSED, "is a file store");
        run("correct t.wrong").assertFailed(ExitCode.USAGE, "either a FILE");
        run("correct t.wrong --key id=1").assertFailed(ExitCode.USAGE, "found neither");
        run("mover t.wrong --from rows --to log").assertFailed(ExitCode.REFUSED, "found rows to log");
        run("folder t.wrong --source log").assertFailed(ExitCode.USAGE, "has [files]");
        run("collector t.absent").assertFailed(ExitCode.REFUSED, "unknown_table");
        assertThat(scan("t.wrong")).isEmpty();
    }

    @Test
    void anIngestThatFailedGoesOnWhenItIsRunAgain() throws IOException {
        create("t.again");
        String good = IntStream.range(0, 50_001).mapToObj(id -> id + "\n").collect(joining("", "id\n", ""));
        Path input = Files.writeString(dir.resolve("again.csv"), good + "seven\n");

        run("ingest t.again", input).assertFailed(ExitCode.PARTLY_DONE, "doubles no row");
        run("ingest t.again", input).assertFailed(ExitCode.USAGE, "doubles no row");
        Files.writeString(input, good);
        run("ingest t.again", input).text();
        assertThat(scan("t.again")).hasSize(50_001);

        run("ingest t.again --skip 49999", input).text();
        assertThat(scan("t.again")).hasSize(50_003);
    }

    @Test
    void correctionsThatWerePartlySavedDoNotSayThatNothingHasChanged() throws IOException {
        create("t.partly");
        run("ingest t.partly --source rows", Files.writeString(dir.resolve("partly.csv"), "id\n1\n"))
                .text();
        Path corrections = Files.writeString(dir.resolve("partly.jsonl"), """
                {"key": {"id": 1}, "delete": true}
                {"key": {"id": 2}, "delete": true}
                """);

        run("correct t.partly", corrections).assertFailed(ExitCode.PARTLY_DONE, "no row with this key");
        run("correct t.partly", corrections).assertFailed(ExitCode.REFUSED, "no row with this key");
    }

    @Test
    void aRowStoreThatIsGoneIsGivenUpOnlyOnRequest() throws IOException {
        create("t.lost");
        run("ingest t.lost --source rows", Files.writeString(dir.resolve("lost.csv"), "id\n1\n2\n"))
                .text();
        assertThat(run("salvage t.lost").text()).contains("is sound");
        Source rows = table("t.lost").source("rows");
        Path store = new Location(rows.location()).path();
        Disk.deleteTree(store);

        // It may only be unmounted, so the operator must say that this is the place.
        Path marker = store.resolve("fedcat-store-" + rows.marker());
        run("salvage t.lost --accept-loss").assertFailed(ExitCode.FAILED, "create the empty file " + marker);
        Files.createDirectory(store);
        Files.createFile(marker);

        run("salvage t.lost").assertFailed(ExitCode.REFUSED, "nothing was changed");
        assertThat(run("salvage t.lost --accept-loss").text()).contains("gave up 2 positions");
        assertThat(scan("t.lost")).isEmpty();
    }

    private static void create(String name) throws IOException {
        Path definition = Files.writeString(dir.resolve(name + ".yaml"), """
                table: %s
                columns: [{name: id, type: long, key: true}, {name: status, type: string}]
                sources:
                  - {name: log, kind: log, lanes: 4, location: log}
                  - {name: rows, kind: rows, lanes: 2, location: rows}
                  - {name: files, kind: files, location: files}
                """.formatted(name));
        run("table create -f", definition, "--store-dir", dir.resolve(name)).text();
    }

    private static Table table(String name) {
        return client.cut(TableName.parse(name)).join().table();
    }

    private static List<Claim> claims(String name) {
        return client.claims(TableName.parse(name)).join().claims();
    }

    private static List<String> scan(String name) {
        try (Stores stores = new Stores()) {
            return TableScan.of(table(name)).rows(stores).toList().stream()
                    .map(row -> row.values().toString())
                    .toList();
        }
    }
}
