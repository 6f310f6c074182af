package io.fedcat.server.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import io.fedcat.server.rejoin.RejoinGate;
import io.fedcat.server.storage.Position;

/** Holds the library's messages to the gate's rules, the same in both directions. */
final class GateCheck {
    private GateCheck() {}

    static boolean passes(RejoinGate gate, Message request) {
        if (request instanceof AppendEntriesRequest append) {
            return gate.passesLeader(append.getTerm());
        }
        if (request instanceof RequestVoteRequest vote) {
            Position candidate = new Position(vote.getLastLogTerm(), vote.getLastLogIndex());
            return vote.getPreVote() ? gate.passesPreVote(candidate) : gate.passesVote(vote.getTerm(), candidate);
        }
        if (request instanceof InstallSnapshotRequest install) {
            return gate.passesLeader(install.getTerm());
        }
        if (request instanceof TimeoutNowRequest timeoutNow) {
            return gate.passesLeader(timeoutNow.getTerm());
        }
        return request instanceof GetFileRequest && gate.isOpen();
    }
}
