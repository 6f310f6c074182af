package io.fedcat.acceptance.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promise 8.3: clients cannot stop a node, even when there are more of them than it has open files or time for. */
class CrowdIT {
    private static final int OPEN_FILES = 600;
    private static final int WAVE = 3000;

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
        LocalNode node = testbed.cluster(builder -> builder.nodes(1).jvmFlags("-XX:ActiveProcessorCount=1"))
                .node(0);
        Events events = Events.create(testbed.client(node), 1);
        long writer = events.fillLog(1);

        List<String> replies = new ArrayList<>();
        for (int end = 1; replies.stream().noneMatch(reply -> reply.contains("overloaded")); end++) {
            assertThat(end).as("waves until one is turned away").isLessThan(30);
            List<Socket> wave = wave(node);
            events.save(events.publish(writer, 0, end, end + 1));
            for (Socket socket : wave) {
                try (socket) {
                    replies.add(new String(socket.getInputStream().readAllBytes(), UTF_8));
                }
            }
        }

        assertThat(replies)
                .filteredOn(reply -> !reply.contains(" 200 OK"))
                .allSatisfy(reply -> assertThat(reply).contains(" 503 ", "retry-after: 1"));
        testbed.client(node).cut(events.name()).join();
    }

    /** A frozen node's kernel takes the connections, so that they all arrive in the same instant. */
    private List<Socket> wave(LocalNode node) throws IOException {
        node.freeze();
        List<Socket> wave = new ArrayList<>();
        while (wave.size() < WAVE) {
            Socket socket =
                    testbed.closing(new Socket(node.url().getHost(), node.url().getPort()));
            socket.setSoTimeout((int) Checks.PATIENCE.toMillis());
            socket.getOutputStream().write("GET /v1/clock HTTP/1.0\r\nHost: node\r\n\r\n".getBytes(UTF_8));
            wave.add(socket);
        }
        node.thaw();
        return wave;
    }
}
