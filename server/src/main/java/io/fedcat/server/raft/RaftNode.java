package io.fedcat.server.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.RaftServiceFactory;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Submission;
import io.fedcat.server.history.HistoryFiles;
import io.fedcat.server.peer.Peers;
import io.fedcat.server.rejoin.RejoinGate;
import io.fedcat.server.runtime.Halt;
import io.fedcat.server.state.Leadership;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.state.Result;
import io.fedcat.server.state.SkipList;
import io.fedcat.server.storage.DamagedDataException;
import io.fedcat.server.storage.DataDirectory;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** This node's part in the Raft group. */
public final class RaftNode {
    static final String GROUP = "catalog";
    static final String LOG = "log";
    static final String TERM = "term";
    static final String SNAPSHOTS = "snapshots";

    /** The library sizes its pools by the machine, but one group keeps only a few threads busy. */
    private static final int LIBRARY_THREADS = 4;

    static final int BYTES_PER_MESSAGE = 1 << 20;

    /** How much of the log may share a sync. At the library's 256 KiB, a disk that syncs in 700 ms stored 370 KB a second. */
    private static final int BYTES_PER_SYNC =
            (int) Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 128);

    private final Node node;
    private final ReplicatedCatalog machine;
    private final RaftInbox inbox;
    private final NewcomerHold newcomer;
    private final ElectionTimeouts timeouts;
    private final List<Member> beingAdded = new CopyOnWriteArrayList<>();

    private RaftNode(
            Node node, ReplicatedCatalog machine, RaftInbox inbox, NewcomerHold newcomer, ElectionTimeouts timeouts) {
        this.node = node;
        this.machine = machine;
        this.inbox = inbox;
        this.newcomer = newcomer;
        this.timeouts = timeouts;
    }

    /** Loads the disk. No message passes until the gate opens. */
    public static RaftNode start(
            NodeConfig config, DataDirectory directory, DiskState disk, RejoinGate gate, Peers peers)
            throws IOException {
        SnapshotFiles files = new SnapshotFiles(directory.subdirectory(SNAPSHOTS));
        System.setProperty("jraft.available_processors", Integer.toString(LIBRARY_THREADS));
        // It reads a snapshot into a buffer that grows by this much. At its default of 1 KiB that sent 6 MB a second.
        System.setProperty("jraft.byte_buf.size", Integer.toString(BYTES_PER_MESSAGE));
        // Otherwise each thread that sends entries keeps up to 256 buffers of megabytes for reuse, in no budget.
        System.setProperty("jraft.max_collector_size_per_thread", "0");
        PeerId self = PeerIds.of(config.member());
        Node node = RaftServiceFactory.createRaftNode(GROUP, self);
        HistoryFiles history = new HistoryFiles(directory.subdirectory("history"));
        ReplicatedCatalog machine = new ReplicatedCatalog(config.member(), history::offload);
        RaftOptions tuning = new RaftOptions();
        machine.onNewLevel(level -> {
            // From this level on every voter sends RaftCodec's checksum. The library's own took a tenth of a commit's
            // time.
            tuning.setEnableLogEntryChecksum(!level.has(FormatLevel.LEVEL_12));
            try {
                directory.raiseTo(level);
            } catch (IOException e) {
                throw Halt.because("the data directory cannot be marked with format level " + level, e);
            }
        });
        SnapshotStore snapshots = new SnapshotStore(directory.subdirectory(SNAPSHOTS));
        RaftOutbox outbox =
                new RaftOutbox(config.member(), peers, gate, disk, new SnapshotRepair(node, snapshots, files, machine));
        NewcomerHold newcomer = new NewcomerHold();
        ElectionTimeouts timeouts = new ElectionTimeouts(config.electionTimeoutMs(), disk.health());
        NodeOptions options = new RaftClient.Options(outbox, timeouts, newcomer);
        options.setRaftOptions(tuning);
        SkipList skipList = new SkipList(Path.of(config.dataDir()));
        StateMachineDriver driver = new StateMachineDriver(
                machine, skipList, history, files, snapshots, node, disk, outbox, config.snapshotEvery());
        options.setFsm(driver);
        options.setServiceFactory(new Stores(config.member(), disk, gate, snapshots, driver.readAhead()));
        options.setInitialConf(PeerIds.configuration(directory.founders()));
        options.setLogUri(directory.subdirectory(LOG).toString());
        options.setRaftMetaUri(directory.subdirectory(TERM).toString());
        options.setSnapshotUri(directory.subdirectory(SNAPSHOTS).toString());
        tune(options, config.electionTimeoutMs());
        NodeManager.getInstance().addAddress(self.getEndpoint());
        if (!SleepingTimers.init(node, options, timer -> new ElectionTimer(timer, timeouts))) {
            throw new DamagedDataException("the log or the snapshot in " + config.dataDir(), null);
        }
        HaltingExceptionHandler.install(node);
        driver.logKeeper().install(node);
        raiseTermToThatOfLog((NodeImpl) node, disk);
        return new RaftNode(
                node,
                machine,
                new RaftInbox((NodeImpl) node, gate, disk, machine, config.member()),
                newcomer,
                timeouts);
    }

    /**
     * A term is stored before any entry of it, so a lower one proves that its file was lost or is old. The next leader could
     * then append entries whose terms go down, and no two positions could be compared. The gate covers the forgotten vote.
     */
    private static void raiseTermToThatOfLog(NodeImpl node, DiskState disk) {
        Position end = disk.position();
        if (disk.term() < end.term()) {
            LoggerFactory.getLogger(RaftNode.class)
                    .warn(
                            "The file {}/vote was lost or is old, since the log ends at {}. Taking that term.",
                            TERM,
                            end);
            // On any request from a later term, the library stores that term. On this one it does nothing else.
            String self = node.getServerId().toString();
            node.handleTimeoutNowRequest(
                    TimeoutNowRequest.newBuilder()
                            .setGroupId(GROUP)
                            .setServerId(self)
                            .setPeerId(self)
                            .setTerm(end.term())
                            .build(),
                    null);
        }
    }

    static void tune(NodeOptions options, int electionTimeoutMs) {
        options.setElectionTimeoutMs(electionTimeoutMs);
        options.setSnapshotIntervalSecs(0); // MachineDriver goes by the log's growth instead.
        options.setTimerPoolSize(2);
        options.setRpcProcessorThreadPoolSize(3 * LIBRARY_THREADS);
        RaftOptions tuning = options.getRaftOptions();
        tuning.setSyncMeta(true); // By default the term and the vote are not synced.
        tuning.setEnableLogEntryChecksum(true);
        tuning.setMaxElectionDelayMs(electionTimeoutMs / 2);
        tuning.setMaxByteCountPerRpc(BYTES_PER_MESSAGE);
        tuning.setApplyBatch(256);
        tuning.setMaxAppendBufferSize(BYTES_PER_SYNC);
        // Entries wait in memory until they are synced. By default only their number is limited, and each may be
        // megabytes.
        tuning.setMaxLogsInMemoryBytes(Math.max(128 << 20, Runtime.getRuntime().maxMemory() / 4));
    }

    public ReplicatedCatalog machine() {
        return machine;
    }

    public RaftInbox inbox() {
        return inbox;
    }

    ElectionTimeouts timeouts() {
        return timeouts;
    }

    public NodeStatus.Role role() {
        return switch (node.getNodeState()) {
            case STATE_LEADER, STATE_TRANSFERRING -> NodeStatus.Role.LEADER;
            case STATE_CANDIDATE -> NodeStatus.Role.CANDIDATE;
            default -> NodeStatus.Role.FOLLOWER;
        };
    }

    /** Appends an entry, only if this node still leads in that term. A failure leaves open whether it will apply. */
    public CompletableFuture<List<Result>> propose(Leadership leadership, byte[] entry) {
        return propose(leadership, entry, List.of(), () -> {});
    }

    /**
     * Likewise, for an entry of clients' requests, which this node has parsed already.
     *
     * @param onApplied runs once the entry is applied. The results come later, once the entry is revealed
     */
    public CompletableFuture<List<Result>> propose(
            Leadership leadership, byte[] entry, List<Submission> parsed, Runnable onApplied) {
        Proposal proposal = new Proposal(parsed, onApplied, new CompletableFuture<>());
        node.apply(new Task(ByteBuffer.wrap(entry), proposal, leadership.term()));
        return proposal.results();
    }

    /** Runs tasks once every live voter has had an election timeout in which to hear from this leader. */
    public Executor onceTheDeadAreKnownTo(Leadership leadership) {
        long leftMs = node.getOptions().getElectionTimeoutMs() - leadership.ageMs();
        return CompletableFuture.delayedExecutor(Math.max(0, leftMs), TimeUnit.MILLISECONDS);
    }

    /** The voters that this leader has not given up on, itself included. One may have died in the last seconds. */
    public List<Member> liveVoters() {
        try {
            return PeerIds.members(node.listAlivePeers().stream());
        } catch (IllegalStateException e) {
            throw Leadership.lost();
        }
    }

    /**
     * Voters change one at a time, so that the old majorities overlap the new. The read barrier relies on that.
     *
     * @param askIfCleared asks the node, which counts in no majority before it has said so
     * @return false, with nothing changed, if the node fell silent for an election timeout before it was cleared
     */
    public CompletableFuture<Boolean> addVoter(Member voter, Supplier<CompletableFuture<Boolean>> askIfCleared) {
        beingAdded.add(voter);
        return newcomer.during(() -> statusOf(done -> node.addPeer(PeerIds.of(voter), done)), askIfCleared)
                .whenComplete((status, failure) -> beingAdded.remove(voter))
                .thenApply(status -> {
                    if (status.getRaftError() == RaftError.ECATCHUP) {
                        return false;
                    }
                    requireOk(status);
                    return true;
                });
    }

    /** The nodes that this leader feeds, though they are no voters yet. */
    public List<Member> beingAdded() {
        return List.copyOf(beingAdded);
    }

    public CompletableFuture<Void> removeVoter(Member voter) {
        return whenDone(done -> node.removePeer(PeerIds.of(voter), done));
    }

    /** Tells a node with an empty disk who the voters are, without which it would take no part in an election. */
    public void assumeVoters(List<Member> voters) {
        if (((NodeImpl) node).getCurrentConf().isEmpty()) {
            node.resetPeers(PeerIds.configuration(voters));
        }
    }

    public CompletableFuture<Void> snapshot() {
        return whenDone(node::snapshot);
    }

    /** If this node leads, asks the follower with the longest log to. Completes once somebody leads, or after a second. */
    public CompletableFuture<Void> handOverLeadership() {
        CompletableFuture<Void> succeeded = machine.nextLeader();
        // isLeader() would wait for the library's lock, which a follower holds while it syncs its vote.
        return node.getNodeState() == State.STATE_LEADER
                        && node.transferLeadershipTo(PeerId.ANY_PEER).isOk()
                ? succeeded.copy().completeOnTimeout(null, 1, TimeUnit.SECONDS)
                : CompletableFuture.completedFuture(null);
    }

    /** If this node leads, asks that voter to. It leads on if the other has not taken over within an election timeout. */
    public void handOverTo(Member successor) {
        node.transferLeadershipTo(PeerIds.of(successor));
    }

    /** Stops the library's threads, and closes the log. */
    void close() {
        whenDone(node::shutdown).join();
    }

    private static CompletableFuture<Void> whenDone(Consumer<Closure> operation) {
        return statusOf(operation).thenAccept(RaftNode::requireOk);
    }

    private static void requireOk(Status status) {
        if (!status.isOk()) {
            throw ErrorCode.UNAVAILABLE.exception("%s", status.getErrorMsg());
        }
    }

    private static CompletableFuture<Status> statusOf(Consumer<Closure> operation) {
        CompletableFuture<Status> result = new CompletableFuture<>();
        Closure done = result::complete;
        try {
            operation.accept(done);
        } catch (IllegalArgumentException e) {
            done.run(new Status(RaftError.EBUSY, "another change of the voters is under way"));
        }
        return result;
    }
}
