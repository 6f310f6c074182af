package io.fedcat.server;

import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.server.directory.NodeDirectory;
import io.fedcat.server.http.HttpApi;
import io.fedcat.server.http.Services;
import io.fedcat.server.http.ThisNode;
import io.fedcat.server.monitor.NodeMonitor;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Peers;
import io.fedcat.server.read.ReadBarrier;
import io.fedcat.server.replica.RemoteQueries;
import io.fedcat.server.replica.Subscription;
import io.fedcat.server.runtime.Usage;
import io.fedcat.server.security.Security;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.write.Forwarder;
import io.fedcat.server.write.LevelSupport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires together a node that never votes. It caches the tables that its clients read, in memory only, and is fed by a voter. */
final class ReadReplica {
    private static final Logger LOG = LoggerFactory.getLogger(ReadReplica.class);

    private final NodeDirectory nodeDirectory;
    private final HttpApi api;

    private ReadReplica(NodeDirectory nodeDirectory, HttpApi api) {
        this.nodeDirectory = nodeDirectory;
        this.api = api;
    }

    static ReadReplica start(NodeConfig config) throws IOException {
        Peers peers = new Peers(config);
        NodeDirectory nodeDirectory = NodeDirectory.ofReplica(config, peers);
        ReplicatedCatalog machine = new ReplicatedCatalog(config.member());
        Subscription subscription = new Subscription(config, peers, nodeDirectory, machine);
        ReadBarrier barrier = new ReadBarrier(peers.loop(), subscription, machine);
        ThisNode node = new ThisReplica(config, machine, subscription, nodeDirectory);
        NodeMonitor watch = NodeMonitor.start(config, peers, node::status, machine, () -> false);
        peers.listen(Map.of(MessageType.STATUS, watch.roll()::answer));
        HttpApi api = HttpApi.start(
                config,
                Security.of(config),
                new Services(
                        machine,
                        barrier,
                        new RemoteQueries(peers, nodeDirectory::votersByNearness, barrier),
                        new Forwarder(
                                config.member(),
                                peers,
                                machine,
                                new LevelSupport(config.member(), peers, nodeDirectory::participants),
                                null),
                        node,
                        nodeDirectory,
                        new Usage(Path.of(config.dataDir()), peers),
                        watch,
                        () -> false));
        nodeDirectory.start(node::status);
        subscription.start();
        barrier.keepUpWhileIdle();
        LOG.info(
                "{} of cluster {} is listening at {}, as a read replica",
                config.member().name(),
                config.cluster(),
                config.urlOf(config.member()));
        return new ReadReplica(nodeDirectory, api);
    }

    /** Has the voters stop naming it to clients, and sends away those that it has. */
    void leave() {
        nodeDirectory.leave().join();
        api.drain();
    }
}
