package io.fedcat.server.state;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.CatalogChanges;
import io.fedcat.catalog.CatalogView;
import io.fedcat.catalog.Command;
import io.fedcat.catalog.Step;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.CatalogTag;
import io.fedcat.model.table.TableName;
import io.fedcat.server.runtime.Halt;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The newest catalog that this node has applied, and who leads. Only the apply thread changes it; any may read it. */
public final class ReplicatedCatalog {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicatedCatalog.class);

    public interface LeaderListener {
        void changed(@Nullable Member old, @Nullable Member leader);
    }

    /** Is told what each entry changed, on the apply thread, before any reader can see that entry. */
    public interface ChangeListener {
        /** Whether the next entry's changes are wanted. Collecting them takes time. */
        boolean isListening();

        void changed(Checkpoint previous, Checkpoint entry, CatalogChanges changes);
    }

    /** Is told of each entry that this node begins to apply as the leader, on the apply thread. */
    public interface Corroborator {
        void applying(Leadership leadership, long index, int commands);
    }

    private final Member self;
    private final UnaryOperator<Catalog> offloadHistory;
    private final Watchers watchers = new Watchers();
    private final Checkpoints checkpoints = new Checkpoints();
    private final LastMatch lastMatch = new LastMatch();
    private final Refusals refusals = new Refusals();
    private final AtomicLong applyingNanos = new AtomicLong();
    private final List<LeaderListener> leaderListeners = new CopyOnWriteArrayList<>();

    private volatile Runnable applyListener = () -> {};
    private volatile Consumer<FormatLevel> levelListener = level -> {};

    private volatile @Nullable ChangeListener changeListener;
    private volatile @Nullable Corroborator corroborator;
    private volatile Applied applied = Applied.NOTHING;
    private volatile @Nullable CatalogTag tag;
    private volatile boolean corroborated = true;
    private volatile long votersChangedAfter;
    private volatile long loadedSnapshotIndex;
    private volatile @Nullable Member leader;
    private volatile @Nullable Leadership leadership;
    private volatile CompletableFuture<Void> nextLeader = new CompletableFuture<>();

    @SuppressWarnings("UnusedVariable") // See Catalog.prefetch.
    private long prefetched;

    /** A machine that keeps all its history in the heap. */
    public ReplicatedCatalog(Member self) {
        this(self, UnaryOperator.identity());
    }

    /** @param offloadHistory gives the same catalog with less of its history in the heap, without blocking */
    public ReplicatedCatalog(Member self, UnaryOperator<Catalog> offloadHistory) {
        this.offloadHistory = offloadHistory;
        this.self = self;
    }

    /** It may be stale, or not revealed yet. Clients get theirs from the read barrier. */
    public CatalogView view() {
        return applied.view();
    }

    /** Likewise, but the whole catalog, which only a voter has. */
    public Catalog catalog() {
        return applied.catalog();
    }

    /**
     * The catalog that this node serves for as long as it runs. Null until a majority has confirmed one: what is merely
     * applied will not do, since the founders of a restored cluster each begin with a version of their own.
     */
    public @Nullable CatalogTag tag() {
        return tag;
    }

    /** Called by the read barrier, before it lets anybody read that catalog. */
    public void confirmed(CatalogView catalog) {
        CatalogTag found = catalog.tag();
        CatalogTag served = tag;
        if (served == null) {
            tag = found.id().equals(CatalogId.NONE) ? null : found;
        } else if (!served.equals(found)) {
            // Open streams were checked against the old tag, and their clients must not see another catalog.
            throw Halt.because(
                    "it has served the catalog " + served + ", but its peers now confirm " + found,
                    () -> "Check that its peers are those of its own cluster, and start it again.",
                    null);
        }
    }

    public long appliedIndex() {
        return applied.index();
    }

    public Applied applied() {
        return applied;
    }

    /** How long this process has spent on applying entries. */
    public long applyingNanos() {
        return applyingNanos.get();
    }

    public Checkpoints checkpoints() {
        return checkpoints;
    }

    public LastMatch lastMatch() {
        return lastMatch;
    }

    /** Whether the other voters bear out what this node has applied. A leader serves no read or write otherwise. */
    public boolean isCorroborated() {
        return corroborated;
    }

    /** Called by the auditor, on the peer loop. */
    public void setCorroborated(boolean value) {
        corroborated = value;
    }

    /** Whether the voters may have changed after that entry. A request that found them as it wanted counts as a change. */
    public boolean votersChangedSince(long index) {
        return votersChangedAfter >= index;
    }

    /** Likewise, but not on the mere suspicion that a snapshot raises. */
    public boolean votersSurelyChangedSince(long index) {
        return votersChangedSince(index) && index > loadedSnapshotIndex;
    }

    /** Called on the apply thread, for a change that follows the last applied entry. */
    public void votersChanged() {
        votersChangedAfter = appliedIndex();
    }

    public @Nullable Member leader() {
        return leader;
    }

    /** Present while this node believes that it leads. */
    public @Nullable Leadership leadership() {
        return leadership;
    }

    public Watchers watchers() {
        return watchers;
    }

    public Refusals refusals() {
        return refusals;
    }

    /** Completes on the apply thread, when this node next begins to lead or to follow somebody. Callers share it. */
    public CompletableFuture<Void> nextLeader() {
        return nextLeader;
    }

    public void onLeaderChange(LeaderListener listener) {
        leaderListeners.add(listener);
    }

    /** The listener runs on the apply thread after each entry, so it must be quick. */
    public void onApply(Runnable listener) {
        applyListener = listener;
    }

    /** From now on, a leader does not {@link Leadership#reveal} an entry just because it has applied it. */
    public void revealOnlyWhenTold(Corroborator corroborator) {
        this.corroborator = corroborator;
    }

    /** The listener is told of a new format level on the apply thread, before any reader can see it. */
    public void onNewLevel(Consumer<FormatLevel> listener) {
        levelListener = listener;
    }

    public void onChange(ChangeListener listener) {
        changeListener = listener;
    }

    /**
     * Applies the commands of one entry. Readers see none of them, then all.
     *
     * @param logged the entry's bytes, for the running hash
     */
    public List<Result> apply(long term, long index, ByteBuffer logged, List<Command> commands) {
        long beganNanos = System.nanoTime();
        Leadership current = leadership;
        Leadership own = current != null && current.term() == term ? current : null;
        Corroborator asking = corroborator;
        if (own != null) {
            own.applying(index);
            if (asking != null) {
                asking.applying(own, index, commands.size());
            }
        }
        List<Result> results = new ArrayList<>(commands.size());
        List<TableName> changed = new ArrayList<>(commands.size());
        Catalog next = catalog();
        ChangeListener listener = changeListener;
        CatalogChanges changes = listener != null && listener.isListening() ? new CatalogChanges(next) : null;
        long hash = RunningHash.withEntry(applied.hash(), index, logged);
        for (int i = 0; i < commands.size(); i++) {
            prefetched += next.prefetch(commands, i);
            Command command = commands.get(i);
            Step step = next.apply(command);
            refusals.note(command, step);
            if (changes != null) {
                changes.add(command, step);
            }
            next = step.catalog();
            hash = RunningHash.withOutcome(hash, step);
            results.add(new Result(step.answer(), next.clockMs()));
            step.changed().forEach(changed::add);
        }
        Applied entry = new Applied(index, hash, offloadHistory.apply(next));
        if (listener != null && changes != null) {
            listener.changed(applied.checkpoint(), entry.checkpoint(), changes);
        }
        if (own != null) {
            own.applied(entry);
            if (asking == null) {
                own.reveal(index);
            }
        } else {
            lastMatch.applied(entry);
        }
        publish(entry);
        changed.forEach(watchers::wake);
        applyingNanos.addAndGet(System.nanoTime() - beganNanos);
        return results;
    }

    /** On a read replica, publishes a later entry, or the same entry with other tables cached. */
    public void publishCached(Applied entry, List<TableName> changed) {
        publish(entry);
        changed.forEach(watchers::wake);
    }

    public void restore(Applied restored) {
        checkpoints.clear();
        lastMatch.forget();
        publish(restored.with(offloadHistory.apply(restored.catalog())));
        // A snapshot does not say when its voters were chosen.
        loadedSnapshotIndex = restored.index();
        votersChanged();
        LOG.info(
                "Loaded a snapshot of version {}, at entry {}",
                restored.catalog().version(),
                restored.index());
    }

    /** Every entry of earlier terms has been applied by now, so the catalog's clock is the last stamp in the log. */
    public void lead(long term, List<Member> voters) {
        replaceLeadership(new Leadership(term, applied, voters));
        LOG.info("Leading in term {}", term);
        changeLeader(self);
    }

    public void follow(@Nullable Member newLeader) {
        replaceLeadership(null);
        LOG.info("Following {}", newLeader == null ? "nobody" : newLeader.name());
        changeLeader(newLeader);
    }

    private void replaceLeadership(@Nullable Leadership next) {
        Leadership ended = leadership;
        leadership = next;
        if (ended != null) {
            ended.end();
        }
    }

    private void publish(Applied entry) {
        FormatLevel level = entry.view().level();
        if (!view().level().has(level)) {
            levelListener.accept(level);
            LOG.info("The catalog is at format level {}", level);
        }
        checkpoints.add(entry.index(), entry.hash());
        applied = entry;
        applyListener.run();
    }

    private void changeLeader(@Nullable Member newLeader) {
        Member old = leader;
        leader = newLeader;
        leaderListeners.forEach(listener -> listener.changed(old, newLeader));
        if (newLeader != null) {
            CompletableFuture<Void> awaited = nextLeader;
            nextLeader = new CompletableFuture<>();
            awaited.complete(null);
        }
    }
}
