package io.fedcat.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Checks;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalNode;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promise 8.3: clients cannot stop a node, even when there are more of them than it may have open files. */
class CrowdIT {
    private static final int OPEN_FILES = 600;

    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void aNodeTurnsClientsAwayWhileItCanStillOpenItsOwnFiles() throws IOException {
        LocalNode node = testbed.cluster(1).node(0);
        node.kill();
        node.runUnder(List.of("sh", "-c", "ulimit -n " + OPEN_FILES + "; exec \"$@\"", "sh"), Map.of());
        node.start();
        node.awaitServing();
        FedcatClient early = testbed.client(node);
        Events.create(early, Events.NAME, 1);
        early.cluster().snapshot(node.url()).join();

        List<Socket> crowd = new ArrayList<>();
        while (crowd.size() < OPEN_FILES) {
            crowd.add(
                    testbed.closing(new Socket(node.url().getHost(), node.url().getPort())));
        }
        Socket last = crowd.get(OPEN_FILES - 1);
        last.setSoTimeout((int) Checks.PATIENCE.toMillis());
        assertThat(last.getInputStream().read()).as("the end of the connection").isNegative();

        Events.create(early, TableName.parse("among.the_crowd"), 1);
        early.cluster().snapshot(node.url()).join();
        for (Socket socket : crowd) {
            socket.close();
        }
        testbed.client(node).newRequestId().join();
    }
}
