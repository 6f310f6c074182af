package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.net.Proxy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;

/** The commands for tables, schemas, cuts, commits, claims and pins, against a real node. Each test has its own table. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag(LocalCluster.REAL_NODES)
class CatalogCommandsIT extends OnOneNode {

    private String table;
    private long createdAt;

    @BeforeEach
    void createATable(TestInfo test) throws IOException {
        table = test.getTestMethod().orElseThrow().getName() + ".events";
        Path definition = file("""
                table: TABLE
                columns: [{name: id, type: long, key: true}, {name: weight, type: int}]
                sources:
                  - {name: log, kind: log, lanes: 2, location: 'kafka://broker/events'}
                  - {name: files, kind: files, location: files}
                """);
        createdAt = fedcat("table create --json --no-check -f", definition, "--store-dir", dir)
                .json()
                .at("/receipt/version")
                .asLong();
    }

    @Test
    void theExampleGetsStoresOfThisClustersOwn() {
        Path example = Path.of("..", "examples", "shipment_events.yaml");
        // The check would leave markers in the working directory.
        assertThat(fedcat("table create --no-check -f", example).text())
                .startsWith("Created tidewater.shipment_events");

        Path stores = Path.of("fedcat-data", cluster.node(0).config().cluster()).toAbsolutePath();
        assertThat(fedcat("table show tidewater.shipment_events").text())
                .contains("log log 0 positions in 256 lanes " + stores.resolve("tidewater/shipment_events/log"));
        assertThat(fedcat("table list tidewater").text())
                .contains("tidewater.shipment_events")
                .doesNotContain(table);

        Run again = fedcat("table create --no-check --json -f", example).assertFailed(ExitCode.REFUSED, "table_exists");
        assertThat(again.answer().get("outcome").asText()).isEqualTo("refused");
    }

    @Test
    void aTableThatIsCreatedAgainDoesNotGetTheOldOnesLogUnasked() throws IOException {
        String definition = "{table: TABLE2, columns: [{name: id, type: long}], sources: [%s]}";
        String log = "{name: used, kind: log, lanes: 1, location: '%s'}";
        Path relative = file(definition.formatted(log.formatted("used")));
        fedcat("table create -f", relative, "--store-dir", dir).text();
        fedcat("ingest TABLE2", file("{\"id\": 1}")).text();
        fedcat("table create -f", relative, "--store-dir", dir).assertFailed(ExitCode.REFUSED, "table_exists");
        fedcat("table drop TABLE2").text();

        fedcat("table create -f", relative, "--store-dir", dir).assertFailed(ExitCode.USAGE, "expected a new log");
        fedcat("table attach TABLE -f", file(log.formatted("used")), "--store-dir", dir)
                .assertFailed(ExitCode.USAGE, "expected a new log");
        fedcat("table create -f", file(definition.formatted(log.formatted(dir.resolve("used")))))
                .text();
    }

    @Test
    void sourcesComeAndGoAndThenTheTable() throws IOException {
        fedcat("table attach TABLE --no-check -f", file("{name: rows, kind: rows, lanes: 4, location: /srv/rows}"))
                .text();
        fedcat("table add-lanes TABLE log 3").text();
        assertThat(fedcat("table show TABLE").text())
                .contains("log log 0 positions in 5 lanes kafka://broker/events")
                .contains("files files 0 rows in 0 manifests " + dir.resolve("files"))
                .contains("rows rows 0 positions in 4 lanes /srv/rows");

        fedcat("table detach TABLE rows").text();
        assertThat(fedcat("table show TABLE --json").json().get("sources")).hasSize(2);
        assertThat(fedcat("table retention TABLE").text()).contains("/srv/rows");

        fedcat("table drop TABLE").text();
        fedcat("cut TABLE").assertFailed(ExitCode.REFUSED, "unknown_table");
    }

    @Test
    void listsMoreTablesThanFitOnAPage() throws IOException {
        List<String> creations = IntStream.range(0, 1010)
                .mapToObj(i -> "{type: create_table, table: many.t" + i + ", columns: [{name: id, type: int}]}")
                .toList();
        fedcat("commit -f", file("{author: test, changes: " + creations + "}")).text();

        assertThat(fedcat("table list many --json").json().findValuesAsText("name"))
                .hasSize(1010)
                .doesNotHaveDuplicates();
    }

    @Test
    void everyKindOfSchemaEditApplies() {
        fedcat("schema add-column TABLE price decimal(9,2)").text();
        fedcat("schema add-column TABLE note string").text();
        fedcat("schema rename-column TABLE weight grams").text();
        fedcat("schema widen-column TABLE grams long").text();
        fedcat("schema remap-column TABLE price log cost").text();
        fedcat("schema drop-column TABLE note").text();
        fedcat("schema widen-column TABLE grams int").assertFailed(ExitCode.REFUSED, "narrowing_type");

        assertThat(fedcat("schema show TABLE").out()).isEqualTo("""
                ID  COLUMN  TYPE          KEY  IN log  IN files
                1   id      long          key  id      1
                2   grams   long          -    weight  2
                3   price   decimal(9,2)  -    cost    3
                """);

        fedcat("schema add-column TABLE note string --unique-field").text();
        assertThat(fedcat("schema show TABLE").out()).containsPattern("note__v\\d+_\\p{XDigit}+");
    }

    @Test
    void editorsWhoRaceAllSucceedAndAWatcherSeesEach() {
        CompletableFuture<Run> watcher = inBackground("table watch TABLE --json --limit 8 --after " + createdAt);
        List<CompletableFuture<Run>> editors = IntStream.range(0, 8)
                .mapToObj(i -> inBackground("schema add-column TABLE c" + i + " string"))
                .toList();
        editors.forEach(editor -> editor.join().text());

        assertThat(fedcat("schema show TABLE --json").json().get("columns")).hasSize(10);
        assertThat(watcher.join().text().lines())
                .hasSize(8)
                .doesNotHaveDuplicates()
                .allMatch(line -> line.contains("alter"));
    }

    @Test
    void aClaimAllowsCommitsUntilItIsTakenOver() throws IOException {
        long token = acquire("--lanes 1 --holder publisher");
        assertThat(fedcat("commit -f", publish(token, 0, 7)).text()).startsWith("Saved as version");
        assertThat(fedcat("cut TABLE --bounds").text()).contains("7 positions in 2 lanes", "log 1 0 7 -");
        assertThat(fedcat("table history TABLE --limit 1").text())
                .contains("test publish " + token)
                .doesNotContain("create");
        assertThat(fedcat("claim list TABLE").text()).contains(token + " log write 1", "publisher");
        fedcat("claim renew " + token).text();

        fedcat("claim acquire TABLE log write").assertFailed(ExitCode.REFUSED, "claim_held");
        long usurper = acquire("--force");
        fedcat("commit -f", publish(token, 7, 9)).assertFailed(ExitCode.REFUSED, "claim_ended");
        fedcat("claim renew " + token).assertFailed(ExitCode.REFUSED, "claim_ended");

        fedcat("claim release " + usurper).text();
        assertThat(fedcat("claim list TABLE --json").json().get("claims")).isEmpty();
    }

    @Test
    void aCommitWhoseReplyIsLostIsUnknownUntilRetriedUnderItsId() throws IOException {
        Path commit = publish(acquire(""), 0, 7);
        String id = fedcat("clock --json").json().get("clock_ms").asLong() + "-mine";
        try (Proxy proxy = Proxy.to(cluster.node(0).url())) {
            proxy.replies().drop();
            Run.of("commit --timeout 2s --id " + id + " --catalog " + proxy.url() + " -f", commit)
                    .assertFailed(ExitCode.UNKNOWN, "--id " + id);
        }

        JsonNode outcome = fedcat("commit --json --id " + id + " -f", commit).json();
        assertThat(fedcat("commit --json --id " + id + " -f", commit).json()).isEqualTo(outcome);
        fedcat("commit -f", commit).assertFailed(ExitCode.REFUSED, "bound_behind");
    }

    @Test
    void anOldVersionIsReadThroughAPin() {
        assertThat(fedcat("pin take nightly --ttl 5m").text()).contains("version " + createdAt);
        fedcat("schema add-column TABLE note string").text();

        assertThat(fedcat("cut TABLE --json").text()).contains("note");
        assertThat(fedcat("cut TABLE --json --pin nightly").text())
                .contains("weight")
                .doesNotContain("note");
        assertThat(fedcat("cut TABLE --version " + createdAt).text()).startsWith("Version " + createdAt + ",");

        fedcat("pin renew nightly --ttl 3h").text();
        assertThat(fedcat("pin list").text()).containsPattern("nightly " + createdAt + " [23]h");
        fedcat("pin release nightly").text();
        fedcat("cut TABLE --pin nightly").assertFailed(ExitCode.REFUSED, "unknown_pin");
    }

    @Test
    void oneCutHoldsSeveralTables() throws IOException {
        fedcat("table create -f", file("{table: other.events, columns: [{name: id, type: int}]}"))
                .text();

        assertThat(fedcat("cut TABLE other.events").text())
                .containsOnlyOnce("Version ")
                .contains(table + ":", "other.events:");
    }

    private long acquire(String options) {
        return fedcat("claim acquire TABLE log write --ttl 1h --json " + options)
                .json()
                .at("/receipt/claim/token")
                .asLong();
    }

    private Path publish(long token, long from, long to) throws IOException {
        return file("""
                author: test
                changes:
                  - {type: publish, table: TABLE, source: log, token: %d, ranges: [{lane: 1, from: %d, to: %d}]}
                """.formatted(token, from, to));
    }

    private Path file(String yaml) throws IOException {
        return Files.writeString(Files.createTempFile(dir, "input", ".yaml"), yaml.replace("TABLE", table));
    }

    private CompletableFuture<Run> inBackground(String line) {
        return CompletableFuture.supplyAsync(() -> fedcat(line), task -> new Thread(task).start());
    }

    private Run fedcat(String line, Object... more) {
        return run(line.replace("TABLE", table), more);
    }
}
