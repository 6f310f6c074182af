package io.fedcat.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.ThreadMXBean;
import io.fedcat.server.state.Applied;
import io.fedcat.server.state.Checkpoint;
import io.fedcat.server.state.Leadership;
import io.fedcat.server.state.ReplicatedCatalog;
import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Shares rounds among all the requests that wait on this node, so that consensus costs the same at any read rate. A
 * request takes the number of the next round as its ticket, and may be answered once that round or a later one has passed.
 */
public final class ReadBarrier {
    /** How long a request may wait. It leaves room for an election, and for saying no within two seconds. */
    public static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1200);

    private static final long IDLE_CHECK_MS = 50;

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private record Confirmed(long round, long index, long hash) {}

    private final EventLoop loop;
    private final RoundScheduler scheduler;
    private final ReplicatedCatalog machine;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile long passed;
    private volatile Applied fresh = Applied.NOTHING;

    /** Rounds that wait for this node to apply what they confirmed. Guarded by this. */
    private final Deque<Confirmed> unapplied = new ArrayDeque<>();

    /** Guarded by this. */
    private final RecentCatalogs recent = new RecentCatalogs(fresh);

    public ReadBarrier(EventLoop loop, Rounds rounds, ReplicatedCatalog machine) {
        this.loop = loop;
        this.scheduler = new RoundScheduler(loop, rounds, this::confirmed);
        this.machine = machine;
        machine.onApply(this::applied);
        applied();
    }

    /**
     * Has a node whose readers have gone run a round now and then. It would otherwise keep the catalog of its last read
     * in memory, and could not answer without a leader, since it would not know that its last entry was revealed.
     */
    public void keepUpWhileIdle() {
        loop.scheduleWithFixedDelay(
                () -> {
                    if (scheduler.isIdle() && passed > 0 && fresh.index() < machine.appliedIndex()) {
                        ticket();
                    }
                },
                IDLE_CHECK_MS,
                IDLE_CHECK_MS,
                MILLISECONDS);
    }

    /** The number of a round that has not begun yet, and will. */
    long ticket() {
        return ticket(true);
    }

    /** @param forReader false for a write. Movers yield to readers, and must not take their own writes for those. */
    long ticket(boolean forReader) {
        return scheduler.want(forReader);
    }

    /** Starts a round that no read waits for, from which the node learns its catalog's tag. */
    public void confirmSoon() {
        ticket();
    }

    /** Requests with tickets up to this may be answered. */
    public long passed() {
        return passed;
    }

    /** What the rounds that have passed confirmed. Read after {@link #passed}, it is fit for those tickets. */
    public Applied fresh() {
        return fresh;
    }

    /** Whether the node had so many requests at its last round that it gathers them for longer. */
    public boolean isCrowded() {
        return scheduler.isCrowded();
    }

    void onPass(Runnable listener) {
        listeners.add(listener);
    }

    private void confirmed(long round, Checkpoint checkpoint) {
        long index = checkpoint.index();
        synchronized (this) {
            // A round with an index no higher makes the earlier ones pointless, which keeps this queue short.
            while (!unapplied.isEmpty() && unapplied.getLast().index >= index && unapplied.getLast().round < round) {
                unapplied.removeLast();
            }
            unapplied.add(new Confirmed(round, index, checkpoint.hash()));
        }
        pass();
    }

    private void applied() {
        synchronized (this) {
            recent.add(
                    machine.applied(),
                    System.nanoTime(),
                    THREADS.getCurrentThreadAllocatedBytes(),
                    !scheduler.isIdle());
        }
        pass();
    }

    private void pass() {
        if (passWhatIsApplied()) {
            listeners.forEach(Runnable::run);
        }
    }

    private synchronized boolean passWhatIsApplied() {
        long before = passed;
        while (!unapplied.isEmpty() && unapplied.getFirst().index <= recent.newestIndex()) {
            Confirmed oldest = unapplied.removeFirst();
            Applied kept = oldest.index < fresh.index() ? null : recent.advanceTo(oldest.index);
            Applied confirmed = kept != null ? kept : revealedFrom(oldest.index);
            if (confirmed == null) {
                // This node has only later catalogs. Another round will find one of them revealed.
                ticket();
            } else if (confirmed.index() > oldest.index || confirmed.hash() == oldest.hash) {
                // With another hash the round never passes, and the auditor finds out which node has diverged.
                machine.confirmed(confirmed.view());
                fresh = confirmed;
                passed = Math.max(passed, oldest.round);
            }
        }
        return passed > before;
    }

    /** A catalog that is known to be revealed, at that entry or a later one. A leader always holds the newest. */
    private @Nullable Applied revealedFrom(long index) {
        if (index <= fresh.index()) {
            return fresh;
        }
        Leadership leadership = machine.leadership();
        return leadership != null
                        && leadership.isEstablished()
                        && leadership.revealed().index() >= index
                ? leadership.revealed()
                : null;
    }
}
