package io.fedcat.harness.bench.read;

import io.fedcat.client.transport.TrafficCounters;
import io.fedcat.harness.bench.measure.Meter;
import io.fedcat.harness.bench.measure.Series;
import io.fedcat.harness.bench.schedule.Timeline;
import io.fedcat.harness.bench.thin.Copies;
import io.fedcat.harness.bench.thin.ThinClient;
import io.fedcat.harness.bench.thin.ThinLoop;
import io.fedcat.model.error.ErrorCode;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.locks.LockSupport;

/** A thread of thin clients. It runs their loop only while it has something to do for them. */
public final class ThinThread {
    /**
     * It looks at its sockets this often, and never sleeps on them. On one machine a node would otherwise pay for waking it, which no
     * remote client costs a node. The delay counts in each cut's wait.
     */
    private static final long TURN_NANOS = 250_000;

    private static final long LEAST_NAP_NANOS = 60_000;
    private static final int CONNECT_AT_ONCE = 8;
    private static final long CONNECT_WITHIN_NANOS = Timeline.seconds(60);

    private final ExecutorService thread;
    private final ThinLoop loop;
    private final List<URI> nodes;

    /** @param thread has one thread */
    public ThinThread(ExecutorService thread, Copies copies, List<URI> nodes) {
        this.thread = thread;
        this.loop = new ThinLoop(copies);
        this.nodes = nodes;
    }

    public Executor executor() {
        return thread;
    }

    public TrafficCounters.Totals traffic() {
        return loop.traffic();
    }

    CompletableFuture<List<ThinClient>> connect(int count) {
        return CompletableFuture.supplyAsync(() -> connected(count), thread);
    }

    /** The future ends once every cut has been sent, and has been answered or has failed. */
    CompletableFuture<Void> offer(DueCuts cuts, Meter meter, Timeline timeline) {
        return CompletableFuture.runAsync(() -> run(cuts, meter, timeline), thread);
    }

    private List<ThinClient> connected(int count) {
        List<ThinClient> all = new ArrayList<>();
        List<ThinClient> connecting = new ArrayList<>();
        for (long began = System.nanoTime(); all.size() < count || !connecting.isEmpty(); ) {
            if (System.nanoTime() - began > CONNECT_WITHIN_NANOS) {
                throw ErrorCode.UNAVAILABLE.exception("expected thin clients to connect to %s; not all could", nodes);
            }
            while (all.size() < count && connecting.size() < CONNECT_AT_ONCE) {
                connecting.add(new ThinClient(loop, nodes));
                all.add(connecting.get(connecting.size() - 1));
            }
            LockSupport.parkNanos(TURN_NANOS);
            loop.turn(() -> {});
            connecting.removeIf(ThinClient::connect);
        }
        return all;
    }

    private void run(DueCuts cuts, Meter meter, Timeline timeline) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        Runnable sendDue = cuts::send;
        long meteredAt = timeline.now();
        long metered = threads.getCurrentThreadCpuTime();
        while (cuts.nextAt() != Timeline.NEVER || !loop.isIdle()) {
            long began = timeline.now();
            cuts.send();
            loop.turn(sendDue);
            if (began - meteredAt >= Timeline.SECOND) {
                long used = threads.getCurrentThreadCpuTime();
                meter.record(Series.READERS_CPU, began - Timeline.SECOND / 2, used - metered);
                meteredAt = began;
                metered = used;
            }
            long spare = began + TURN_NANOS - timeline.now();
            if (spare > LEAST_NAP_NANOS) {
                // The kernel may wake a thread 50 microseconds late.
                LockSupport.parkNanos(spare - 50_000);
            }
        }
    }
}
