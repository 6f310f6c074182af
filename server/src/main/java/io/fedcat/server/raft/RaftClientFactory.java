package io.fedcat.server.raft;

import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;

/** Found by the library's service loader, in place of its own transport. */
@SPI(priority = 1)
public final class RaftClientFactory implements RaftRpcFactory {
    @Override
    public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
        return new RaftClient();
    }

    @Override
    public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
        throw new UnsupportedOperationException("Requests reach the library through RaftInbox.");
    }

    @Override
    public void registerProtobufSerializer(String className, Object... arguments) {
        // RaftCodec lists the messages itself.
    }
}
