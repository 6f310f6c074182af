package io.fedcat.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.access.Strangers;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The gate's first clause: a reply reaches only the process and the request that asked. */
@Timeout(60)
class PeersTest {
    private static final long PATIENCE_MS = 60_000;
    private static final Member CANDIDATE = Member.parse("candidate@127.0.0.1:1:2");
    private static final byte[] YES = {1};
    private static final byte[] NO = {0};

    private final BlockingQueue<CompletableFuture<byte[]>> unanswered = new LinkedBlockingQueue<>();
    private final List<Peers> started = new ArrayList<>();
    private HeldPort port;
    private Member voter;

    @BeforeEach
    void listen() throws IOException {
        port = new HeldPort();
        voter = Member.parse("voter@127.0.0.1:1:" + port.number());
        start(voter, "ours").listen(Map.of(MessageType.RAFT, (from, request) -> {
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            unanswered.add(reply);
            return reply;
        }));
    }

    @AfterEach
    void stop() throws IOException {
        started.forEach(peers -> peers.loop().shutdownGracefully(0, 0, SECONDS));
        port.close();
    }

    @Test
    void aVoteForAnEarlierProcessDoesNotReachTheNext() throws IOException, InterruptedException {
        ask(start(CANDIDATE, "ours"));
        CompletableFuture<byte[]> toEarlier = unanswered.take();
        CompletableFuture<byte[]> heard = ask(start(CANDIDATE, "ours"));
        CompletableFuture<byte[]> toNext = unanswered.take();

        toEarlier.complete(YES);
        toNext.complete(NO);

        assertThat(heard.join()).isEqualTo(NO);
    }

    @Test
    void repliesInAnotherOrderFindTheirOwnRequests() throws IOException, InterruptedException {
        Peers candidate = start(CANDIDATE, "ours");
        CompletableFuture<byte[]> first = ask(candidate);
        CompletableFuture<byte[]> second = ask(candidate);
        CompletableFuture<byte[]> toFirst = unanswered.take();

        unanswered.take().complete(NO);
        assertThat(second.join()).isEqualTo(NO);
        toFirst.complete(YES);

        assertThat(first.join()).isEqualTo(YES);
    }

    @Test
    void aNodeOfAnotherClusterIsNotHeard() throws IOException {
        assertThat(ask(start(CANDIDATE, "theirs")))
                .failsWithin(30, SECONDS)
                .withThrowableThat()
                .withMessageContaining("cannot reach voter");
        assertThat(unanswered).isEmpty();
    }

    @Test
    void silentStrangersPushOutOneAnotherAndNoPeer() throws IOException, InterruptedException {
        CompletableFuture<byte[]> before = ask(start(CANDIDATE, "ours"));
        CompletableFuture<byte[]> toBefore = unanswered.take();
        List<Socket> strangers = new ArrayList<>();
        try {
            while (strangers.size() <= Strangers.MOST) {
                strangers.add(new Socket(voter.host(), voter.peerPort()));
            }

            strangers.get(0).setSoTimeout(30_000);
            assertThat(strangers.get(0).getInputStream().read()).isEqualTo(-1);
            CompletableFuture<byte[]> after = ask(start(CANDIDATE, "ours"));
            unanswered.take().complete(NO);
            toBefore.complete(YES);
            assertThat(before.join()).isEqualTo(YES);
            assertThat(after.join()).isEqualTo(NO);
        } finally {
            for (Socket stranger : strangers) {
                stranger.close();
            }
        }
    }

    @Test
    void aRelayDoesNotPassACallToARemovedVoterOfTheSameName() throws IOException, InterruptedException {
        Peers lagging = start(Member.parse("relay@127.0.0.1:3:4"), "ours");
        Relay relay = new Relay(lagging, () -> List.of(CANDIDATE, voter));

        assertThat(relayTo(relay, "127.0.0.2")).isCompletedExceptionally();

        CompletableFuture<byte[]> heard = relayTo(relay, voter.host());
        unanswered.take().complete(YES);
        assertThat(heard.join()).isEqualTo(YES);
    }

    @Test
    void aStaleRouteDoesNotLeadToARemovedVoterOfTheSameName() throws IOException, InterruptedException {
        Peers routed = start(CANDIDATE, "ours", Map.of(voter.name(), voter.host() + ":" + voter.peerPort()));

        CompletableFuture<byte[]> forSuccessor =
                routed.call(voter.name(), "127.0.0.2", voter.peerPort(), MessageType.RAFT, new byte[0], PATIENCE_MS);
        forSuccessor.handle((reply, failure) -> reply).join();
        assertThat(unanswered).isEmpty();

        CompletableFuture<byte[]> heard = ask(routed);
        unanswered.take().complete(YES);
        assertThat(heard.join()).isEqualTo(YES);
    }

    @Test
    void signsOfLifeDoNotHoldUpAQuestionAboutAStatus() throws IOException, InterruptedException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Member rogue = Member.parse("rogue@127.0.0.1:1:" + listener.getLocalPort());
            CompletableFuture<byte[]> reply = start(CANDIDATE, "ours").call(rogue, MessageType.STATUS, NO, 500);
            try (Socket caller = listener.accept()) {
                for (int sign = 0; sign < 400 && !reply.isDone(); sign++) {
                    caller.getOutputStream().write(new byte[Integer.BYTES + Long.BYTES + 1]);
                    Thread.sleep(50);
                }
                assertThat(reply).isCompletedExceptionally();
            } catch (SocketException givenUp) {
                assertThat(reply).failsWithin(30, SECONDS);
            }
        }
    }

    private CompletableFuture<byte[]> relayTo(Relay relay, String host) {
        return relay.answer(
                CANDIDATE,
                Relay.wrap(voter.name(), host, voter.peerPort(), MessageType.RAFT, new byte[0], PATIENCE_MS));
    }

    private CompletableFuture<byte[]> ask(Peers candidate) {
        return candidate.call(voter, MessageType.RAFT, new byte[0], PATIENCE_MS);
    }

    private Peers start(Member member, String cluster) throws IOException {
        return start(member, cluster, Map.of());
    }

    private Peers start(Member member, String cluster, Map<String, String> routes) throws IOException {
        Peers peers = new Peers(new NodeConfig(
                cluster, member, "", List.of(), null, null, routes, 0, 0, 0, 0, 0, 0, false, null, null, false, null));
        started.add(peers);
        return peers;
    }
}
