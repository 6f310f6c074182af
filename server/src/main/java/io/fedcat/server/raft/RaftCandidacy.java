package io.fedcat.server.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.server.election.Candidacy;
import io.fedcat.server.gate.Gate;

/** Lets the lookout start an election, by handing the library what a leader sends to its chosen successor. */
public record RaftCandidacy(Replica replica, Gate gate, Member self) implements Candidacy {
    @Override
    public NodeStatus.Role role() {
        return replica.role();
    }

    @Override
    public boolean isFit() {
        return gate.isCleared() && !replica.inbox().isInstallingSnapshot();
    }

    @Override
    public void stand(long term) {
        String id = PeerIds.of(self).toString();
        TimeoutNowRequest request = TimeoutNowRequest.newBuilder()
                .setGroupId(Replica.GROUP)
                .setServerId(id)
                .setPeerId(id)
                .setTerm(term)
                .build();
        replica.inbox().receive(self, RaftCodec.encode(request));
    }
}
