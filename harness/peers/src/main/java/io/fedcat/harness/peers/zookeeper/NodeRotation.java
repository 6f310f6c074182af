package io.fedcat.harness.peers.zookeeper;

import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Collection;
import java.util.List;
import org.apache.zookeeper.client.HostProvider;

/** Offers a session its nodes in turn. ZooKeeper's own provider would sleep for a second after each round. */
final class NodeRotation implements HostProvider {
    private final List<URI> nodes;
    private int turn;

    NodeRotation(List<URI> nodes) {
        this.nodes = nodes;
    }

    @Override
    public int size() {
        return nodes.size();
    }

    @Override
    public InetSocketAddress next(long spinDelay) {
        URI node = nodes.get(turn++ % nodes.size());
        return new InetSocketAddress(node.getHost(), node.getPort());
    }

    @Override
    public void onConnected() {}

    @Override
    public boolean updateServerList(Collection<InetSocketAddress> addresses, InetSocketAddress current) {
        return false;
    }
}
