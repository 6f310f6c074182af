package io.fedcat.server.raft;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import io.fedcat.catalog.Command;
import io.fedcat.catalog.budget.Capacity;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.election.Candidacy;
import io.fedcat.server.election.LeaderFailureDetector;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Peers;
import io.fedcat.server.read.ReadIndexProtocol;
import io.fedcat.server.read.VoterRounds;
import io.fedcat.server.recovery.Recovery;
import io.fedcat.server.rejoin.RejoinGate;
import io.fedcat.server.rejoin.Witness;
import io.fedcat.server.runtime.ConfigFile;
import io.fedcat.server.security.ForwardedCallers;
import io.fedcat.server.state.Checkpoint;
import io.fedcat.server.state.Entries;
import io.fedcat.server.state.Leadership;
import io.fedcat.server.storage.DataDirectory;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.GenerationStore;
import io.fedcat.server.storage.Position;
import io.fedcat.server.write.Forwarder;
import io.fedcat.server.write.LeaderServices;
import io.fedcat.server.write.LevelSupport;
import io.fedcat.server.write.Membership;
import io.fedcat.server.write.Proposer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One node of a {@link Group}. It has no clients and does not tick, so its log grows only when a test says so. */
@SuppressWarnings("NullAway.Init") // The rest is set when it starts.
final class Voter {
    /** So long that a busy machine does not cause an election which the test did not ask for. */
    private static final int ELECTION_TIMEOUT_MS = 1000;

    /** Stands between the network and the node. */
    interface Tap {
        Tap NONE = (request, deliver) -> deliver.get();

        CompletableFuture<Message> receive(Message request, Supplier<CompletableFuture<Message>> deliver);
    }

    final NodeConfig config;
    final AtomicInteger reportsGiven = new AtomicInteger();
    volatile Tap tap = Tap.NONE;
    RejoinGate gate;
    DiskState disk;
    RaftNode raft;
    Candidacy candidacy;

    /** It answers the others, but does not look until a test starts it. */
    LeaderFailureDetector failureDetector;

    private DataDirectory directory;
    private Witness witness;
    private Peers peers;
    private Recovery recovery;
    private VoterRounds rounds;
    private volatile boolean running;

    Voter(Path home, Member member, List<Member> founders, int snapshotEvery) throws IOException {
        config = Json.read(
                Json.write(Map.of(
                        "cluster", "test",
                        "member", member,
                        "peers", founders,
                        "data_dir", home.resolve(member.name()).toString(),
                        "witness_dir", home.toString(),
                        "election_timeout_ms", ELECTION_TIMEOUT_MS,
                        "snapshot_every", snapshotEvery)),
                NodeConfig.class);
        DataDirectory.found(config);
    }

    /** Opens its gate at once, as if it had learnt that it may have voted in terms up to this one. */
    void start(long leastTerm) throws IOException {
        start(leastTerm, Position.NONE);
    }

    /** Likewise, and it is not cleared before its log has reached the floor. */
    void start(long leastTerm, Position floor) throws IOException {
        directory = DataDirectory.open(config);
        peers = new Peers(config);
        witness = Witness.at(config.witnessFile(), config.member());
        gate = new RejoinGate(witness, GenerationStore.in(directory.subdirectory("gate")));
        disk = new DiskState(directory.founders(), gate);
        raft = RaftNode.start(config, directory, disk, gate, peers);
        ReadIndexProtocol readIndex = new ReadIndexProtocol(config.member(), peers, gate, disk, raft.machine());
        recovery = new Recovery(config, peers, gate, disk, readIndex);
        rounds = new VoterRounds(config.member(), readIndex, raft.machine(), raft.inbox()::learnCommit);
        candidacy = new RaftCandidacy(raft, gate, config.member());
        failureDetector = new LeaderFailureDetector(config, peers, disk, candidacy);
        gate.start(disk.term(), disk.position(), false);
        gate.open(1, leastTerm, floor);
        peers.listen(Map.of(
                MessageType.RAFT,
                this::receive,
                MessageType.CONFIRM,
                readIndex::answer,
                MessageType.LOOK,
                failureDetector::answer,
                MessageType.REPORT,
                (asker, query) -> {
                    reportsGiven.incrementAndGet();
                    return recovery.answer(asker, query);
                }));
        running = true;
    }

    static CompletableFuture<Message> lost() {
        return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.exception("the test has lost this message"));
    }

    boolean leads() {
        return running && raft.machine().leadership() != null;
    }

    /** Commits entries one by one, so that each is an append of its own. */
    void write(int entries) {
        for (int i = 0; i < entries; i++) {
            tick().join();
        }
    }

    /** The way in for clients' requests. */
    Forwarder forwarder() {
        Proposer proposer = new Proposer(config, raft, FormatLevel.OLDEST, () -> Capacity.UNLIMITED, () -> 0, now -> 0);
        LevelSupport levels = new LevelSupport(config.member(), peers, () -> disk.voters().stream());
        LeaderServices leaderServices = new LeaderServices(
                proposer,
                new Membership(
                        new ConfigFile(Path.of("unread"), false, config),
                        raft,
                        proposer,
                        recovery,
                        levels,
                        CompletableFuture::completedFuture),
                CompletableFuture::new,
                ForwardedCallers.UNSECURED);
        return new Forwarder(config.member(), peers, raft.machine(), levels, leaderServices);
    }

    void writeAtOnce(int entries) {
        Stream.generate(this::tick).limit(entries).toList().forEach(CompletableFuture::join);
    }

    /** Drops all the entries that it holds now. The library keeps its log back to the snapshot before the last. */
    void truncateLog() {
        long end = disk.position().index();
        for (int i = 0; i < 2; i++) {
            write(2);
            Group.eventually(
                    "a snapshot, after any that is under way",
                    () -> raft.snapshot()
                            .handle((unused, failure) -> failure == null)
                            .join());
        }
        Group.eventually("the log is truncated", () -> disk.firstIndex() > end + 1);
    }

    /** What the barrier does while reads wait. Completes with the entry that they would be served, or with 0. */
    CompletableFuture<Long> beginRound() {
        return CompletableFuture.supplyAsync(() -> rounds.begin(true, 1), peers.loop())
                .thenCompose(round -> round)
                .thenApply(Checkpoint::index)
                .exceptionally(unconfirmed -> 0L);
    }

    long appliedIndex() {
        return raft.machine().applied().index();
    }

    void cutOff() {
        peers.close();
    }

    void awaitLogOf(Voter leader) {
        Group.eventually("it catches up", () -> !disk.position().isBehind(leader.disk.position()));
    }

    void stop() throws IOException {
        if (running) {
            running = false;
            raft.close();
            peers.close();
            witness.close();
            directory.close();
        }
    }

    private CompletableFuture<?> tick() {
        Leadership leadership = requireNonNull(raft.machine().leadership(), "it no longer leads");
        Command.Tick tick = new Command.Tick(0, 0, 1);
        return raft.propose(leadership, Entries.tick(tick));
    }

    private CompletableFuture<byte[]> receive(Member sender, byte[] request) {
        return tap.receive(
                        RaftCodec.decode(request).message(),
                        () -> raft.inbox()
                                .receive(sender, request)
                                .thenApply(reply -> RaftCodec.decode(reply).message()))
                .thenApply(reply -> RaftCodec.encode(reply, gate.generations().stored()));
    }
}
