package io.fedcat.acceptance.promises;

import static io.fedcat.acceptance.support.Events.LOG;
import static io.fedcat.model.claim.ClaimKind.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promise 1: saved means saved. */
class SavedCommitsIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void aCommitThatOnlyTheLeaderHoldsIsNotSavedAndAppliesFullyOrNotAtAll() {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(3).proxied());
        FedcatClient client = testbed.client(cluster);
        Events one = Events.create(client, 1);
        Events other = Events.create(client, 1);
        Commit both = Commit.of("ana", one.addColumn("note"), other.addColumn("note"));
        RequestId id = client.newRequestId().join();
        LocalNode leader = cluster.leader();

        cluster.network().isolate(leader);
        assertThat(new Http(leader).send(Call.post(both).under(id)).join().status())
                .isEqualTo(503);

        cluster.network().heal();
        List<TableName> tables = List.of(one.name(), other.name());
        for (LocalNode node : cluster.nodes()) {
            Cut cut = testbed.client(node).cut(tables).join().cut();
            assertThat(cut.table(one.name()).schema().columns())
                    .isEqualTo(cut.table(other.name()).schema().columns());
        }
        long version = client.submit(id, both).join().orThrow().version();
        assertThat(version).isEqualTo(other.firstSchemaId() + 1);
        assertThat(client.cut(tables).join().cut().tables())
                .allSatisfy(table -> assertThat(table.schema().id()).isEqualTo(version));
    }

    @Test
    void aLaggingFollowerIncludesEachSavedCommitInItsNextCut() {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(3).proxied());
        Events events = Events.create(testbed.client(cluster), 1);
        long writer = events.claim(LOG, WRITE);
        LocalNode laggard = cluster.followers().get(0);
        cluster.network().delay(cluster.leader(), laggard, Duration.ofMillis(50));

        for (int end = 1; end <= 20; end++) {
            long version = events.save(events.publish(writer, 0, end - 1, end));
            Cut cut = new Http(laggard).cut(events.name());
            assertThat(cut.version()).isEqualTo(version);
            assertThat(cut.table().source(LOG).lanes().end()).isEqualTo(LaneVector.of(end));
        }
    }

    @Test
    void savedCommitsSurviveLeadersThatAreKilledFrozenAndCutOff() {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(3).proxied());
        Traffic traffic = testbed.traffic(cluster);

        LocalNode killed = cluster.leader();
        killed.kill();
        traffic.awaitProgress();
        killed.start();
        traffic.awaitProgress(cluster.nodes());

        LocalNode frozen = cluster.leader();
        frozen.freeze();
        traffic.awaitProgress();
        frozen.thaw();
        traffic.awaitProgress(cluster.nodes());

        cluster.network().isolate(cluster.leader());
        traffic.awaitProgress();
        cluster.network().heal();
        traffic.awaitProgress(cluster.nodes());
        traffic.finish();
    }

    @Test
    void allThreeAreKilledUnderLoadAndAnyTwoResumeService() {
        LocalCluster cluster = testbed.cluster(3);
        Traffic traffic = testbed.traffic(cluster);

        // Each round brings back the node that sat out the round before, so it starts far behind.
        for (LocalNode absent : cluster.nodes()) {
            cluster.nodes().forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
            cluster.nodes().forEach(LocalNode::kill);
            List<LocalNode> two = cluster.nodes().stream()
                    .filter(node -> !node.equals(absent))
                    .toList();
            two.forEach(LocalNode::start);
            traffic.awaitProgress(two);
        }
        traffic.finish();
    }
}
