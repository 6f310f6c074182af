package io.fedcat.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.model.codec.Json;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.Position;
import io.fedcat.server.storage.VoterSet;
import io.fedcat.server.tls.TlsMaterial;
import io.fedcat.server.trust.Introductions;
import io.fedcat.server.trust.VotersOnly;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The voters were a, b and c. Then c slept, and d joined. It is here, and not beside the server, since it needs an authority. */
class IntroductionsTest {
    private final EventLoop loop = new DefaultEventLoop();
    private final Map<String, Node> up = new ConcurrentHashMap<>();

    @TempDir
    Path dir;

    private Keyring keyring;

    @BeforeEach
    void makeAnAuthority() {
        keyring = Keyring.create(dir.resolve("secrets"));
    }

    @AfterEach
    void stop() {
        var unused = loop.shutdownGracefully();
    }

    @Test
    void theNewcomerIsHeardWhenAllWhoKnewItAreGoneAndItHasRestarted() throws IOException {
        new Node("a", 20, "a b c d").showTo(new Node("d", 20, "a b c d"));
        up.clear();

        assertThat(sleeper().hears(new Node("d", 30, "a c d"))).isTrue();
    }

    @Test
    void soIsOneWhomOnlyTheNewcomerHasSeenJoin() throws IOException {
        Node d = new Node("d", 30, "c d e");
        Node e = new Node("e", 30, "c d e");
        new Node("a", 20, "a b c d").showTo(d);
        d.showTo(e);
        up.clear();

        assertThat(sleeper().hears(e)).isTrue();
    }

    @Test
    void aReplicaGainsNothingByItsOwnWordOrByThoseForOthers() throws IOException {
        Node replica = new Node("r", 99, "a b c r");
        new Node("a", 20, "a b c d").showTo(replica);
        up.clear();

        assertThat(sleeper().hears(replica)).isFalse();
    }

    @Test
    void norByAWordThatItSignsInAVotersName() throws IOException {
        Node replica = new Node("r", 99, "a b c r");
        new Node("a", 99, "a b c r", keyring.certify("test", member("r")), "r").showTo(replica);
        up.clear();

        assertThat(sleeper().hears(replica)).isFalse();
    }

    @Test
    void norByAWordOfAnotherAuthority() throws IOException {
        Node replica = new Node("r", 99, "a b c r");
        SecurityConfig foreign = Keyring.create(dir.resolve("foreign")).certify("test", member("a"));
        new Node("a", 99, "a b c r", foreign, "a").showTo(replica);
        up.clear();

        assertThat(sleeper().hears(replica)).isFalse();
    }

    @Test
    void norByChangingAVotersWord() throws IOException {
        new Node("a", 20, "a b c dddd").showTo(new Node("rrrr", 0, "a"));
        up.clear();
        Path file = dir.resolve("rrrr");
        String latin = Files.readString(file, ISO_8859_1);
        assertThat(latin).contains("dddd");
        Files.writeString(file, latin.replace("dddd", "rrrr"), ISO_8859_1);

        assertThat(sleeper().hears(new Node("rrrr", 0, "a"))).isFalse();
    }

    @Test
    void aRemovedVoterIsNotHeardByOneThatKnowsOfItsRemovalOrCanAskOrIsEmpty() throws IOException {
        Node d = new Node("d", 99, "a b c d");
        new Node("a", 20, "a b c d").showTo(d);
        up.clear();
        assertThat(new Node("c", 30, "a b c").hears(d)).as("it knows").isFalse();
        assertThat(new Node("c", 0, "").hears(d)).as("it is empty").isFalse();

        new Node("b", 30, "a b c");
        assertThat(sleeper().hears(d)).as("b knows").isFalse();
    }

    @Test
    void aDamagedFileKeepsNoNodeFromStarting() throws IOException {
        Files.write(dir.resolve("d"), new byte[] {9, 9, 9});
        Node d = new Node("d", 20, "a b c d");
        new Node("a", 20, "a b c d").showTo(d);
        up.clear();

        assertThat(sleeper().hears(d)).isTrue();
    }

    private Node sleeper() throws IOException {
        return new Node("c", 10, "a b c");
    }

    private static Member member(String name) {
        return new Member(name, "127.0.0.1", 1, 2);
    }

    private static NodeConfig config(String name, SecurityConfig security) {
        return Json.read(
                Json.write(
                        Map.of("cluster", "test", "member", member(name), "data_dir", "unused", "security", security)),
                NodeConfig.class);
    }

    private final class Node implements Network {
        private final Member self;
        private final Introductions introductions;
        private final VotersOnly guard;

        Node(String name, long index, String voters) throws IOException {
            this(name, index, voters, keyring.certify("test", member(name)), name);
        }

        /** @param certified the name in its certificate */
        Node(String name, long index, String voters, SecurityConfig security, String certified) throws IOException {
            self = member(name);
            DiskState disk = new DiskState(List.of(), (term, position) -> {});
            disk.snapshotStored(
                    new Position(1, index + 1),
                    VoterSet.of(Stream.of(voters.split(" ", -1))
                            .filter(voter -> !voter.isEmpty())
                            .map(IntroductionsTest::member)
                            .toList()));
            NodeConfig config = config(name, security);
            TlsMaterial tls =
                    TlsMaterial.of(config(certified, security), security).get();
            introductions = new Introductions(config, () -> tls, this, disk::view, dir.resolve(name));
            guard = new VotersOnly(config, () -> List.of(member("a")), this, disk, List::of, introductions);
            up.put(name, this);
        }

        void showTo(Node other) {
            introductions.welcome(other.self).join();
        }

        boolean hears(Node other) {
            other.showTo(this);
            return CompletableFuture.completedFuture("Raft".getBytes(UTF_8))
                    .thenComposeAsync(
                            message -> guard.guard((from, same) -> CompletableFuture.completedFuture(same))
                                    .handle(other.self, message),
                            loop)
                    .handle((reply, refusal) -> refusal == null)
                    .join();
        }

        @Override
        public CompletableFuture<byte[]> call(Member peer, MessageType verb, byte[] request, long timeoutMs) {
            return CompletableFuture.supplyAsync(() -> requireNonNull(up.get(peer.name()), "it is gone"), loop)
                    .thenComposeAsync(callee -> callee.guard.answer(self, request), loop);
        }

        @Override
        public EventLoop loop() {
            return loop;
        }
    }
}
