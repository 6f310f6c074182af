package io.fedcat.server.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.rejoin.RejoinGate;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.storage.DiskHealth;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.GenerationStore;
import io.fedcat.server.storage.Position;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands the library the requests that the gate lets through. */
public final class RaftInbox {
    private static final Logger LOG = LoggerFactory.getLogger(RaftInbox.class);

    /** One thread, because pipelined appends must be handled in the order in which they came. */
    private final Executor inOrder =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("fedcat-raft-inbox", true));

    /** Installing a snapshot blocks until it has been copied, and heartbeats must pass meanwhile. */
    private final Executor snapshots =
            Executors.newCachedThreadPool(new DefaultThreadFactory("fedcat-snapshot-copy", true));

    private final NodeImpl library;
    private final RejoinGate gate;
    private final DiskState disk;
    private final ReplicatedCatalog machine;
    private final Member self;
    private final String ownId;
    private final AtomicInteger installsUnderWay = new AtomicInteger();

    private final AtomicLong messagesFromLeaders = new AtomicLong();

    /** An append from the latest leader, less its entries. */
    private volatile AppendEntriesRequest lastHeard = AppendEntriesRequest.getDefaultInstance();

    /** Only the last news of a commit waits for the inbox's thread, so none piles up while a disk holds that thread up. */
    private final AtomicReference<@Nullable Position> undelivered = new AtomicReference<>();

    /** An entry that is known to be committed, but had not reached this log when that became known. */
    private @Nullable Position earlyNews;

    private long warnedInTerm;

    RaftInbox(NodeImpl library, RejoinGate gate, DiskState disk, ReplicatedCatalog machine, Member self) {
        this.library = library;
        this.gate = gate;
        this.disk = disk;
        this.machine = machine;
        this.self = self;
        this.ownId = PeerIds.of(self).toString();
    }

    public CompletableFuture<byte[]> receive(Member unusedSender, byte[] bytes) {
        // Refused before it is queued, since the inbox's thread may itself be waiting for the disk.
        if (disk.health().isStalled()) {
            return CompletableFuture.failedFuture(DiskHealth.stall());
        }
        RaftCodec.Envelope envelope = RaftCodec.decode(bytes);
        Message request = envelope.message();
        String addressee = addresseeOf(request);
        if (!addressee.equals(ownId)) {
            // A removed voter may still run after another has taken its name, and a route goes by the name alone.
            return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.exception(
                    "expected a message for %s; found one for %.200s", ownId, addressee));
        }
        if (request instanceof AppendEntriesRequest append && append.getTerm() >= disk.term()) {
            messagesFromLeaders.incrementAndGet();
        }
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        if (request instanceof InstallSnapshotRequest) {
            installsUnderWay.incrementAndGet();
            reply.whenComplete((unused, failure) -> installsUnderWay.decrementAndGet());
        }
        Executor executor =
                request instanceof InstallSnapshotRequest || request instanceof GetFileRequest ? snapshots : inOrder;
        executor.execute(() -> {
            RpcRequestClosure done = new RpcRequestClosure(new ReplyTo(reply, gate.generations()));
            try {
                gate.generations().record(envelope.generations()).join();
                Message response = handle(request, done);
                if (response != null) {
                    done.sendResponse(response);
                }
            } catch (RuntimeException e) {
                reply.completeExceptionally(e);
            }
        });
        return reply;
    }

    /** A request for a snapshot's file names none, and its reply counts for nothing. */
    private String addresseeOf(Message request) {
        if (request instanceof AppendEntriesRequest append) {
            return append.getPeerId();
        }
        if (request instanceof RequestVoteRequest vote) {
            return vote.getPeerId();
        }
        if (request instanceof InstallSnapshotRequest install) {
            return install.getPeerId();
        }
        return request instanceof TimeoutNowRequest timeoutNow ? timeoutNow.getPeerId() : ownId;
    }

    boolean isLedBy(Member voter, long term) {
        AppendEntriesRequest heard = lastHeard;
        return heard.getTerm() == term
                && heard.getServerId().equals(PeerIds.of(voter).toString());
    }

    /** Counted as they arrive, so that a queue in this node is not held against the leader. */
    long messagesFromLeaders() {
        return messagesFromLeaders.get();
    }

    boolean isInstallingSnapshot() {
        return installsUnderWay.get() > 0;
    }

    /**
     * Acts on a leader's word that an entry is committed. The library would learn that only from the leader's next append or
     * heartbeat, and readers would wait for it. So we hand it the heartbeat that the leader of that term could have sent,
     * which it checks against its log like any other.
     */
    public void learnCommit(Position committed) {
        if (undelivered.getAndSet(committed) == null) {
            inOrder.execute(() -> {
                Position newest = requireNonNull(undelivered.getAndSet(null));
                earlyNews = deliver(newest) ? null : newest;
            });
        }
    }

    /** Likewise, but only on the word of the leader of that entry's term. */
    public void learnCommitFrom(Member sender, Position committed) {
        if (isLedBy(sender, committed.term())) {
            learnCommit(committed);
        }
    }

    private boolean deliver(Position committed) {
        if (lastHeard.getTerm() != committed.term()) {
            return false;
        }
        AppendEntriesRequest heartbeat = lastHeard.toBuilder()
                .setPrevLogTerm(committed.term())
                .setPrevLogIndex(committed.index())
                .setCommittedIndex(committed.index())
                .build();
        return library.handleAppendEntriesRequest(heartbeat, null) instanceof AppendEntriesResponse response
                && response.getSuccess();
    }

    /** The response, or null if the library will give it to {@code done} later. */
    private @Nullable Message handle(Message request, RpcRequestClosure done) {
        if (request instanceof AppendEntriesRequest append && append.getTerm() < gate.leastTerm()) {
            // Unless it hears of the later term, this leader stays, and this node can never follow it.
            return AppendEntriesResponse.newBuilder()
                    .setSuccess(false)
                    .setTerm(gate.leastTerm())
                    .build();
        }
        // A waived vote promises nothing, so the gate has nothing to protect. Its floor would refuse the candidate.
        if (request instanceof RequestVoteRequest vote
                && disk.waivesVote(self, new Position(vote.getLastLogTerm(), vote.getLastLogIndex()))) {
            return RequestVoteResponse.newBuilder().setTerm(0).setGranted(true).build();
        }
        if (!GateCheck.passes(gate, request)) {
            throw ErrorCode.UNAVAILABLE.exception("%s is still recovering", self.name());
        }
        if (request instanceof AppendEntriesRequest append) {
            AppliedPrefix applied = applied();
            warnIfFromAnotherHistory(append, applied);
            Message response = library.handleAppendEntriesRequest(applied.removeFrom(append), done);
            if (append.getTerm() > lastHeard.getTerm()) {
                lastHeard = append.toBuilder().clearEntries().clearData().build();
            }
            if (earlyNews != null && append.getPrevLogIndex() + append.getEntriesCount() >= earlyNews.index()) {
                deliver(earlyNews);
                earlyNews = null;
            }
            return response;
        }
        if (request instanceof RequestVoteRequest vote) {
            return vote.getPreVote() ? preVote(vote) : library.handleRequestVoteRequest(vote);
        }
        if (request instanceof InstallSnapshotRequest install) {
            return library.handleInstallSnapshot(applied().removeFrom(install), done);
        }
        if (request instanceof TimeoutNowRequest timeoutNow) {
            return library.handleTimeoutNowRequest(timeoutNow, done);
        }
        return FileService.getInstance().handleGetFile((GetFileRequest) request, done);
    }

    /** A leader has every committed entry. So none of its own can belong where this node has applied one of an earlier term. */
    private void warnIfFromAnotherHistory(AppendEntriesRequest append, AppliedPrefix applied) {
        if (append.getPrevLogIndex() < applied.index()
                && append.getEntriesCount() > 0
                && append.getTerm() >= disk.term()
                && append.getTerm() > warnedInTerm
                && append.getEntries(0).getTerm() > disk.position().term()
                && disk.position().index() >= applied.index()) {
            warnedInTerm = append.getTerm();
            LOG.error(
                    "This disk is at {}, in a history that the leader does not share, as after a separate restore or a vouch."
                            + " It cannot store the leader's entries. Stop this node, keep a copy of its data directory and,"
                            + " only while the other voters serve, empty it.",
                    disk.position());
        }
    }

    private AppliedPrefix applied() {
        return new AppliedPrefix(library.getLastAppliedLogIndex());
    }

    /**
     * The library refuses a candidate that its own log does not name. But a voter that slept through a change may be
     * needed to elect the newcomer, and only a leader could tell it of the change. A pre-vote promises nothing.
     *
     * <p>A leader grants none. The library's would, whenever its followers' last answers are an election timeout old.
     */
    private Message preVote(RequestVoteRequest request) {
        Message response = library.handlePreVoteRequest(request);
        if (!(response instanceof RequestVoteResponse answer)) {
            return response;
        }
        if (library.getNodeState() == State.STATE_LEADER) {
            return answer.toBuilder().setGranted(false).build();
        }
        Position candidate = new Position(request.getLastLogTerm(), request.getLastLogIndex());
        return machine.leader() == null && disk.position().isBehind(candidate)
                ? answer.toBuilder().setGranted(true).build()
                : response;
    }

    private record ReplyTo(CompletableFuture<byte[]> reply, GenerationStore generations) implements RpcContext {
        @Override
        public void sendResponse(Object response) {
            reply.complete(RaftCodec.encode((Message) response, generations.stored()));
        }

        @Override
        public @Nullable Connection getConnection() {
            return null;
        }

        @Override
        public String getRemoteAddress() {
            return "a peer";
        }
    }
}
