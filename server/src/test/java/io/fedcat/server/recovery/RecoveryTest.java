package io.fedcat.server.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.fedcat.server.read.ReadIndexProtocol;
import io.fedcat.server.rejoin.RejoinGate;
import io.fedcat.server.rejoin.Witness;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.GenerationStore;
import io.fedcat.server.storage.Generations;
import io.fedcat.server.storage.Position;
import io.fedcat.server.storage.VoterSet;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class RecoveryTest {
    private static final Member LEADER = Member.parse("leader@127.0.0.1:1:2");
    private static final Member OTHER = Member.parse("other@127.0.0.1:3:4");
    private static final long TERM = 3;

    @Test
    void aChangeOfVotersDoesNotCountOnOneThatIsFarAheadInAnotherHistory(@TempDir Path dir) throws IOException {
        Recovery recovery = whoseOtherVoterIsAt(new Position(TERM - 1, 1_000_000), dir);

        assertThat(recovery.isCleared(OTHER).join()).isTrue();
        assertThat(recovery.storesEntriesOf(TERM, OTHER).join()).isFalse();
    }

    @Test
    void oneThatHasStoredAnEntryOfTheLeadersCounts(@TempDir Path dir) throws IOException {
        assertThat(whoseOtherVoterIsAt(new Position(TERM, 1), dir)
                        .storesEntriesOf(TERM, OTHER)
                        .join())
                .isTrue();
    }

    private static Recovery whoseOtherVoterIsAt(Position end, Path dir) throws IOException {
        List<Member> voters = List.of(LEADER, OTHER);
        Network network = new Network() {
            @Override
            public CompletableFuture<byte[]> call(Member peer, MessageType verb, byte[] request, long timeoutMs) {
                return CompletableFuture.completedFuture(
                        new DiskReport(1, TERM, end, end, VoterSet.of(voters), true, Generations.NONE, true).encode());
            }

            @Override
            public ScheduledExecutorService loop() {
                return GlobalEventExecutor.INSTANCE;
            }
        };
        RejoinGate gate =
                new RejoinGate(Witness.at(dir.resolve("witness"), Member.parse("a@host:1:2")), GenerationStore.in(dir));
        DiskState disk = new DiskState(voters, gate);
        NodeConfig config = new NodeConfig(
                "ours", LEADER, "", voters, null, null, Map.of(), 0, 0, 0, 0, 0, 0, false, null, null, false, null);
        return new Recovery(
                config,
                network,
                gate,
                disk,
                new ReadIndexProtocol(LEADER, network, gate, disk, new ReplicatedCatalog(LEADER)));
    }
}
