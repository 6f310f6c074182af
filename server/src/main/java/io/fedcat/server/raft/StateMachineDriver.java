package io.fedcat.server.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.Command;
import io.fedcat.server.history.HistoryFiles;
import io.fedcat.server.runtime.Halt;
import io.fedcat.server.state.Applied;
import io.fedcat.server.state.Entries;
import io.fedcat.server.state.Leadership;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.state.Result;
import io.fedcat.server.state.SkipList;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.Position;
import io.fedcat.server.storage.VoterSet;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Feeds the {@link ReplicatedCatalog} with the library's events, all on its apply thread. Any failure here stops the node. */
final class StateMachineDriver extends StateMachineAdapter {

    /** Large entries bring a snapshot on early, so that they cannot fill the disk or make a restart slow. */
    private static final long BYTES_PER_COMMAND = 1024;

    private static final long SMALL_SNAPSHOT_BYTES = 16 << 20;

    /** A byte of log takes many times longer to apply than a byte of snapshot to load, and a new node needs both. */
    private static final int SNAPSHOT_TO_LOG = 4;

    private static final int MAX_SNAPSHOTS_PUT_OFF = 20;

    private final ReplicatedCatalog machine;
    private final SkipList skipList;
    private final HistoryFiles history;
    private final SnapshotLoader loader;
    private final Node node;
    private final DiskState disk;
    private final RaftOutbox outbox;
    private final long snapshotEvery;
    private final Executor snapshotThread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("fedcat-snapshot", true));

    /** Entries are revealed on the peer loop, which must not encode the next entry. */
    private final Executor resultsThread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("fedcat-results", true));

    private Set<PeerId> committedVoters = Set.of();
    private long commandsSinceSnapshot;
    private long bytesSinceSnapshot;
    private volatile long snapshotBytes;

    StateMachineDriver(
            ReplicatedCatalog machine,
            SkipList skipList,
            HistoryFiles history,
            SnapshotLoader loader,
            Node node,
            DiskState disk,
            RaftOutbox outbox,
            long snapshotEvery) {
        this.machine = machine;
        this.skipList = skipList;
        this.history = history;
        this.loader = loader;
        this.node = node;
        this.disk = disk;
        this.outbox = outbox;
        this.snapshotEvery = snapshotEvery;
    }

    @Override
    public void onApply(Iterator entries) {
        for (; entries.hasNext(); entries.next()) {
            Catalog before = machine.catalog();
            try {
                apply(entries);
            } catch (Throwable e) {
                throw Halt.because(
                        "entry " + entries.getIndex() + " of the log cannot be applied",
                        () -> skipList.remedyFor(before, entries.getIndex(), entries.getData()),
                        e);
            }
        }
        if (isSnapshotDue() && !isLogNeeded()) {
            commandsSinceSnapshot = 0;
            bytesSinceSnapshot = 0;
            snapshotThread.execute(() -> node.snapshot(unused -> {}));
        }
    }

    /** A large snapshot waits until the log has grown in proportion, so that its cost for each entry stays the same. */
    private boolean isSnapshotDue() {
        return (commandsSinceSnapshot >= snapshotEvery || bytesSinceSnapshot >= snapshotEvery * BYTES_PER_COMMAND)
                && (snapshotBytes <= SMALL_SNAPSHOT_BYTES || bytesSinceSnapshot >= snapshotBytes / SNAPSHOT_TO_LOG);
    }

    /**
     * A follower that is installing a snapshot will need the log after it. If that were truncated meanwhile, it would be
     * sent the next snapshot, and the next, for as long as the load lasts. But a frozen one must not fill our disk.
     */
    private boolean isLogNeeded() {
        return outbox.isSendingSnapshot() && commandsSinceSnapshot < MAX_SNAPSHOTS_PUT_OFF * snapshotEvery;
    }

    private void apply(Iterator entry) {
        bytesSinceSnapshot += entry.getData().remaining();
        Proposal own = entry.done() instanceof Proposal proposal ? proposal : null;
        List<Command> commands;
        if (skipList.concerns(entry.getIndex(), entry.getData())) {
            commands = skipList.commandsOf(entry.getIndex(), entry.getData());
        } else {
            commands = Entries.decode(entry.getData(), own == null ? List.of() : own.parsed());
        }
        if (Entries.confirmsVoters(entry.getData())) {
            machine.votersChanged();
        }
        commandsSinceSnapshot += commands.size();
        List<Result> results = machine.apply(entry.getTerm(), entry.getIndex(), entry.getData(), commands);
        if (own != null) {
            answerOnceRevealed(own, entry.getTerm(), results);
            own.onApplied().run();
        }
    }

    /** A leader that is handing over still applies its own entries, but reveals none. */
    private void answerOnceRevealed(Proposal proposal, long term, List<Result> results) {
        Leadership leadership = machine.leadership();
        CompletableFuture<Void> revealed = leadership != null && leadership.term() == term
                ? leadership.onceAllIsRevealed()
                : CompletableFuture.failedFuture(Leadership.lost());
        var unused = revealed.whenCompleteAsync(
                (nothing, failure) -> {
                    if (failure == null) {
                        proposal.results().complete(results);
                    } else {
                        proposal.results().completeExceptionally(failure);
                    }
                },
                resultsThread);
    }

    /** The catalog is an immutable value, so another thread can write it out while entries go on being applied. */
    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
        Applied applied = machine.applied();
        CompletableFuture<Map<String, Integer>> historyFiles =
                history.linkInto(Path.of(writer.getPath()), applied.catalog());
        snapshotThread.execute(() -> {
            historyFiles.join().forEach((name, checksum) -> SnapshotStore.addFile(writer, name, checksum));
            Path file = SnapshotFile.in(writer);
            try {
                SnapshotFile.write(applied.hash(), applied.catalog(), writer);
                snapshotBytes = Files.size(file);
            } catch (IOException e) {
                throw Halt.because("the snapshot " + file + " cannot be written", e);
            }
            done.run(Status.OK());
        });
    }

    @Override
    public boolean onSnapshotLoad(SnapshotReader reader) {
        Path file = SnapshotFile.in(reader);
        try {
            SnapshotMeta meta = SnapshotDescription.read(reader).meta();
            if (disk.firstIndex() > meta.getLastIncludedIndex() + 1) {
                throw new IOException("It ends at entry %s, but the log begins only at %s."
                        .formatted(meta.getLastIncludedIndex(), disk.firstIndex()));
            }
            snapshotBytes = Files.size(file);
            Applied loaded = loader.load(meta.getLastIncludedIndex(), file);
            machine.restore(loaded.with(history.adopt(Path.of(reader.getPath()), loaded.catalog())));
            disk.snapshotStored(
                    new Position(meta.getLastIncludedTerm(), meta.getLastIncludedIndex()),
                    new VoterSet(PeerIds.parse(meta.getPeersList()), PeerIds.parse(meta.getOldPeersList())));
            return true;
        } catch (Throwable e) {
            throw Halt.because("the snapshot " + file + " cannot be read", e);
        }
    }

    @Override
    public void onLeaderStart(long term) {
        machine.lead(term, PeerIds.members(((NodeImpl) node).getCurrentConf().getPeers().stream()));
    }

    @Override
    public void onConfigurationCommitted(Configuration voters) {
        // The library may also report the entry with which a leader begins its term.
        if (!voters.getPeerSet().equals(committedVoters)) {
            committedVoters = voters.getPeerSet();
            machine.votersChanged();
        }
        Leadership leadership = machine.leadership();
        if (leadership != null) {
            leadership.votersCommitted(PeerIds.members(voters.getPeers().stream()));
        }
    }

    @Override
    public void onLeaderStop(Status status) {
        machine.follow(null);
    }

    @Override
    public void onStartFollowing(LeaderChangeContext context) {
        machine.follow(PeerIds.member(context.getLeaderId()));
    }

    @Override
    public void onStopFollowing(LeaderChangeContext context) {
        machine.follow(null);
    }

    @Override
    public void onError(RaftException e) {
        throw Halt.because("the log or a snapshot has failed: " + e.getStatus(), e);
    }
}
