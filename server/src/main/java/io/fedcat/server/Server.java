package io.fedcat.server;

import static java.util.Map.entry;

import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.server.audit.Auditor;
import io.fedcat.server.barrier.Barrier;
import io.fedcat.server.barrier.Confirmer;
import io.fedcat.server.barrier.VoterRounds;
import io.fedcat.server.disk.DataDirectory;
import io.fedcat.server.disk.DiskProbe;
import io.fedcat.server.disk.DiskState;
import io.fedcat.server.disk.GenerationStore;
import io.fedcat.server.election.Lookout;
import io.fedcat.server.election.Understudy;
import io.fedcat.server.feed.Feed;
import io.fedcat.server.feed.Tail;
import io.fedcat.server.gate.Gate;
import io.fedcat.server.gate.Witness;
import io.fedcat.server.health.HealthMonitor;
import io.fedcat.server.history.HistoryService;
import io.fedcat.server.http.HttpApi;
import io.fedcat.server.http.Services;
import io.fedcat.server.http.ThisNode;
import io.fedcat.server.peer.Peers;
import io.fedcat.server.peer.Relay;
import io.fedcat.server.peer.Verb;
import io.fedcat.server.process.Usage;
import io.fedcat.server.raft.RaftCandidacy;
import io.fedcat.server.raft.RaftNode;
import io.fedcat.server.recovery.Recovery;
import io.fedcat.server.roster.Roster;
import io.fedcat.server.watch.Watch;
import io.fedcat.server.write.Forwarder;
import io.fedcat.server.write.Membership;
import io.fedcat.server.write.Office;
import io.fedcat.server.write.Proposer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires the parts of a voter together. */
final class Server {
    private static final Logger LOG = LoggerFactory.getLogger(Server.class);

    /** Kept reachable, or the collector would close it and release its lock. */
    @SuppressWarnings("unused")
    private final DataDirectory directory;

    private final RaftNode raft;
    private final HttpApi api;

    private Server(DataDirectory directory, RaftNode raft, HttpApi api) {
        this.directory = directory;
        this.raft = raft;
        this.api = api;
    }

    static Server start(NodeConfig config, Path configFile) throws IOException {
        DataDirectory directory = DataDirectory.open(config);
        Peers peers = new Peers(config);
        Gate gate = new Gate(Witness.at(config.witnessFile()), GenerationStore.in(directory.subdirectory("gate")));
        DiskState disk = new DiskState(directory.founders(), gate);

        Tail tail = new Tail();
        RaftNode raft = RaftNode.start(config, directory, disk, gate, peers, tail);
        Auditor auditor = new Auditor(
                config.member(),
                peers,
                raft.machine(),
                disk::voters,
                disk.position().index());
        Confirmer confirmer = new Confirmer(config.member(), peers, gate, disk, raft.machine());
        Recovery recovery = new Recovery(config, peers, gate, disk, confirmer);
        VoterRounds rounds = new VoterRounds(config.member(), confirmer, raft.machine(), raft.inbox()::learnCommit);
        Barrier barrier = new Barrier(peers.loop(), rounds, raft.machine());
        Roster roster = Roster.ofVoter(config, peers, disk::voters);
        ThisNode node = new ThisVoter(config, gate, disk, recovery, raft, rounds, roster);
        Feed feed = new Feed(peers, barrier, raft.machine(), tail, node::requireServing);
        Lookout lookout = new Lookout(config, peers, disk, new RaftCandidacy(raft, gate, config.member()));
        HealthMonitor health = new HealthMonitor(config.member(), peers, gate, disk);
        Proposer proposer = new Proposer(config, raft);
        Forwarder forwarder = new Forwarder(
                config.member(),
                peers,
                raft.machine(),
                new Office(proposer, new Membership(configFile, raft, proposer, recovery)));
        Watch watch = Watch.start(config, peers, node::status, raft.machine());

        gate.start(disk.term(), disk.position(), disk.voters().isEmpty());
        peers.listen(Map.ofEntries(
                entry(Verb.RAFT, raft.inbox()::receive),
                entry(Verb.CONFIRM, confirmer::answer),
                entry(Verb.AUDIT, auditor::answer),
                entry(Verb.LOOK, lookout::answer),
                entry(Verb.REPORT, recovery::answer),
                entry(Verb.SUBMIT, forwarder::receiveSubmission),
                entry(Verb.CHANGE_VOTERS, forwarder::receiveVoterChange),
                entry(Verb.STATUS, watch.roll()::answer),
                entry(Verb.ANNOUNCE, roster::answer),
                entry(Verb.FEED, feed::answerPull),
                entry(Verb.COPY, feed::answerCopy),
                entry(Verb.HISTORY, new HistoryService(raft.machine()::catalog)::answer),
                entry(Verb.HEALTH, health::answer),
                entry(Verb.RELAY, new Relay(peers, disk::voters)::answer)));
        recovery.start();
        auditor.start();
        lookout.start();
        DiskProbe.start(Path.of(config.dataDir()), disk.health());
        health.start();
        barrier.keepUpWhileIdle();
        Understudy.start();
        roster.start(node::status);
        proposer.startTicking();
        HttpApi api = HttpApi.start(
                config,
                new Services(
                        raft.machine(),
                        barrier,
                        forwarder,
                        node,
                        roster,
                        new Usage(Path.of(config.dataDir()), peers),
                        watch));
        LOG.info(
                "{} of cluster {} is listening at {}, with term {} and its log at {}",
                config.member().name(),
                config.cluster(),
                config.urlOf(config.member()),
                disk.term(),
                disk.position());
        return new Server(directory, raft, api);
    }

    /** It goes on voting while it drains, and nothing is closed: the disk must be right after a kill anyway. */
    void leave() {
        raft.handOverLeadership().join();
        api.drain();
        // Another node that is stopping may have handed over to this one meanwhile.
        raft.handOverLeadership().join();
    }
}
