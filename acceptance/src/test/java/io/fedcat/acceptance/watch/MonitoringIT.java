package io.fedcat.acceptance.watch;

import static io.fedcat.acceptance.support.Checks.assertRefused;
import static io.fedcat.acceptance.support.Checks.eventually;
import static io.fedcat.acceptance.support.Events.LOG;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.Activity;
import io.fedcat.model.report.PoolReport;
import io.fedcat.model.report.SourceHealth;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a node tells its operators. The console has tests of its own, in a browser. */
class MonitoringIT {
    private static final String LAG = "fedcat_handoff_lag_seconds{";

    @RegisterExtension
    static final Testbed TESTBED = new Testbed();

    private static LocalCluster cluster;
    private static FedcatClient client;
    private static Http node;

    @BeforeAll
    static void start() {
        cluster = TESTBED.cluster(builder ->
                builder.nodes(1).jvmFlags("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-DFEDCAT_LOG_FORMAT=json"));
        client = TESTBED.client(cluster);
        node = new Http(cluster.node(0));
    }

    @Test
    void theAlertRulesNameOnlyMetricsThatAreExportedAndTheGuideNamesThemAll() throws IOException {
        Events.create(client, 1).fillLog(1);
        Events troubled = Events.create(client, 1);
        troubled.claim(LOG, ClaimKind.POOL);
        String pool = client.claims(troubled.name()).join().claims().get(0).holder();
        SourceHealth behind = new SourceHealth(LOG, SourceKind.LOG, 1L, 1, 60_000, 60_000);
        client.report(new PoolReport(
                        pool, List.of(new PoolReport.Entry(troubled.name(), List.of(behind), List.of("down")))))
                .join();
        Set<String> exported = namesIn(eventually("a lane lags")
                .until(MonitoringIT::scrape, text -> text.contains(LAG) && text.contains("fedcat_publish_lag")));
        troubled.save(new DropTable(troubled.name(), troubled.firstSchemaId()));

        assertThat(namesIn(Files.readString(Path.of("../release/alerts.yaml"))))
                .isNotEmpty()
                .isSubsetOf(exported);
        assertThat(namesIn(Files.readString(Path.of("../docs/monitoring.md"))))
                .containsExactlyInAnyOrderElementsOf(exported);
    }

    @Test
    void onlyTheWorstSourcesHaveASeriesAndADroppedTableLosesItsOwn() {
        List<Events> tables =
                Stream.generate(() -> Events.create(client, 1)).limit(25).toList();
        tables.forEach(events -> events.fillLog(1));
        eventually("all lag").until(() -> lagOf(tables.get(24)).get(0) > 0);
        assertThat(scrape().lines().filter(line -> line.startsWith(LAG))).hasSize(10);

        tables.forEach(events -> events.save(new DropTable(events.name(), events.firstSchemaId())));
        eventually("none is named")
                .until(
                        MonitoringIT::scrape,
                        text -> tables.stream().noneMatch(events -> text.contains(events.name() + "\"")));
    }

    @Test
    void aHandOffEndsTheLagOfItsLaneAndAPublishDoesNot() {
        Events events = Events.create(client, 3);
        long writer = events.fillLog(10);
        long mover = events.claim(LOG, MOVE);
        long before = eventually("they lag").until(() -> lagOf(events).get(0), lagMs -> lagMs > 0);

        events.save(events.publish(writer, 0, 10, 20), events.handOff(mover, 1, 0, 5), events.handOff(mover, 2, 0, 10));

        LaneVector lagMs = eventually("the empty lane has no lag").until(() -> lagOf(events), lag -> lag.get(2) == 0);
        assertThat(lagMs.get(0) - lagMs.get(1)).isGreaterThanOrEqualTo(before);
    }

    @Test
    void aRefusedCommitIsListedOnceUnderItsOwnTable() {
        Events events = Events.create(client, 1);
        RequestId id = client.newRequestId().join();
        for (int attempt = 0; attempt < 2; attempt++) {
            assertRefused(
                    client.submit(id, Commit.of("stale", events.handOff(0, 0, 0, 1)))
                            .join(),
                    ErrorCode.CLAIM_ENDED);
        }

        assertThat(activityOf(events).refusals())
                .extracting(Activity.Refusal::author)
                .containsExactly("stale");
        assertThat(activityOf(Events.create(client, 1)).refusals()).isEmpty();
    }

    @Test
    void theLogCanBeJson() throws IOException {
        List<JsonNode> lines = new ObjectMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(
                        Files.readString(cluster.node(0).logFile()).replaceAll("(?m)^[^{].*$", ""))
                .readAll();

        assertThat(lines).anySatisfy(line -> {
            assertThat(line.path("level").asText()).isEqualTo("INFO");
            assertThat(line.path("formattedMessage").asText()).matches("Leading in term \\d+");
        });
    }

    private static String scrape() {
        return node.ask(Call.get("/metrics")).text();
    }

    private static Set<String> namesIn(String text) {
        return Pattern.compile("fedcat_\\w+")
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .map(name -> name.replaceFirst("_seconds_(bucket|count|sum|max)$", "_seconds"))
                .collect(toSet());
    }

    private static Activity activityOf(Events events) {
        return node.ask(Call.get("/v1/tables/" + events.name() + "/activity")).as(Activity.class);
    }

    /** Zeros until the node has looked at the table. */
    private static LaneVector lagOf(Events events) {
        return activityOf(events).lags().stream()
                .filter(lag -> lag.source().equals(LOG))
                .map(Activity.Lag::lagMs)
                .findAny()
                .orElse(LaneVector.zeros(1));
    }
}
