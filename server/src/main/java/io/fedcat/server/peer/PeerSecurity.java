package io.fedcat.server.peer;

import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.server.tls.TlsMaterial;
import io.netty.channel.Channel;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.concurrent.CompletableFuture;

/** What protects the connections between nodes. */
interface PeerSecurity {
    PeerSecurity NONE = new PeerSecurity() {
        @Override
        public void accept(Channel channel) {}

        @Override
        public CompletableFuture<?> dial(Channel channel, String peer) {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public void requirePeer(Channel channel, String name) {}
    };

    static PeerSecurity of(NodeConfig config) throws IOException {
        return config.security() == null
                ? NONE
                : new MutualTls(config.cluster(), TlsMaterial.of(config, config.security()));
    }

    /** Called on each connection that comes in, before anything is read. */
    void accept(Channel channel);

    /** Completes, on the channel's loop, once the other end has proved to be that peer. Nothing may be sent before. */
    CompletableFuture<?> dial(Channel channel, String peer);

    /** Checks that the other end is the node that it says it is. */
    void requirePeer(Channel channel, String name) throws IOException, GeneralSecurityException;
}
