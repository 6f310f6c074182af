package io.fedcat.harness.bench.read;

import java.util.concurrent.locks.LockSupport;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.harness.bench.schedule.Timeline;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;

/**
 * Sends the cuts of one thread's clients when they are due. It runs on that thread, since handing each cut over from
 * another would cost both a system call and a wake-up.
 */
final class Pacer {
    /** A thread that has fallen behind must still get to its replies. */
    private static final int MAX_IN_A_ROW = 64;

    private static final long NAP = Long.getLong("fedcat.nap", 0);

    private final ScheduledExecutorService thread;
    private final Timeline timeline;
    private final Queue<CutStream> streams = new PriorityQueue<>(Comparator.comparingLong(CutStream::nextAt));
    private final BiConsumer<Ask, Pacer> send;
    private final CompletableFuture<Void> allSent = new CompletableFuture<>();
    private boolean sending;

    Pacer(ScheduledExecutorService thread, Timeline timeline, List<CutStream> streams, BiConsumer<Ask, Pacer> send) {
        this.thread = thread;
        this.timeline = timeline;
        this.streams.addAll(streams);
        this.send = send;
    }

    /** The future ends once every cut has been sent. */
    CompletableFuture<Void> start() {
        thread.execute(this::wake);
        return allSent;
    }

    /** To be called after each reply too, so that a cut never waits for all the replies that came together. */
    void sendDue() {
        if (sending) {
            return;
        }
        sending = true;
        for (int sent = 0; sent < MAX_IN_A_ROW && nextAt() <= timeline.now(); sent++) {
            CutStream stream = streams.remove();
            Ask ask = stream.take();
            streams.add(stream);
            send.accept(ask, this);
        }
        sending = false;
    }

    private void wake() {
        try {
            sendDue();
            if (nextAt() == Timeline.NEVER) {
                allSent.complete(null);
            } else {
                if (NAP > 0 && nextAt() > timeline.now()) { LockSupport.parkNanos(1000 * NAP); sendDue(); }
 thread.schedule(this::wake, NAP > 0 ? 0 : nextAt() - timeline.now(), NANOSECONDS);
            }
        } catch (RuntimeException e) {
            allSent.completeExceptionally(e);
        }
    }

    private long nextAt() {
        return streams.element().nextAt();
    }
}
