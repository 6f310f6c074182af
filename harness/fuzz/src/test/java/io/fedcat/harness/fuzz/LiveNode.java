package io.fedcat.harness.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.code_intelligence.jazzer.api.BugDetectors;
import io.fedcat.local.net.Port;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.Json;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.Submission;
import io.fedcat.server.ServerMain;
import io.fedcat.server.storage.DataDirectory;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.Executors;

/**
 * A cluster of one, inside this JVM so that the fuzzer sees which of its code an input reaches. A node cannot be shut
 * down, so there is one for all tests. If an input makes it halt, the JVM ends with it.
 */
final class LiveNode {
    static final String CLUSTER = "fuzz";

    /** A node that is silent for this long is wedged. */
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private static final Port HTTP = Port.reserveAny();
    private static final Port PEER = Port.reserveAny();

    static final Member MEMBER = Member.parse("n1@" + Port.HOST + ":" + HTTP.number() + ":" + PEER.number());

    private static boolean started;

    private LiveNode() {}

    /** Call it from the fuzz target itself, since the fuzzer forbids connections anew for each input. */
    static synchronized void start() throws IOException {
        BugDetectors.allowNetworkConnections((host, port) -> host.equals(Port.HOST) || host.equals("localhost"));
        if (started) {
            return;
        }
        started = true;
        // Surefire buffers the stream that it puts in this place, so a node that halts would take its reason with it.
        System.setErr(new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8));
        Path home = Files.createTempDirectory(Path.of("target"), "node");
        NodeConfig config = new NodeConfig(
                CLUSTER,
                MEMBER,
                home.resolve("data").toString(),
                List.of(),
                home.toString(),
                null,
                Map.of(),
                1000,
                0,
                0,
                0,
                0,
                1,
                false,
                null,
                null,
                false,
                null);
        DataDirectory.found(config);
        Path file = Files.write(home.resolve("config.json"), Json.write(config));
        Executors.newSingleThreadExecutor(task -> {
                    Thread thread = new Thread(task);
                    thread.setDaemon(true);
                    return thread;
                })
                .submit(() -> {
                    ServerMain.run(file);
                    return null;
                });
        await().atMost(PATIENCE).ignoreExceptions().untilAsserted(LiveNode::assertServes);
        String create = Script.tour().get(0).substring(1);
        // The first commit loads and instruments many classes, so its outcome may be unknown until it is sent again.
        await().atMost(PATIENCE)
                .pollInSameThread()
                .untilAsserted(() -> assertThat(status("POST /v1/commits HTTP/1.1\r\nIdempotency-Key: 0-start", create))
                        .hasValue(200));
    }

    static void assertServes() throws IOException {
        assertThat(status("GET /readyz HTTP/1.1", ""))
                .as("the status of /readyz")
                .hasValue(200);
    }

    /** Every request of the tour, as clients and peers send them. */
    static List<byte[]> submissions() {
        List<String> tour = Script.tour();
        return tour.stream()
                .flatMap(line -> Script.submission(line, new RequestId(0, "line" + tour.indexOf(line))).stream())
                .map(Submission::bytes)
                .toList();
    }

    /** Sends a request line with any headers, and a body. Empty if the node hangs up instead of answering. */
    static OptionalInt status(String head, String body) throws IOException {
        try (Socket socket = connect(MEMBER.httpPort())) {
            return status(socket, head, body);
        }
    }

    static OptionalInt status(Socket socket, String head, String body) throws IOException {
        StringBuilder reply = new StringBuilder();
        try {
            String request = head + "\r\nHost: node\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
            socket.getOutputStream().write(request.getBytes(ISO_8859_1));
            while (reply.indexOf("\r\n\r\n") < 0) {
                reply.append((char) new DataInputStream(socket.getInputStream()).readUnsignedByte());
            }
        } catch (EOFException | SocketException hungUp) {
            return OptionalInt.empty();
        }
        return OptionalInt.of(Integer.parseInt(reply.toString().split(" ", 3)[1]));
    }

    static Socket connect(int port) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout((int) PATIENCE.toMillis());
        socket.setTcpNoDelay(true);
        // Thousands of connections a second would otherwise use up the machine's ports.
        socket.setSoLinger(true, 0);
        return socket;
    }
}
