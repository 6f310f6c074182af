package io.fedcat.server;

import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.server.audit.Auditor;
import io.fedcat.server.barrier.Barrier;
import io.fedcat.server.feed.Subscription;
import io.fedcat.server.history.RemoteHistory;
import io.fedcat.server.http.HttpApi;
import io.fedcat.server.http.Services;
import io.fedcat.server.http.ThisNode;
import io.fedcat.server.peer.Peers;
import io.fedcat.server.peer.Verb;
import io.fedcat.server.process.Usage;
import io.fedcat.server.roster.Roster;
import io.fedcat.server.state.Machine;
import io.fedcat.server.watch.Watch;
import io.fedcat.server.write.Forwarder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires together a node that never votes. It keeps the catalog in memory only, and is fed by a voter. */
final class ReadReplica {
    private static final Logger LOG = LoggerFactory.getLogger(ReadReplica.class);

    private final Roster roster;
    private final HttpApi api;

    private ReadReplica(Roster roster, HttpApi api) {
        this.roster = roster;
        this.api = api;
    }

    static ReadReplica start(NodeConfig config) throws IOException {
        Peers peers = new Peers(config);
        Roster roster = Roster.ofReplica(config, peers);
        RemoteHistory history = new RemoteHistory(peers, roster::votersByNearness);
        Machine machine = new Machine(config.member(), System::nanoTime, history::offload);
        Subscription subscription = new Subscription(config, peers, roster, machine);
        Barrier barrier = new Barrier(peers.loop(), subscription, machine);
        ThisNode node = new ThisReplica(config, machine, subscription, roster);
        Watch watch = Watch.start(config, peers, node::status, machine);
        peers.listen(Map.of(Verb.STATUS, watch.roll()::answer));
        HttpApi api = HttpApi.start(
                config,
                new Services(
                        machine,
                        barrier,
                        new Forwarder(config.member(), peers, machine, null),
                        node,
                        roster,
                        new Usage(Path.of(config.dataDir()), peers),
                        watch));
        roster.start(node::status);
        subscription.start();
        new Auditor(config.member(), peers, machine, roster::voters, 0).start();
        barrier.keepUpWhileIdle();
        LOG.info(
                "{} of cluster {} is listening at {}, as a read replica",
                config.member().name(),
                config.cluster(),
                config.urlOf(config.member()));
        return new ReadReplica(roster, api);
    }

    /** Has the voters stop naming it to clients, and sends away those that it has. */
    void leave() {
        roster.leave().join();
        api.drain();
    }
}
