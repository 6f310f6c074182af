package io.fedcat.server.state;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.Command;
import io.fedcat.catalog.Step;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.server.watch.Refusals;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The newest catalog that this node has applied, and who leads. Only the apply thread changes it; any may read it. */
public final class Machine {
    private static final Logger LOG = LoggerFactory.getLogger(Machine.class);

    public interface LeaderListener {
        void changed(@Nullable Member old, @Nullable Member leader);
    }

    /** A catalog, and the last entry that it includes. */
    public record Applied(long index, Catalog catalog) {}

    private final Member self;
    private final Watchers watchers = new Watchers();
    private final Refusals refusals = new Refusals();
    private final List<LeaderListener> leaderListeners = new CopyOnWriteArrayList<>();

    /** It outlives a leadership, because a hand-over that fails ends one and begins another while entries commit. */
    private final AtomicLong visibleIndex = new AtomicLong();

    private volatile Runnable applyListener = () -> {};

    private volatile Applied applied = new Applied(0, Catalog.EMPTY);
    private volatile @Nullable Member leader;
    private volatile @Nullable Leadership leadership;
    private volatile CompletableFuture<Void> nextLeader = new CompletableFuture<>();

    public Machine(NodeConfig config) {
        this.self = config.member();
    }

    /** It may be stale. Only after a read barrier is it fit for a client. */
    public Catalog catalog() {
        return applied.catalog;
    }

    public long appliedIndex() {
        return applied.index;
    }

    public Applied applied() {
        return applied;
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

    /** Called, on any thread, before a follower is told that {@code index} is committed. */
    public void announcing(long index) {
        visibleIndex.accumulateAndGet(index, Math::max);
    }

    /** Applies the commands of one entry. Readers see none of them, then all. */
    public List<Step> apply(long term, long index, List<Command> commands) {
        List<Step> steps = new ArrayList<>(commands.size());
        Catalog next = catalog();
        for (Command command : commands) {
            Step step = next.apply(command);
            refusals.note(command, step);
            steps.add(step);
            next = step.catalog();
        }
        // Before the state can be served, so that no barrier that starts afterwards settles for less.
        Leadership own = leadership;
        if (own != null && own.term() == term) {
            own.applying(index);
        }
        publish(index, next);
        steps.forEach(step -> step.changed().forEach(watchers::wake));
        return steps;
    }

    public void restore(long index, Catalog restored) {
        publish(index, restored);
        LOG.info("Loaded a snapshot of version {}, at entry {}", restored.version(), index);
    }

    /** Every entry of earlier terms has been applied by now, so the catalog's clock is the last stamp in the log. */
    public void lead(long term, List<Member> voters) {
        leadership = new Leadership(term, catalog().clock().clockMs(), voters, visibleIndex);
        LOG.info("Leading in term {}", term);
        changeLeader(self);
    }

    public void follow(@Nullable Member newLeader) {
        leadership = null;
        LOG.info("Following {}", newLeader == null ? "nobody" : newLeader.name());
        changeLeader(newLeader);
    }

    private void publish(long index, Catalog next) {
        applied = new Applied(index, next);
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
