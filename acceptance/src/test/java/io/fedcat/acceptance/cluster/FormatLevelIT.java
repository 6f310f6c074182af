package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.support.Checks.eventually;
import static io.fedcat.model.FormatLevel.NEWEST;
import static io.fedcat.model.FormatLevel.OLDEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Headers;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The switch, among nodes of this release. {@code harness/upgrade} does the same beside real earlier ones. */
class FormatLevelIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void aNewCatalogStartsAtTheNewestLevel() {
        LocalCluster cluster = testbed.cluster(1);

        assertThat(testbed.client(cluster).clock().join().level()).isEqualTo(NEWEST);
        assertAt(NEWEST, cluster.node(0));
    }

    @Test
    void anEarlierClientIsToldToUpgradeWhereItCouldNotParseTheReply() {
        LocalCluster cluster = testbed.cluster(1);
        FedcatClient client = testbed.client(cluster);
        TableName table = TableName.parse("shop.orders");
        List<ColumnSpec> columns = List.of(new ColumnSpec("id", ColumnType.parse("long"), true));
        client.submit(Commit.of("test", new CreateTable(table, columns, List.of(SourceSpec.files("files", "/files")))))
                .join()
                .orThrow();
        client.submit(new AcquireClaim(table, "files", ClaimKind.EDIT, LaneSet.NONE, "test", 600_000, false))
                .join()
                .orThrow();
        Http http = new Http(cluster.node(0));

        for (String path : List.of("/v1/backup", "/v1/tables/shop.orders/claims")) {
            assertThat(http.ask(Call.get(path).with(Headers.CATALOG, "?")).text())
                    .contains("Upgrade this client");
            assertThat(http.ask(Call.get(path)).response().statusCode()).isEqualTo(200);
        }
        assertThat(http.ask(Call.get("/v1/backup").with(Headers.LEVEL, "13")).text())
                .contains("Upgrade this client");
        assertThat(client.claims(table).join().claims()).hasSize(1);
    }

    @Test
    void theLevelRisesOnlyWhenAskedAndWhileEveryNodeAnswers() {
        LocalCluster cluster =
                testbed.cluster(builder -> builder.nodes(3).replicas(1).level(OLDEST));
        LocalNode replica = cluster.replicas().get(0);
        FedcatClient admin = testbed.client(replica);
        Traffic traffic = testbed.traffic(cluster);
        LocalNode follower = cluster.followers().get(0);

        assertThatThrownBy(() -> admin.cluster()
                        .raiseLevel(new FormatLevel(NEWEST.number() + 1))
                        .join())
                .hasMessageContaining(replica.name() + " supports only " + NEWEST);
        follower.stop();
        assertThatThrownBy(() -> admin.cluster().raiseLevel(NEWEST).join())
                .hasMessageContaining(follower.name() + " does not answer");
        follower.wipe();
        follower.start();
        follower.awaitServing();
        cluster.nodes().forEach(node -> assertAt(OLDEST, node));

        assertThat(admin.cluster().raiseLevel(NEWEST).join().level()).isEqualTo(NEWEST);

        traffic.awaitProgress(cluster.nodes());
        cluster.nodes().forEach(node -> assertAt(NEWEST, node));
        traffic.finish();
    }

    @Test
    void theLevelOutlastsARestartAndReachesAnEmptyDisk() {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(1).level(OLDEST));
        FedcatClient admin = testbed.client(cluster);
        LocalNode first = cluster.node(0);
        admin.cluster().raiseLevel(NEWEST).join();
        admin.cluster().snapshot(first.url()).join();

        first.kill();
        first.start();
        first.awaitServing();
        LocalNode second = cluster.addNode();
        admin.cluster().addVoter(second.member()).join();

        cluster.nodes().forEach(node -> assertAt(NEWEST, node));
    }

    private static void assertAt(FormatLevel level, LocalNode node) {
        eventually(node + " is at level " + level)
                .until(() -> node.status()
                        .filter(status -> status.level().equals(level))
                        .isPresent());
        assertThat(new Http(node).ask(Call.get("/metrics")).text()).contains("fedcat_format_level " + level + ".0");
        if (!node.isReplica()) {
            assertThat(node.dataDir().resolve("identity.json")).content().contains("\"format\":" + level);
        }
    }
}
