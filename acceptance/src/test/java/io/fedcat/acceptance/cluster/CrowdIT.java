package io.fedcat.acceptance.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Checks;
import io.fedcat.acceptance.support.EventLoops;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promise 8.3: clients cannot stop a node, even when there are more of them than it has open files or time for. */
class CrowdIT {
    private static final int OPEN_FILES = 600;
    private static final int FLOOD = 3000;

    /** So many may wait for the event loops without being taken for a flood. */
    private static final int BURST = 1000;

    private static final int FEW = 40;
    private static final int ALERT = 21;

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

    @Test
    @EnabledOnOs(OS.LINUX)
    void aFloodOfNewConnectionsIsToldWhenToComeBackAndOldOnesAreServed() throws IOException {
        LocalNode node = testbed.cluster(builder -> builder.nodes(1).jvmFlags(EventLoops.JVM_FLAG))
                .node(0);
        Events events = Events.create(testbed.client(node), 1);
        long writer = events.fillLog(1);

        List<Socket> flood = new ArrayList<>();
        CompletableFuture<Outcome<Receipt.Committed>> commit;
        try (EventLoops unused = EventLoops.hold(node)) {
            while (flood.size() < FLOOD) {
                // Reads at the head of the queue could run out of patience while a slow node takes in the rest.
                flood.add(newcomer(node, flood.size() < BURST ? "/v1/node" : "/v1/clock"));
            }
            Checks.eventually("one is turned away").until(() -> {
                flood.add(newcomer(node, "/v1/clock"));
                return flood.get(flood.size() - 2).getInputStream().available() > 0;
            });
            commit = events.send(events.publish(writer, 0, 1, 2));
        }
        commit.join().orThrow();

        List<String> replies = new ArrayList<>();
        for (Socket socket : flood) {
            replies.add(new String(socket.getInputStream().readAllBytes(), UTF_8));
        }
        assertThat(replies.subList(0, BURST)).allMatch(reply -> reply.contains(" 200 OK"));
        assertThat(replies)
                .filteredOn(reply -> !reply.contains(" 200 OK"))
                .isNotEmpty()
                .allSatisfy(reply -> assertThat(reply).contains(" 503 ", "retry-after: 1", "overloaded"));
        testbed.client(node).cut(events.name()).join();
    }

    /** A thousand handshakes for each loop would keep a starved node from its connected clients for many seconds. */
    @Test
    void withTlsNewConnectionsAreTurnedAwayOnceAFewHaveWaitedLong() throws IOException {
        LocalCluster cluster = testbed.cluster(
                builder -> builder.nodes(1).eventLoops(2).secured().jvmFlags(EventLoops.JVM_FLAG));
        LocalNode node = cluster.node(0);
        FedcatClient early = testbed.client(cluster);
        Events events = Events.create(early, 1);

        List<Socket> crowd = new ArrayList<>();
        try (EventLoops unused = EventLoops.hold(node)) {
            while (crowd.size() < FEW) {
                crowd.add(newcomer(node, "/"));
            }
            Checks.eventually("one is turned away").until(() -> {
                assertThat(crowd).hasSizeLessThan(BURST);
                crowd.add(newcomer(node, "/"));
                return crowd.get(crowd.size() - 2).getInputStream().available() > 0;
            });
            assertThat(crowd.get(crowd.size() - 2).getInputStream().read())
                    .as("TLS's kind of record")
                    .isEqualTo(ALERT);
        }

        early.cut(events.name()).join();
        testbed.client(cluster).cut(events.name()).join();
    }

    private Socket newcomer(LocalNode node, String path) throws IOException {
        Socket socket =
                testbed.closing(new Socket(node.url().getHost(), node.url().getPort()));
        socket.setSoTimeout((int) Checks.PATIENCE.toMillis());
        socket.getOutputStream().write(("GET " + path + " HTTP/1.0\r\nHost: node\r\n\r\n").getBytes(UTF_8));
        return socket;
    }
}
