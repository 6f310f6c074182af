package io.fedcat.server.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.server.election.Candidacy;
import io.fedcat.server.rejoin.RejoinGate;
import io.fedcat.server.storage.Generations;

/** Lets the failure detector start an election, by handing the library what a leader sends to its chosen successor. */
public record RaftCandidacy(RaftNode raft, RejoinGate gate, Member self) implements Candidacy {
    @Override
    public NodeStatus.Role role() {
        return raft.role();
    }

    @Override
    public boolean isLedBy(Member voter, long term) {
        return raft.inbox().isLedBy(voter, term);
    }

    @Override
    public long messagesFromLeaders() {
        return raft.inbox().messagesFromLeaders();
    }

    @Override
    public void advise(boolean trustsLeader, long allowForPausesMs) {
        raft.timeouts().advise(trustsLeader, allowForPausesMs);
    }

    @Override
    public boolean isFit() {
        return gate.isCleared() && !raft.inbox().isInstallingSnapshot();
    }

    @Override
    public boolean isReplaying(long lastIndex) {
        return raft.machine().leadership() == null && lastIndex - raft.machine().appliedIndex() > LONG_REPLAY;
    }

    @Override
    public void stand(long term) {
        String id = PeerIds.of(self).toString();
        TimeoutNowRequest request = TimeoutNowRequest.newBuilder()
                .setGroupId(RaftNode.GROUP)
                .setServerId(id)
                .setPeerId(id)
                .setTerm(term)
                .build();
        raft.inbox().receive(self, RaftCodec.encode(request, Generations.NONE));
    }
}
