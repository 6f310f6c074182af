package io.fedcat.server.peer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A slow or indirect way between two nodes costs time, and nothing more. */
@Timeout(120)
class SlowLinksTest {
    private static final Member CALLER = Member.parse("caller@127.0.0.1:1:2");
    private static final long TIMEOUT_MS = 1000;
    private static final int BYTES_PER_STEP = 1000;
    private static final long STEP_MS = 20;

    /** It takes two seconds on the slow link. */
    private static final byte[] LARGE = new byte[100 * BYTES_PER_STEP];

    private final List<AutoCloseable> opened = new ArrayList<>();
    private Member callee;
    private Map<String, String> slowRoute;

    @BeforeEach
    void start() throws IOException {
        callee = onFreePort("callee");
        peers(callee, Map.of())
                .listen(Map.of(
                        MessageType.RAFT, (from, request) -> completedFuture(new byte[1]),
                        MessageType.AUDIT, (from, request) -> completedFuture(new byte[1]),
                        MessageType.FEED, (from, request) -> completedFuture(LARGE)));
        ServerSocket link = new ServerSocket(0, 50, InetAddress.getByName(callee.host()));
        opened.add(link);
        slowRoute = Map.of(callee.name(), callee.host() + ":" + link.getLocalPort());
        inBackground(() -> {
            while (!link.isClosed()) {
                Socket from = link.accept();
                Socket to = new Socket(callee.host(), callee.peerPort());
                inBackground(() -> trickle(from, to));
                inBackground(() -> trickle(to, from));
            }
        });
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
    }

    @Test
    void aRequestThatTakesLongerThanItsTimeoutArrives() throws Exception {
        assertThat(someAttempt(peers(CALLER, slowRoute), MessageType.RAFT, LARGE))
                .hasSize(1);
    }

    @Test
    void aReplyThatTakesLongerThanItsTimeoutArrives() throws Exception {
        assertThat(someAttempt(peers(CALLER, slowRoute), MessageType.FEED, new byte[1]))
                .hasSameSizeAs(LARGE);
    }

    @Test
    void aRequestArrivesOverASlowLinkBehindARelay() throws Exception {
        assertThat(someAttempt(behindRelay(slowRoute), MessageType.RAFT, LARGE)).hasSize(1);
    }

    /** A leader that has restarted serves only once a majority has answered this. */
    @Test
    void hashesAreComparedThroughARelay() throws Exception {
        assertThat(someAttempt(behindRelay(Map.of()), MessageType.AUDIT, new byte[1]))
                .hasSize(1);
    }

    /** Callers send a failed message again, so a pause of the machine cannot fail these tests. Null if none was answered. */
    private byte @Nullable [] someAttempt(Peers caller, MessageType verb, byte[] request) throws InterruptedException {
        for (int attempt = 0; attempt < 15; attempt++) {
            byte[] reply = caller.call(callee, verb, request, TIMEOUT_MS)
                    .exceptionally(failure -> null)
                    .join();
            if (reply != null) {
                return reply;
            }
            Thread.sleep(100);
        }
        return null;
    }

    /** A caller whose own way to the callee leads nowhere. */
    private Peers behindRelay(Map<String, String> routesOfRelay) throws IOException {
        Member relay = onFreePort("relay");
        Peers relaying = peers(relay, routesOfRelay);
        relaying.listen(Map.of(MessageType.RELAY, new Relay(relaying, () -> List.of(CALLER, relay, callee))::answer));
        Peers caller = peers(CALLER, Map.of(callee.name(), "127.0.0.1:1"));
        CompletableFuture.runAsync(() -> caller.useRelays(Map.of(callee.name(), relay)), caller.loop())
                .join();
        return caller;
    }

    private Member onFreePort(String name) throws IOException {
        HeldPort port = new HeldPort();
        opened.add(port);
        return Member.parse(name + "@127.0.0.1:1:" + port.number());
    }

    private Peers peers(Member member, Map<String, String> routes) throws IOException {
        Peers peers = new Peers(new NodeConfig(
                "ours", member, "", List.of(), null, null, routes, 0, 0, 0, 0, 0, 0, false, null, null, false, null));
        opened.add(peers::close);
        return peers;
    }

    private static void trickle(Socket from, Socket to) throws IOException, InterruptedException {
        try (from;
                to) {
            byte[] step = new byte[BYTES_PER_STEP];
            for (int count = from.getInputStream().read(step);
                    count > 0;
                    count = from.getInputStream().read(step)) {
                to.getOutputStream().write(step, 0, count);
                Thread.sleep(STEP_MS);
            }
        }
    }

    private interface Work {
        void run() throws IOException, InterruptedException;
    }

    private static void inBackground(Work work) {
        Thread thread = new Thread(() -> {
            try {
                work.run();
            } catch (IOException | InterruptedException closed) {
                // That is how a connection, and the test, end.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }
}
