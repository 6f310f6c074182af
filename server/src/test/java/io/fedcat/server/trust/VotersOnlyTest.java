package io.fedcat.server.trust;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.Json;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.fedcat.server.peer.Peers;
import io.fedcat.server.storage.DiskState;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The node c was down while d took the place of a. Of those that it knows, only b is left. */
class VotersOnlyTest implements Network {
    private static final NodeConfig CONFIG = Json.read("""
            {"cluster": "test", "member": "c@127.0.0.1:1:2", "data_dir": "unused",
             "security": {"certificate": "", "private_key": "", "authority": "", "operator_keys": ""}}
            """.getBytes(UTF_8), NodeConfig.class);

    private final EventLoop loop = new DefaultEventLoop();
    private final List<Member> peersOfC = new CopyOnWriteArrayList<>();
    private final VotersOnly atB =
            new VotersOnly(CONFIG, List::of, this, diskOf(member("b"), member("c"), member("d")), List::of, null);
    private final Peers.Handler atC = new VotersOnly(
                    CONFIG, () -> peersOfC, this, diskOf(member("a"), member("b"), member("c")), List::of, null)
            .guard((from, request) -> CompletableFuture.completedFuture(request));

    @AfterEach
    void stop() {
        var unused = loop.shutdownGracefully();
    }

    @Test
    void aNodeThatLagsHearsALeaderThatItDoesNotKnow() {
        assertThat(send("d")).containsExactly(7);
    }

    @Test
    void itDoesNotHearAReadReplica() {
        assertThatThrownBy(() -> send("replica")).hasMessageContaining("expected a voter");
        assertThat(send("b")).containsExactly(7);
    }

    @Test
    void itHearsAVoterThatWasAddedToItsFileAfterItStarted() {
        assertThatThrownBy(() -> send("e")).hasMessageContaining("expected a voter");
        peersOfC.add(member("e"));
        assertThat(send("e")).containsExactly(7);
    }

    private byte[] send(String from) {
        return CompletableFuture.completedFuture(new byte[] {7})
                .thenComposeAsync(request -> atC.handle(member(from), request), loop)
                .join();
    }

    @Override
    public EventLoop loop() {
        return loop;
    }

    @Override
    public CompletableFuture<byte[]> call(Member peer, MessageType verb, byte[] request, long timeoutMs) {
        return peer.name().equals("b")
                ? atB.answer(CONFIG.member(), request)
                : CompletableFuture.failedFuture(new IOException("it is gone"));
    }

    private static DiskState diskOf(Member... voters) {
        return new DiskState(List.of(voters), (term, position) -> {});
    }

    private static Member member(String name) {
        return new Member(name, "127.0.0.1", 1, 2);
    }
}
