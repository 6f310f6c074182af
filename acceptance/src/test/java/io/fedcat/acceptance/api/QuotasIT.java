package io.fedcat.acceptance.api;

import static io.fedcat.acceptance.support.Checks.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.Credentials;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.Submission;
import io.fedcat.model.stream.StreamRequest;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class QuotasIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void onePrincipalCannotTakeAllOfANode() throws IOException {
        LocalCluster cluster =
                testbed.cluster(builder -> builder.nodes(1).secured(settings -> settings.withLimits(30, 3, 5)));
        LocalNode node = cluster.node(0);
        String greedy = keyOf(cluster, "greedy", Privilege.READ);
        String modest = keyOf(cluster, "modest", Privilege.READ);

        RawStream first = RawStream.open(node, greedy);
        RawStream second = testbed.closing(RawStream.open(node, greedy));
        testbed.closing(RawStream.open(node, greedy));
        assertThatThrownBy(() -> RawStream.open(node, greedy)).hasMessageStartingWith("HTTP/1.1 503");
        RawStream other = testbed.closing(RawStream.open(node, modest));
        first.close();
        eventually("its place is free again")
                .ignoreExceptions()
                .until(() -> testbed.closing(RawStream.open(node, greedy)) != null);

        assertThat(statusesOfWrites(second, 100)).contains(409, 503);
        assertThat(statusesOfWrites(other, 5)).containsOnly(409);

        assertThatThrownBy(() -> {
                    for (int i = 0; i < 30; i++) {
                        testbed.closing(RawStream.open(
                                node,
                                Files.readString(cluster.keyring().orElseThrow().operatorSecret())
                                        .strip()));
                    }
                })
                .isInstanceOf(IOException.class)
                .hasMessageNotContaining("HTTP/1.1");
    }

    @Test
    void strangersWhoFillANodeMakeRoomForAPrincipal() throws IOException {
        LocalCluster cluster =
                testbed.cluster(builder -> builder.nodes(1).secured(settings -> settings.withLimits(30, 3, 5)));
        LocalNode node = cluster.node(0);
        String key = keyOf(cluster, "ana", Privilege.READ);
        RawStream earlier = testbed.closing(RawStream.open(node, key));

        for (int i = 0; i < 40; i++) {
            Socket stranger = testbed.closing(RawStream.connect(node));
            stranger.getOutputStream().write("GET / HTTP/1.1\r\nHost: x\r\n\r\n".getBytes(UTF_8));
            assertThat(stranger.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
        }

        assertThat(statusesOfWrites(testbed.closing(RawStream.open(node, key)), 1))
                .containsOnly(409);
        assertThat(statusesOfWrites(earlier, 1)).containsOnly(409);
    }

    @Test
    void requestsThatAreNeverFinishedOrNeverReadDoNotFillANode() throws IOException {
        // A request about a pin has a smaller limit than a commit, so the node refuses this size as too large.
        assertNodeIsNotFilled(Privilege.READ, "/v1/pins", new byte[0], 413);
    }

    @Test
    void commitsThatAreNeverFinishedDoNotFillANode() throws IOException {
        assertNodeIsNotFilled(Privilege.WRITE, "/v1/commits", headOfCommit(), 400);
    }

    private void assertNodeIsNotFilled(Privilege privilege, String path, byte[] headOfFrame, int status)
            throws IOException {
        LocalCluster cluster =
                testbed.cluster(builder -> builder.nodes(1).heap("256m").secured());
        LocalNode node = cluster.node(0);
        String greedy = keyOf(cluster, "greedy", privilege);
        int bytes = Limits.REQUEST_BYTES;

        // Together they would take more than the whole heap.
        for (int i = 0; i < 32; i++) {
            Socket http = testbed.closing(RawStream.connect(node));
            http.getOutputStream().write(post(path, greedy, bytes));
            http.getOutputStream().write(new byte[bytes - 1]);
            RawStream stream = testbed.closing(RawStream.open(node, greedy));
            try {
                stream.send(ByteBuffer.allocate(bytes)
                        .putInt(bytes)
                        .put(headOfFrame)
                        .array());
            } catch (IOException closedForLackOfRoom) {
                stream.close();
            }
        }
        Socket modest = testbed.closing(RawStream.connect(node));
        modest.getOutputStream().write(post(path, keyOf(cluster, "modest", privilege), bytes));
        modest.getOutputStream().write(new byte[bytes]);
        assertThat(modest.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 " + status);

        Socket stranger = testbed.closing(RawStream.connect(node));
        int asked = 200;
        stranger.getOutputStream()
                .write("GET / HTTP/1.1\r\nHost: x\r\n\r\n".repeat(asked).getBytes(UTF_8));
        assertThat(repliesUntilClosed(stranger)).isLessThan(asked);
    }

    private static byte[] post(String path, String credential, int bytes) {
        return "POST %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(path, credential, bytes)
                .getBytes(UTF_8);
    }

    /** The start of a frame that a node must keep until it is whole: its id, the kind of a write, a flag, a request id, and the kind of a commit. */
    private static byte[] headOfCommit() {
        return new ByteWriter()
                .number(1)
                .number(1)
                .flag(false)
                .number(0)
                .text("id")
                .number(0)
                .toArray();
    }

    /** A scanner takes a reset for the end. */
    private static long repliesUntilClosed(Socket socket) throws IOException {
        try (Scanner replies = new Scanner(socket.getInputStream(), UTF_8)) {
            return replies.findAll("HTTP/1.1 200").count();
        }
    }

    private static String keyOf(LocalCluster cluster, String principal, Privilege privilege) {
        return requireNonNull(
                cluster.addKey(new Grant(principal, privilege, Scope.ALL)).get(Credentials.CREDENTIAL));
    }

    private static List<Integer> statusesOfWrites(RawStream stream, int count) throws IOException {
        for (int i = 0; i < count; i++) {
            stream.send(
                    i,
                    StreamRequest.Kind.WRITE,
                    Submission.of(RequestId.random(0), new ReleasePin("none")).bytes());
        }
        List<Integer> statuses = new ArrayList<>();
        while (statuses.size() < count) {
            statuses.add(stream.receive().status());
        }
        return statuses;
    }
}
