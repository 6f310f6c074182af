package io.fedcat.stores.core.watch;

import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogWatch;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Watches logs that have no way of their own, by asking each for its ends. One that hangs keeps a thread, and delays no other by more than a tick. */
final class PolledLogs {
    static final Duration TICK = Duration.ofMillis(100);

    /** A log is asked in every tick for so long after it has grown. */
    private static final Duration WARM_FOR = Duration.ofSeconds(10);

    /** About so many of the others are asked in a tick, but each at least once a second. */
    private static final int COLD_IN_A_TICK = 200;

    private static final int MOST_TICKS_APART = 10;

    /** How often a log that has not grown is checked for what its ends do not show, and how often trouble is told. */
    private static final Duration CHECK_EVERY = Duration.ofSeconds(5);

    private final Set<Polled> logs = ConcurrentHashMap.newKeySet();
    private final Queue<Polled> due = new ConcurrentLinkedQueue<>();
    private final Executor threads;
    private long ticks;

    PolledLogs(Executor threads) {
        this.threads = threads;
    }

    /** @param store opens the log of a table that has these bounds */
    LogWatch watch(LaneBounds published, Function<LaneBounds, LogStore> store, LogWatch.Listener listener) {
        Polled log = new Polled(published, store, listener);
        logs.add(log);
        return log;
    }

    /** One thread calls it, once in each {@link #TICK}. */
    void tick() {
        long now = System.nanoTime();
        int apart = Math.min(MOST_TICKS_APART, 1 + logs.size() / COLD_IN_A_TICK);
        long turn = ticks++;
        for (Polled log : logs) {
            boolean isDue = turn++ % apart == 0 || now - log.grewAtNanos < WARM_FOR.toNanos();
            if (isDue && log.isAsked.compareAndSet(false, true)) {
                log.askedAtNanos = now;
                due.add(log);
            } else if (log.isAsked.get() && now - log.askedAtNanos > CHECK_EVERY.toNanos()) {
                log.tellTrouble(now);
            }
        }
        if (!due.isEmpty()) {
            threads.execute(() -> {
                for (Polled log = due.poll(); log != null; log = due.poll()) {
                    log.look();
                }
            });
        }
    }

    private final class Polled implements LogWatch {
        private final Function<LaneBounds, LogStore> store;
        private final Listener listener;
        private final AtomicBoolean isAsked = new AtomicBoolean();
        private volatile LaneBounds published;
        private volatile @Nullable LaneVector ends;
        private volatile long grewAtNanos = System.nanoTime() - WARM_FOR.toNanos();
        private volatile long troubledAtNanos = System.nanoTime() - CHECK_EVERY.toNanos();
        private long checkedAtNanos = troubledAtNanos;
        private long askedAtNanos;

        Polled(LaneBounds published, Function<LaneBounds, LogStore> store, Listener listener) {
            this.published = published;
            this.store = store;
            this.listener = listener;
        }

        @Override
        public void published(LaneBounds bounds, long version) {
            published = bounds;
        }

        @Override
        public Optional<LaneVector> ends() {
            return Optional.ofNullable(ends);
        }

        @Override
        public void close() {
            logs.remove(this);
        }

        void look() {
            long now = System.nanoTime();
            try {
                LaneBounds shown = published;
                LogStore log = store.apply(shown);
                boolean checks = now - checkedAtNanos >= CHECK_EVERY.toNanos();
                LaneVector found = checks ? log.checkGrownLanes(shown).end() : log.ends(shown.count());
                checkedAtNanos = checks ? now : checkedAtNanos;
                ends = found;
                if (!found.equals(shown.end())) {
                    grewAtNanos = now;
                    listener.on(News.GROWN);
                }
            } catch (RuntimeException | LinkageError forThePublisherToExplain) {
                tellTrouble(now);
            } finally {
                isAsked.set(false);
            }
        }

        void tellTrouble(long now) {
            ends = null;
            if (now - troubledAtNanos >= CHECK_EVERY.toNanos()) {
                troubledAtNanos = now;
                listener.on(News.CHANGED);
            }
        }
    }
}
