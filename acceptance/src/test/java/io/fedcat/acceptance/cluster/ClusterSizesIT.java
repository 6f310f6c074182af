package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.support.Checks.assertServesNothing;
import static io.fedcat.acceptance.support.Events.LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.report.TableList;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.RenewPin;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.table.LaneVector;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterSizesIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void servesExactlyWhileAMajorityIsUp(int voters) {
        LocalCluster cluster = testbed.cluster(voters);
        Traffic traffic = testbed.traffic(cluster);

        for (int down = 0; down < voters / 2; down++) {
            cluster.leader().kill();
            traffic.awaitProgress(running(cluster));
        }
        LocalNode oneTooMany = cluster.leader();
        oneTooMany.kill();
        if (voters > 1) {
            assertServesNothing(running(cluster));
        }

        oneTooMany.start();
        traffic.awaitProgress(running(cluster));
        traffic.finish();
    }

    @Test
    void anyNodeTakesAnyRequest() {
        LocalCluster cluster = testbed.cluster(3);
        for (LocalNode node : cluster.nodes()) {
            FedcatClient client = testbed.client(node);
            Events events = Events.create(client, 1);
            long writer = events.fillLog(100);
            String pin = node.name();

            assertThat(client.submit(new RenewClaims(List.of(writer)))
                            .join()
                            .orThrow()
                            .ended())
                    .isEmpty();
            client.submit(new ReleaseClaim(writer)).join().orThrow();
            client.submit(new TakePin(pin, events.firstSchemaId(), "ana", 60_000))
                    .join()
                    .orThrow();
            client.submit(new RenewPin(pin, 120_000)).join().orThrow();

            assertThat(events.now().source(LOG).lanes().end()).isEqualTo(LaneVector.of(100));
            assertThat(client.cutAtPin(pin, List.of(events.name())).join().version())
                    .isEqualTo(events.firstSchemaId());
            assertThat(client.claims(events.name()).join().claims()).isEmpty();
            assertThat(client.history(events.name(), null, 10).join().entries()).hasSize(2);
            assertThat(client.retention(events.name()).join().lastToken()).isEqualTo(writer);
            assertThat(client.tables(null, null, 10).join().tables())
                    .extracting(TableList.Entry::name)
                    .contains(events.name());
            assertThat(client.cluster().addVoter(node.member()).join().voters()).hasSize(3);

            client.submit(new ReleasePin(pin)).join().orThrow();
            assertThat(client.pins().join().pins()).isEmpty();
        }
    }

    private static LocalNode[] running(LocalCluster cluster) {
        return cluster.nodes().stream().filter(LocalNode::isRunning).toArray(LocalNode[]::new);
    }
}
