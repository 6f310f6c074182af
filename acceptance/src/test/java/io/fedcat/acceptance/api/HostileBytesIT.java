package io.fedcat.acceptance.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.fedcat.acceptance.support.Checks;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.Limits;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Promise 8.3: no bytes, on either port, stop a node or disturb its other clients. */
class HostileBytesIT {
    private static final String POST = "POST /v1/commits HTTP/1.1\r\nHost: x\r\n";
    private static final String CHUNKED = POST + "Transfer-Encoding: chunked\r\n\r\n";
    private static final String MEGABYTE_CHUNK = "100000\r\n" + " ".repeat(1 << 20) + "\r\n";

    @RegisterExtension
    static final Testbed TESTBED = new Testbed();

    private static LocalCluster cluster;
    private static Traffic traffic;

    @BeforeAll
    static void start() {
        cluster = TESTBED.cluster(3);
        traffic = TESTBED.traffic(cluster);
    }

    @AfterEach
    void everyNodeStillServes() {
        traffic.awaitProgress(cluster.nodes());
    }

    @AfterAll
    static void finish() {
        traffic.finish();
    }

    static Stream<Arguments> brokenRequests() {
        return Stream.of(
                arguments("no request line", "\r\n\r\nhello\r\n\r\n"),
                arguments("a bad escape in the path", get("/v1/tables/%zz/cut")),
                arguments("a bad escape in the query", get("/v1/cut?table=%")),
                arguments("a bad escape in a pin", get("/v1/tables/a.b/cut?pin=%zz")),
                arguments("an empty table", get("/v1/tables//cut")),
                arguments("half a table's path", get("/v1/tables/cut")),
                arguments("a way out of the root", get("/../../etc/passwd")),
                arguments("no path", get("*")),
                arguments("bytes that are not ASCII", get("/v1/tables/\u00ff\u00fe.\u0080/cut")),
                arguments("a huge path", get("/" + "a".repeat(1 << 20))),
                arguments("a huge header", POST + "X: " + "a".repeat(1 << 20) + "\r\n\r\n"),
                arguments("a negative length", POST + "Content-Length: -5\r\n\r\n"),
                arguments("two lengths", POST + "Content-Length: 2\r\nContent-Length: 3\r\n\r\n{} "),
                arguments("a length of a terabyte", POST + "Content-Length: 1000000000000\r\n\r\n{"),
                arguments("a body that is not UTF-8", POST + "Content-Length: 4\r\n\r\n\u00ff\u00fe\0\0"),
                arguments("a bad chunk", CHUNKED + "xyz\r\n"),
                arguments("chunks without end", CHUNKED + MEGABYTE_CHUNK.repeat(16)));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("brokenRequests")
    void aBrokenRequestGetsAClientErrorOrAClosedConnection(String what, String request) throws IOException {
        for (LocalNode node : cluster.nodes()) {
            try (Socket socket = connect(node, node.member().httpPort())) {
                socket.getOutputStream().write(request.getBytes(ISO_8859_1));
                String statusLine = new String(socket.getInputStream().readNBytes(12), ISO_8859_1);
                assertThat(statusLine).as(what).matches("|HTTP/1\\.[01] 4\\d\\d");
            } catch (SocketException closedByTheNode) {
                // That is a fair answer to such a request.
            }
        }
    }

    @Test
    void randomBytesOnEitherPortDoNoHarm() throws IOException {
        Random random = new Random(1);
        for (LocalNode node : cluster.nodes()) {
            for (int attempt = 0; attempt < 200; attempt++) {
                byte[] noise = new byte[1 + random.nextInt(4096)];
                random.nextBytes(noise);
                // Half of it begins with a length that fits, to get past the framing.
                if (noise.length > Integer.BYTES && random.nextBoolean()) {
                    ByteBuffer.wrap(noise).putInt(noise.length - Integer.BYTES);
                }
                try (Socket socket = connect(
                        node,
                        attempt % 2 == 0
                                ? node.member().httpPort()
                                : node.member().peerPort())) {
                    socket.getOutputStream().write(noise);
                }
            }
        }
    }

    @Test
    void clientsThatStallOrNeverReadHoldUpNobodyElse() throws IOException {
        List<String> stalls = List.of(
                "GET /v1/cu",
                POST + "Content-Length: " + Limits.REQUEST_BYTES + "\r\n\r\n{",
                get("/v1/tables/" + Events.NAME + "/cut").repeat(100));
        List<Socket> sockets = new ArrayList<>();
        try {
            for (LocalNode node : cluster.nodes()) {
                // If each were given the memory that it announces, they would take more than the node has.
                for (int i = 0; i < 150 * stalls.size(); i++) {
                    Socket socket = connect(node, node.member().httpPort());
                    sockets.add(socket);
                    socket.getOutputStream().write(stalls.get(i % stalls.size()).getBytes(ISO_8859_1));
                }
            }
            traffic.awaitProgress(cluster.nodes());
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private static String get(String target) {
        return "GET " + target + " HTTP/1.1\r\nHost: x\r\n\r\n";
    }

    private static Socket connect(LocalNode node, int port) throws IOException {
        Socket socket = new Socket(node.member().host(), port);
        socket.setSoTimeout((int) Checks.PATIENCE.toMillis());
        return socket;
    }
}
