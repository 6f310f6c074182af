package io.fedcat.server.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import io.fedcat.server.state.Leadership;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftOutboxTest {
    /**
     * The leader never applies an entry that changes the voters, but a follower that loads a snapshot which ends on one
     * counts it as applied. A read replica that went from there to a voter that confirmed less would halt.
     */
    @Test
    void aLeaderConfirmsNoLessThanTheSnapshotThatItHasSent(@TempDir Path directory) throws IOException {
        try (Group group = new Group(directory, 3, 1000)) {
            Voter leader = group.elect(2);
            leader.write(1);
            Leadership leadership = requireNonNull(leader.raft.machine().leadership());
            long unannounced = leadership.visibleIndex() + 1;

            leader.send(
                    group.last(),
                    InstallSnapshotRequest.newBuilder()
                            .setGroupId(RaftNode.GROUP)
                            .setServerId(PeerIds.of(leader.config.member()).toString())
                            .setPeerId(PeerIds.of(group.last().config.member()).toString())
                            .setTerm(leadership.term())
                            .setMeta(SnapshotMeta.newBuilder()
                                    .setLastIncludedTerm(leadership.term())
                                    .setLastIncludedIndex(unannounced))
                            .setUri("")
                            .build());

            assertThat(leadership.visibleIndex()).isEqualTo(unannounced);
        }
    }
}
