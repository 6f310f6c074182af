package io.fedcat.stores.core.watch;

import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogWatch;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.location.Tenancy;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link LogWatch}es of one {@code Stores}. A log is watched by its provider if that can, and is polled otherwise. Watches follow new settings. */
public final class LogWatches implements AutoCloseable {
    private record Key(TableName table, String source) {}

    private final StoreSettings settings;
    private final Function<Tenancy, LogStore.Provider> providers;
    private final Function<Tenancy, LogStore> stores;
    private final Map<Key, Following> watches = new ConcurrentHashMap<>();
    private @Nullable Running running;
    private boolean closed;

    /** @param providers refuses a location that this process may not use */
    public LogWatches(
            StoreSettings settings,
            Function<Tenancy, LogStore.Provider> providers,
            Function<Tenancy, LogStore> stores) {
        this.settings = settings;
        this.providers = providers;
        this.stores = stores;
    }

    /**
     * Watches a log until the result is closed. It neither blocks nor fails: a log that cannot be watched is told as {@code CHANGED}. Watch
     * anew when the table is replaced or restored, or the source gets another location.
     */
    public LogWatch watch(Table table, Source log, LogWatch.Listener listener) {
        Following watch = new Following(Tenancy.of(table, log), log.lanes(), table.changedAt(), listener);
        watch.follow(running().polled);
        watches.put(watch.key, watch);
        return watch;
    }

    /** The newest watch of this log that is still open. Publishers tell it what they publish. */
    public Optional<LogWatch> of(TableName table, String source) {
        return Optional.ofNullable(watches.get(new Key(table, source)));
    }

    /**
     * Begins something that lasts as long as the newest watch of this log, unless that has one. It is begun anew with new settings.
     *
     * @param begin must not block, and gives what ends it
     */
    public void accompany(TableName table, String source, Supplier<Runnable> begin) {
        Following watch = watches.get(new Key(table, source));
        if (watch != null) {
            watch.accompany(begin);
        }
    }

    /** Has a watched log's publisher join it again, though it has done so before. */
    public void doubtHold(TableName table, String source) {
        Following watch = watches.get(new Key(table, source));
        if (watch != null) {
            watch.isHoldDoubted.set(true);
        }
    }

    /** Whether {@link #doubtHold} has been called since this was. */
    public boolean takeDoubt(TableName table, String source) {
        Following watch = watches.get(new Key(table, source));
        return watch != null && watch.isHoldDoubted.getAndSet(false);
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
            if (running != null) {
                running.stop();
            }
        }
        watches.values().forEach(Following::close);
    }

    private synchronized Running running() {
        if (running == null) {
            running = new Running();
            if (closed) {
                running.stop();
            }
        }
        return running;
    }

    private static Thread daemon(Runnable task) {
        Thread thread = new Thread(task, "fedcat-log-watch");
        thread.setDaemon(true);
        return thread;
    }

    /** The threads, which a process that watches nothing does without. */
    private final class Running {
        private final ExecutorService threads = Executors.newCachedThreadPool(LogWatches::daemon);
        private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(LogWatches::daemon);
        private final PolledLogs polled = new PolledLogs(threads);
        private Object followedSettings = settings.all();

        Running() {
            long tick = PolledLogs.TICK.toNanos();
            var unused = timer.scheduleWithFixedDelay(this::tick, tick, tick, TimeUnit.NANOSECONDS);
        }

        @SuppressWarnings("ReferenceEquality") // The settings are the same object until they change.
        private void tick() {
            try {
                polled.tick();
                Object all = settings.all();
                if (all != followedSettings) {
                    followedSettings = all;
                    watches.values().forEach(watch -> watch.follow(polled));
                }
            } catch (RuntimeException e) {
                System.getLogger(LogWatches.class.getName())
                        .log(System.Logger.Level.WARNING, "Could not look at the logs", e);
            }
        }

        void stop() {
            timer.shutdown();
            threads.shutdown();
        }
    }

    /** A watch that is made anew when the settings of its location change. */
    private final class Following implements LogWatch {
        private final Key key;
        private final Tenancy tenancy;
        private final Listener listener;
        private final AtomicBoolean isHoldDoubted = new AtomicBoolean();
        private LaneBounds published;
        private long publishedVersion;
        private Map<String, String> ownSettings = Map.of();
        private @Nullable LogWatch watch;
        private @Nullable Supplier<Runnable> beginCompanion;
        private Runnable endCompanion = () -> {};
        private boolean isClosed;

        Following(Tenancy tenancy, LaneBounds published, long version, Listener listener) {
            this.key = new Key(tenancy.table(), tenancy.source());
            this.publishedVersion = version;
            this.tenancy = tenancy;
            this.published = published;
            this.listener = listener;
        }

        synchronized void follow(PolledLogs polled) {
            Map<String, String> own = Map.copyOf(settings.at(tenancy.location()));
            LogWatch old = watch;
            if (!isClosed && (old == null || !own.equals(ownSettings))) {
                ownSettings = own;
                watch = byProvider()
                        .orElseGet(() -> polled.watch(
                                published, bounds -> stores.apply(tenancy.with(bounds.identity())), listener));
                if (old != null) {
                    old.close();
                }
                if (beginCompanion != null) {
                    endCompanion.run();
                    endCompanion = beginCompanion.get();
                }
            }
        }

        synchronized void accompany(Supplier<Runnable> begin) {
            if (!isClosed && beginCompanion == null) {
                beginCompanion = begin;
                endCompanion = begin.get();
            }
        }

        private Optional<LogWatch> byProvider() {
            try {
                return providers.apply(tenancy).watch(tenancy.location(), settings, published, listener);
            } catch (RuntimeException | LinkageError toldByEachPoll) {
                return Optional.empty();
            }
        }

        @Override
        public synchronized void published(LaneBounds bounds, long version) {
            if (watch != null && version >= publishedVersion) {
                published = bounds;
                publishedVersion = version;
                watch.published(bounds, version);
            }
        }

        @Override
        public synchronized Finding beginRound(boolean wantsRecords) {
            return watch == null ? Finding.UNKNOWN : watch.beginRound(wantsRecords);
        }

        @Override
        public synchronized void endRound() {
            if (watch != null) {
                watch.endRound();
            }
        }

        @Override
        public synchronized Optional<LaneVector> ends() {
            return watch == null ? Optional.empty() : watch.ends();
        }

        @Override
        public synchronized void close() {
            isClosed = true;
            endCompanion.run();
            endCompanion = () -> {};
            watches.remove(key, this);
            if (watch != null) {
                watch.close();
                watch = null;
            }
        }
    }
}
