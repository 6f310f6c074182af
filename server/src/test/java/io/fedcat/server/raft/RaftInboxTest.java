package io.fedcat.server.raft;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import io.fedcat.model.cluster.Member;
import io.fedcat.server.storage.Generations;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftInboxTest {
    @Test
    void aVoterDoesNotAnswerForAnotherOfItsName(@TempDir Path directory) throws IOException {
        try (Group group = new Group(directory, 3, 1000)) {
            Voter voter = group.last();
            voter.start(0);
            Member own = voter.config.member();
            Member leader = group.voters.get(0).config.member();
            AppendEntriesRequest heartbeat = AppendEntriesRequest.newBuilder()
                    .setGroupId(RaftNode.GROUP)
                    .setServerId(PeerIds.of(leader).toString())
                    .setPeerId(PeerIds.of(new Member(own.name(), "127.0.0.2", 1, own.peerPort()))
                            .toString())
                    .setTerm(1)
                    .setPrevLogTerm(0)
                    .setPrevLogIndex(0)
                    .setCommittedIndex(0)
                    .build();

            assertThat(voter.raft.inbox().receive(leader, RaftCodec.encode(heartbeat, Generations.NONE)))
                    .failsWithin(60, SECONDS)
                    .withThrowableThat()
                    .withMessageContaining("found one for n2@127.0.0.2");
        }
    }
}
