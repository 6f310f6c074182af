package io.fedcat.server.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;

/** The library's view of the network. It creates this itself, so the outbox comes in with its options. */
final class RaftClient implements RpcClient {
    /** The library reads its timeouts anew at each use, so they can follow the {@link ElectionTimeouts}. */
    static final class Options extends NodeOptions {
        private final RaftOutbox outbox;
        private final ElectionTimeouts timeouts;
        private final NewcomerHold newcomer;

        Options(RaftOutbox outbox, ElectionTimeouts timeouts, NewcomerHold newcomer) {
            this.outbox = outbox;
            this.timeouts = timeouts;
            this.newcomer = newcomer;
        }

        @Override
        public int getCatchupMargin() {
            return newcomer.catchUpMargin(super.getCatchupMargin());
        }

        @Override
        public int getElectionTimeoutMs() {
            return (int) Math.min(Integer.MAX_VALUE, timeouts.followerMs());
        }

        @Override
        public int getLeaderLeaseTimeoutMs() {
            return (int) Math.min(Integer.MAX_VALUE, timeouts.leaderMs());
        }
    }

    /** The library gives a heartbeat half an election timeout, which a distant or starved follower can never meet. */
    private static final long LEAST_TIMEOUT_MS = 1000;

    private @Nullable RaftOutbox outbox;

    @Override
    public boolean init(RpcOptions options) {
        outbox = ((Options) options).outbox;
        return true;
    }

    @Override
    public void invokeAsync(
            Endpoint to, Object request, InvokeContext context, InvokeCallback callback, long timeoutMs) {
        // The callbacks take the library's locks, which the caller may hold, so they never run on its thread.
        requireNonNull(outbox)
                .send(to, (Message) request, Math.max(LEAST_TIMEOUT_MS, timeoutMs))
                .whenCompleteAsync(callback::complete, callback.executor());
    }

    /** Always true: otherwise the library would connect, and wait for it, while holding its node's lock. */
    @Override
    public boolean checkConnection(Endpoint to) {
        return true;
    }

    @Override
    public boolean checkConnection(Endpoint to, boolean createIfAbsent) {
        return true;
    }

    @Override
    public Object invokeSync(Endpoint to, Object request, InvokeContext context, long timeoutMs)
            throws RemotingException {
        throw new RemotingException("Only connecting needs a blocking call, and links connect by themselves.");
    }

    @Override
    public void closeConnection(Endpoint to) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicators) {}

    @Override
    public void shutdown() {}
}
