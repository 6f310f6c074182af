package io.fedcat.workers.turn;

import io.fedcat.model.claim.Claim;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Notices that the thread of a turn makes no progress, as when a store hangs. A call to a store cannot be interrupted safely, but its
 * claim can be given up: whatever the thread does later is fenced or refused.
 *
 * <p>From outside, one long call looks like a hang. So if a turn that was given up comes back and reaches its commit, later turns of that
 * kind may be silent for twice as long as it was. Slow work thus finishes, however slow it is.
 */
final class StallWatch {
    private static final int LIFETIMES = 3;
    private static final long SHORTEST_LIMIT_SECONDS = 10;
    private static final ScheduledThreadPoolExecutor TIMER = timer();

    /** In seconds, by table, source and kind of claim. It holds only work that has lately proved slow. */
    private static final Map<List<?>, Long> LONGER_LIMITS = new ConcurrentHashMap<>();

    private final List<?> work;
    private final long usualLimit;
    private final long limit;
    private final Runnable giveUp;
    private final Future<?> looks;

    private @Nullable Activity watched;
    private Activity.@Nullable Sample last;

    /** Counted in looks, and not by a clock, so that a pause of the whole process does not count. */
    private long silentSeconds;

    private long longestSilence;

    /** Watches the calling thread. {@code giveUp} must not block. */
    StallWatch(Claim claim, Duration ttl, Runnable giveUp) {
        this.work = List.of(claim.table(), claim.source(), claim.kind());
        this.usualLimit =
                Math.max(SHORTEST_LIMIT_SECONDS, ttl.multipliedBy(LIFETIMES).toSeconds());
        this.limit = Math.max(usualLimit, LONGER_LIMITS.getOrDefault(work, 0L));
        this.giveUp = giveUp;
        watch(Activity.ofThisThread());
        this.looks = TIMER.scheduleWithFixedDelay(this::look, 1, 1, TimeUnit.SECONDS);
    }

    /** @param thread null while the turn rests */
    synchronized void watch(@Nullable Activity thread) {
        watched = thread;
        last = thread == null ? null : thread.sample();
        silentSeconds = 0;
    }

    /** Notes that the work has got as far as a commit, so that its silences were no hangs. */
    synchronized void reachedCommit() {
        if (!cameBackTooLate() && limit > usualLimit && 4 * longestSilence < limit) {
            LONGER_LIMITS.compute(work, (key, longer) -> limit / 2 > usualLimit ? limit / 2 : null);
        }
    }

    /** Notes that the work has ended, and returns whether it had been given up. */
    synchronized boolean cameBackTooLate() {
        if (longestSilence >= limit) {
            LONGER_LIMITS.put(work, 2 * longestSilence);
        }
        return longestSilence >= limit;
    }

    void stop() {
        looks.cancel(false);
    }

    private void look() {
        if (hasJustStalled()) {
            giveUp.run();
        }
    }

    private synchronized boolean hasJustStalled() {
        if (watched == null || last == null) {
            return false;
        }
        Activity.Sample now = watched.sample();
        silentSeconds = now.showsProgressSince(last) ? 0 : silentSeconds + 1;
        last = now;
        boolean stalledBefore = longestSilence >= limit;
        longestSilence = Math.max(longestSilence, silentSeconds);
        return !stalledBefore && longestSilence >= limit;
    }

    private static ScheduledThreadPoolExecutor timer() {
        ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1, task -> {
            Thread thread = new Thread(task, "fedcat-stall-watch");
            thread.setDaemon(true);
            return thread;
        });
        timer.setRemoveOnCancelPolicy(true);
        return timer;
    }
}
