package io.fedcat.server.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * A timer for the library's elections, which runs slower while disks are slow, or voters distant or starved. With a fixed
 * timeout, every candidate would give up before the votes for it had come, and such a cluster could never elect a leader.
 */
record ElectionTimer(Timer timer, ElectionTimeouts timeouts) implements Timer {
    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
        Stretched timeout = new Stretched(this, task, unit.toMillis(delay));
        timeout.checkIn(unit.toMillis(delay));
        return timeout;
    }

    @Override
    public Set<Timeout> stop() {
        return timer.stop();
    }

    /** The due time is worked out again at each check, so a stall that has ended delays no election. */
    private static final class Stretched implements Timeout {
        private final ElectionTimer owner;
        private final TimerTask task;
        private final long delayMs;
        private final long beganNanos = System.nanoTime();
        private volatile boolean cancelled;
        private volatile boolean expired;

        Stretched(ElectionTimer owner, TimerTask task, long delayMs) {
            this.owner = owner;
            this.task = task;
            this.delayMs = delayMs;
        }

        void checkIn(long waitMs) {
            owner.timer.newTimeout(unused -> check(), waitMs, MILLISECONDS);
        }

        private void check() throws Exception {
            if (cancelled) {
                return;
            }
            long leftMs =
                    owner.timeouts.stretch(delayMs) - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNanos);
            if (leftMs > 0) {
                checkIn(Math.min(leftMs, delayMs));
            } else {
                expired = true;
                task.run(this);
            }
        }

        @Override
        public Timer timer() {
            return owner;
        }

        @Override
        public TimerTask task() {
            return task;
        }

        @Override
        public boolean isExpired() {
            return expired;
        }

        @Override
        public boolean isCancelled() {
            return cancelled;
        }

        @Override
        public boolean cancel() {
            cancelled = true;
            return !expired;
        }
    }
}
