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
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Feeds the {@link ReplicatedCatalog} with the library's events, all on its apply thread. Any failure here stops the node. */
final class StateMachineDriver extends StateMachineAdapter {

    /** After such an entry the next is likely to be large too, and this thread has no time to put it together. */
    private static final int COMMANDS_OF_BUSY_ENTRY = 32;

    private final ReplicatedCatalog machine;
    private final SkipList skipList;
    private final HistoryFiles history;
    private final SnapshotFiles files;
    private final SnapshotStore store;
    private final Node node;
    private final DiskState disk;
    private final RaftOutbox outbox;
    private final SnapshotSchedule schedule;
    private final LogKeeper logKeeper = new LogKeeper();
    private final ReadAhead readAhead = new ReadAhead();
    private final Executor snapshotThread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("fedcat-snapshot", true));

    /** Entries are revealed on the peer loop, which must not encode the next entry. */
    private final Executor resultsThread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("fedcat-results", true));

    private Set<PeerId> committedVoters = Set.of();

    /** Whether the schedule has asked for the next snapshot. One that an operator asks for always drops the log. */
    private boolean scheduled;

    StateMachineDriver(
            ReplicatedCatalog machine,
            SkipList skipList,
            HistoryFiles history,
            SnapshotFiles files,
            SnapshotStore store,
            Node node,
            DiskState disk,
            RaftOutbox outbox,
            long snapshotEvery) {
        this.machine = machine;
        this.skipList = skipList;
        this.history = history;
        this.files = files;
        this.store = store;
        this.node = node;
        this.disk = disk;
        this.outbox = outbox;
        this.schedule = new SnapshotSchedule(snapshotEvery, new Random(), System.nanoTime());
    }

    ReadAhead readAhead() {
        return readAhead;
    }

    LogKeeper logKeeper() {
        return logKeeper;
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
        long now = System.nanoTime();
        if (schedule.isDue(now) && !(outbox.isSendingSnapshot() && schedule.mayWaitForFollower())) {
            schedule.begun(now);
            scheduled = true;
            snapshotThread.execute(() -> node.snapshot(unused -> {}));
        }
    }

    private void apply(Iterator entry) {
        long beganNanos = System.nanoTime();
        int bytes = entry.getData().remaining();
        Proposal own = entry.done() instanceof Proposal proposal ? proposal : null;
        List<Command> commands;
        if (skipList.concerns(entry.getIndex(), entry.getData())) {
            commands = skipList.commandsOf(entry.getIndex(), entry.getData());
        } else {
            commands = Entries.decode(
                    entry.getData(),
                    own == null
                            ? readAhead.take(
                                    entry.getIndex(), bytes, disk.position().index())
                            : own.parsed());
        }
        if (Entries.confirmsVoters(entry.getData())) {
            machine.votersChanged();
        }
        List<Result> results = machine.apply(entry.getTerm(), entry.getIndex(), entry.getData(), commands);
        schedule.applied(commands.size(), bytes, System.nanoTime() - beganNanos);
        if (own != null) {
            answerOnceRevealed(own, entry.getTerm(), results);
            if (commands.size() < COMMANDS_OF_BUSY_ENTRY) {
                own.onApplied().run();
            } else {
                resultsThread.execute(own.onApplied());
            }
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
        boolean keepLog = scheduled && schedule.isLogShort();
        scheduled = false;
        logKeeper.keep(keepLog);
        if (!keepLog) {
            schedule.logDropped();
        }
        Applied applied = machine.applied();
        CompletableFuture<Map<String, Integer>> historyFiles =
                history.linkInto(Path.of(writer.getPath()), applied.catalog());
        snapshotThread.execute(() -> {
            historyFiles.join().forEach((name, checksum) -> SnapshotStore.addFile(writer, name, checksum));
            Path file = SnapshotFile.in(writer);
            try {
                ThreadMXBean threads = ManagementFactory.getThreadMXBean();
                long beganNanos = threads.getCurrentThreadCpuTime();
                files.write(applied, writer, store);
                schedule.stored(Files.size(file), files.partBytes());
                schedule.cost(threads.getCurrentThreadCpuTime() - beganNanos);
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
            logKeeper.keep(false);
            Applied loaded = files.load(meta.getLastIncludedIndex(), file);
            schedule.stored(Files.size(file), files.partBytes());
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
