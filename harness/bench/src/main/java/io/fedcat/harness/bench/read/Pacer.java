package io.fedcat.harness.bench.read;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fedcat.harness.bench.schedule.Timeline;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Sends the cuts of one event loop's clients when they are due. It runs on that thread, since handing each cut over from
 * another would cost both a system call and a wake-up.
 */
final class Pacer {
    private final ScheduledExecutorService thread;
    private final Timeline timeline;
    private final DueCuts cuts;
    private final CompletableFuture<Void> allSent = new CompletableFuture<>();

    Pacer(ScheduledExecutorService thread, Timeline timeline, DueCuts cuts) {
        this.thread = thread;
        this.timeline = timeline;
        this.cuts = cuts;
    }

    /** The future ends once every cut has been sent. */
    CompletableFuture<Void> start() {
        thread.execute(this::wake);
        return allSent;
    }

    private void wake() {
        try {
            cuts.send();
            if (cuts.nextAt() == Timeline.NEVER) {
                allSent.complete(null);
            } else {
                var unused = thread.schedule(this::wake, cuts.nextAt() - timeline.now(), NANOSECONDS);
            }
        } catch (RuntimeException e) {
            allSent.completeExceptionally(e);
        }
    }
}
