package io.fedcat.server;

import static java.util.Map.entry;

import io.fedcat.catalog.Catalog;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.server.audit.Auditor;
import io.fedcat.server.audit.Backlogs;
import io.fedcat.server.audit.Corroboration;
import io.fedcat.server.audit.Succession;
import io.fedcat.server.backup.AutomaticBackups;
import io.fedcat.server.backup.BackupDirectory;
import io.fedcat.server.directory.NodeDirectory;
import io.fedcat.server.election.ClassPreloader;
import io.fedcat.server.election.LeaderFailureDetector;
import io.fedcat.server.health.Capacities;
import io.fedcat.server.health.HealthMonitor;
import io.fedcat.server.health.ProcessorWatch;
import io.fedcat.server.http.HttpApi;
import io.fedcat.server.http.Services;
import io.fedcat.server.http.ThisNode;
import io.fedcat.server.monitor.NodeMonitor;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Peers;
import io.fedcat.server.peer.Relay;
import io.fedcat.server.query.LocalQueries;
import io.fedcat.server.query.QueryRunner;
import io.fedcat.server.raft.RaftCandidacy;
import io.fedcat.server.raft.RaftNode;
import io.fedcat.server.read.ReadBarrier;
import io.fedcat.server.read.ReadIndexProtocol;
import io.fedcat.server.read.ReadQueue;
import io.fedcat.server.read.VoterRounds;
import io.fedcat.server.recovery.Recovery;
import io.fedcat.server.rejoin.RejoinGate;
import io.fedcat.server.rejoin.Witness;
import io.fedcat.server.replica.Feed;
import io.fedcat.server.replica.RecentChanges;
import io.fedcat.server.runtime.ConfigFile;
import io.fedcat.server.runtime.Usage;
import io.fedcat.server.security.ForwardedCallers;
import io.fedcat.server.security.Security;
import io.fedcat.server.security.TrustedReplicas;
import io.fedcat.server.storage.DataDirectory;
import io.fedcat.server.storage.DiskProbe;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.GenerationStore;
import io.fedcat.server.trust.Introductions;
import io.fedcat.server.trust.VotersOnly;
import io.fedcat.server.write.Forwarder;
import io.fedcat.server.write.LeaderServices;
import io.fedcat.server.write.LevelSupport;
import io.fedcat.server.write.Membership;
import io.fedcat.server.write.Proposer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires the parts of a voter together. */
final class Server {
    private static final Logger LOG = LoggerFactory.getLogger(Server.class);

    /** A voter with more entries than this to apply is catching up, and puts other work off. */
    private static final int FAR_BEHIND_ENTRIES = 64;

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

    static Server start(ConfigFile configFile) throws IOException {
        NodeConfig config = configFile.atStart();
        // Only with security do the peers and replicas in the file say whom a running node trusts.
        Supplier<NodeConfig> followed = config.security() == null ? () -> config : configFile.follow();
        DataDirectory directory = DataDirectory.open(config);
        Peers peers = new Peers(config);
        Path gateDirectory = directory.subdirectory("gate");
        RejoinGate gate =
                new RejoinGate(Witness.at(config.witnessFile(), config.member()), GenerationStore.in(gateDirectory));
        DiskState disk = new DiskState(directory.founders(), gate);

        RaftNode raft = RaftNode.start(config, directory, disk, gate, peers);
        long loadedIndex = disk.position().index();
        ReadIndexProtocol readIndex = new ReadIndexProtocol(config.member(), peers, gate, disk, raft.machine());
        Corroboration corroboration = new Corroboration(
                config.member(),
                peers,
                raft.machine(),
                new Succession(gate, disk, raft.machine(), readIndex),
                raft.inbox()::learnCommitFrom);
        corroboration.start();
        LongSupplier backlog = () -> disk.position().index() - raft.machine().appliedIndex();
        Backlogs backlogs = new Backlogs(backlog);
        Auditor auditor =
                new Auditor(config.member(), peers, raft.machine(), corroboration, backlogs, disk::voters, loadedIndex);
        Recovery recovery = new Recovery(config, peers, gate, disk, readIndex);
        VoterRounds rounds = new VoterRounds(config.member(), readIndex, raft.machine(), raft.inbox()::learnCommit);
        ReadBarrier barrier = new ReadBarrier(peers.loop(), rounds, raft.machine());
        NodeDirectory nodeDirectory =
                NodeDirectory.ofVoter(config, peers, disk::voters, TrustedReplicas.of(config, followed));
        ThisNode node = new ThisVoter(config, gate, disk, recovery, raft, rounds, nodeDirectory);
        LeaderFailureDetector failureDetector =
                new LeaderFailureDetector(config, peers, disk, new RaftCandidacy(raft, gate, config.member()));
        Capacities capacities = new Capacities(config, disk::voters);
        capacities.start(
                Path.of(config.dataDir()), () -> raft.machine().catalog().historyBytes());
        HealthMonitor health = new HealthMonitor(
                config.member(), peers, gate, disk, capacities, new ProcessorWatch(raft.machine(), raft::handOverTo));
        Proposer proposer = new Proposer(
                config,
                raft,
                directory.level(),
                capacities::ofMajority,
                disk.health()::majorityLatencyMs,
                backlogs::gapNanos);
        Security security = Security.of(config);
        ForwardedCallers callers = new ForwardedCallers(security, disk::voters);
        Optional<Introductions> introductions = Optional.ofNullable(security)
                .map(secured -> new Introductions(
                        config, secured.material()::get, peers, disk::view, gateDirectory.resolve("introductions")));
        VotersOnly votersOnly = new VotersOnly(
                config, () -> followed.get().peers(), peers, disk, raft::beingAdded, introductions.orElse(null));
        LevelSupport levels = new LevelSupport(
                config.member(), peers, () -> Stream.concat(nodeDirectory.participants(), raft.beingAdded().stream()));
        Forwarder forwarder = new Forwarder(
                config.member(),
                peers,
                raft.machine(),
                levels,
                new LeaderServices(
                        proposer,
                        new Membership(
                                configFile,
                                raft,
                                proposer,
                                recovery,
                                levels,
                                newcomer -> introductions
                                        .<CompletableFuture<?>>map(signer -> signer.welcome(newcomer))
                                        .orElse(CompletableFuture.completedFuture(null))),
                        confirmedCatalog(peers, barrier),
                        callers));
        BooleanSupplier behind = () -> backlog.getAsLong() > FAR_BEHIND_ENTRIES;
        NodeMonitor watch = NodeMonitor.start(config, peers, node::status, raft.machine(), behind);
        QueryRunner queries = new LocalQueries(
                config.cluster(),
                () -> BackingVoter.urlsOf(config, disk.voters()),
                () -> barrier.fresh().catalog(),
                watch.tables());
        RecentChanges changes = new RecentChanges(nodeDirectory::mayHaveReplicas);
        raft.machine().onChange(changes);
        Feed feed =
                new Feed(peers, barrier, readIndex, raft.machine(), changes, queries, callers, node::requireServing);

        if (disk.voters().isEmpty() && config.backupDir() != null) {
            AutomaticBackups.noteEmptyDisk(Path.of(config.dataDir()));
        }
        gate.start(disk.term(), disk.position(), disk.voters().isEmpty());
        peers.guardLevel(() -> raft.machine().catalog().level());
        peers.listen(Map.ofEntries(
                entry(MessageType.RAFT, votersOnly.guard((from, message) -> {
                    recovery.heardFrom(from);
                    return raft.inbox().receive(from, message);
                })),
                entry(MessageType.VOTERS, votersOnly::answer),
                entry(MessageType.CONFIRM, readIndex::answer),
                entry(MessageType.AUDIT, auditor.handler(votersOnly)),
                entry(MessageType.LOOK, failureDetector::answer),
                entry(MessageType.REPORT, recovery::answer),
                entry(MessageType.SUBMIT, forwarder::receiveSubmission),
                entry(MessageType.CHANGE_VOTERS, forwarder::receiveVoterChange),
                entry(MessageType.RAISE_LEVEL, forwarder::receiveRaise),
                entry(MessageType.STATUS, watch.roll()::answer),
                entry(MessageType.ANNOUNCE, nodeDirectory::answer),
                entry(MessageType.FEED, feed::answerPull),
                entry(MessageType.COPY, feed::answerCopy),
                entry(MessageType.QUERY, feed::answerQuery),
                entry(MessageType.CHUNK, feed::answerChunk),
                entry(MessageType.HEALTH, health::answer),
                entry(MessageType.RELAY, new Relay(peers, disk::voters)::answer)));
        recovery.start();
        introductions.ifPresent(Introductions::start);
        auditor.start();
        failureDetector.start();
        DiskProbe.start(Path.of(config.dataDir()), disk.health());
        health.start();
        barrier.keepUpWhileIdle();
        ClassPreloader.start();
        nodeDirectory.start(node::status);
        proposer.startTicking();
        BackingVoter voter = new BackingVoter(
                config, node, raft.machine(), confirmedCatalog(peers, barrier), forwarder, disk::voters);
        Optional<AutomaticBackups> backups = Optional.ofNullable(config.backupDir())
                .map(path -> new AutomaticBackups(
                        new BackupDirectory(Path.of(path)),
                        config.cluster(),
                        config.member().name(),
                        voter,
                        Path.of(config.dataDir())));
        backups.ifPresentOrElse(
                AutomaticBackups::start,
                () -> LOG.warn(
                        "This voter has no backup_dir. Without a backup, the catalog is lost with its voters' disks."));
        ReplayWait.await(raft.machine(), loadedIndex, behind);
        HttpApi api = HttpApi.start(
                config,
                security,
                new Services(
                        raft.machine(),
                        barrier,
                        queries,
                        forwarder,
                        node,
                        nodeDirectory,
                        new Usage(Path.of(config.dataDir()), peers),
                        watch,
                        () -> backups.filter(AutomaticBackups::isFailing).isPresent()));
        LOG.info(
                "{} of cluster {} is listening at {}, with term {} and its log at {}",
                config.member().name(),
                config.cluster(),
                config.urlOf(config.member()),
                disk.term(),
                disk.position());
        return new Server(directory, raft, api);
    }

    private static Supplier<CompletableFuture<Catalog>> confirmedCatalog(Peers peers, ReadBarrier barrier) {
        ReadQueue reads = new ReadQueue(peers.loop(), barrier, Long.MAX_VALUE);
        return () -> {
            CompletableFuture<Catalog> confirmed = new CompletableFuture<>();
            peers.loop()
                    .execute(() -> reads.enter(
                            ReadQueue.NODE,
                            0,
                            fresh -> confirmed.complete((Catalog) fresh),
                            confirmed::completeExceptionally));
            return confirmed;
        };
    }

    /** It goes on voting while it drains, and nothing is closed: the disk must be right after a kill anyway. */
    void leave() {
        raft.handOverLeadership().join();
        api.drain();
        // Another node that is stopping may have handed over to this one meanwhile.
        raft.handOverLeadership().join();
    }
}
