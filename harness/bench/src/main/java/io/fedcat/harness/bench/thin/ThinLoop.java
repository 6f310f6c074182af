package io.fedcat.harness.bench.thin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.client.transport.TrafficCounters;
import io.fedcat.model.codec.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;

/** What the thin clients of one thread share. That thread must {@link #turn} it for anything to happen. */
public final class ThinLoop {
    /** As the shipped client: another node is asked after this long, or after six times the usual wait. */
    private static final long LEAST_HEDGE_NANOS = MILLISECONDS.toNanos(20);

    private static final long MOST_HEDGE_NANOS = MILLISECONDS.toNanos(1500);
    private static final int TIMES_USUAL = 6;
    private static final int BUFFER_BYTES = 256 << 10;

    final Selector selector;
    final Copies copies;
    final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    final byte[] received = new byte[BUFFER_BYTES];
    final ByteWriter frame = new ByteWriter();

    /** Nearly all cuts end while they are here, which spares them the sorting. */
    private final Queue<ThinCut> young = new ArrayDeque<>();

    private final Queue<ThinCut> waiting = new PriorityQueue<>(Comparator.comparingLong(cut -> cut.dueAtNanos));
    private final AtomicLong requests = new AtomicLong();
    private final AtomicLong overloaded = new AtomicLong();
    private long usualNanos;

    public ThinLoop(Copies copies) {
        this.copies = copies;
        try {
            selector = Selector.open();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Handles the replies that have come and the cuts that are overdue, without waiting. It runs the action after each socket. */
    public void turn(Runnable between) {
        try {
            selector.selectNow(key -> {
                ((ThinStream) key.attachment()).ready();
                between.run();
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        long now = System.nanoTime();
        while (!young.isEmpty() && (young.element().ended || now - young.element().askedAtNanos >= LEAST_HEDGE_NANOS)) {
            keepUnlessEnded(young.remove());
        }
        while (!waiting.isEmpty() && (waiting.element().ended || now - waiting.element().dueAtNanos >= 0)) {
            ThinCut cut = waiting.remove();
            if (!cut.ended) {
                cut.client.overdue(cut, now);
                keepUnlessEnded(cut);
            }
        }
    }

    public boolean isIdle() {
        return young.isEmpty() && waiting.isEmpty();
    }

    /** Any thread may ask. */
    public TrafficCounters.Totals traffic() {
        return new TrafficCounters.Totals(requests.get(), 0, overloaded.get(), 0);
    }

    void watch(ThinCut cut) {
        young.add(cut);
    }

    long hedgeNanos() {
        return Math.min(MOST_HEDGE_NANOS, Math.max(LEAST_HEDGE_NANOS, TIMES_USUAL * usualNanos));
    }

    /** Capped, and slow to move, since all clients' cuts count here and one pause delays hundreds of them. */
    void served(long tookNanos) {
        usualNanos += (Math.min(tookNanos, 2 * hedgeNanos()) - usualNanos) / 4096;
    }

    void countRequest() {
        requests.incrementAndGet();
    }

    void countOverloaded() {
        overloaded.incrementAndGet();
    }

    private void keepUnlessEnded(ThinCut cut) {
        if (!cut.ended) {
            waiting.add(cut);
        }
    }
}
