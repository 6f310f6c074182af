package io.fedcat.stores.kafka;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.stores.LogWatch;
import io.fedcat.stores.SharedClients;
import io.fedcat.stores.location.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * Watches all the topics that a process's tables have on one cluster. In each tick it gathers the {@link Look}s that are due, and gives each broker
 * its share as one {@link BrokerPoll}. A topic whose leaders are unknown is searched for first, also in pages.
 */
final class Watcher {
    static final Duration TICK = Duration.ofMillis(100);

    private static final System.Logger LOG = System.getLogger(Watcher.class.getName());
    private static final SharedClients<Watcher> ALL = new SharedClients<>(Watcher::close);

    /** The deeper looks take further requests, so they go together. */
    private static final int TICKS_BETWEEN_SWEEPS = 10;

    private static final int TOPICS_IN_A_SEARCH = 500;

    /** The admin client waits a minute for a cluster that is down. */
    private static final Duration SILENT_AFTER = Duration.ofSeconds(10);

    /** Records wait for their publishers for two seconds at most, so this bounds them to under a fifth of the heap. */
    private static final long BYTES_IN_A_SECOND = Runtime.getRuntime().maxMemory() / 16;

    /** What a watch needs to know in a tick, and may ask for. */
    record Tick(long number, long now, WatchPace pace, Consumer<TopicWatch> search, Consumer<Look> look) {
        boolean sweeps() {
            return number % TICKS_BETWEEN_SWEEPS == 0;
        }
    }

    private final Clients clients;
    private final Set<TopicWatch> watches = ConcurrentHashMap.newKeySet();
    private final Queue<TopicWatch> lost = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isSearching = new AtomicBoolean();
    private final AtomicLong bytesLeft = new AtomicLong();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(Watcher::daemon);
    private final ExecutorService threads = Executors.newCachedThreadPool(Watcher::daemon);
    private final Map<Node, BrokerPoll> polls = new HashMap<>();
    private volatile WatchPace pace = new WatchPace(0, 0, 0);
    private volatile long searchedAtNanos;
    private long ticks;

    static LogWatch watch(
            Address address, Map<String, String> settings, LaneBounds published, LogWatch.Listener listener) {
        SharedClients.Lease<Watcher> lease = ALL.lease(
                List.of(address.hosts(), Map.copyOf(settings)), () -> new Watcher(new Clients(address, settings)));
        Set<TopicWatch> all = lease.client().watches;
        TopicWatch watch = new TopicWatch(address, published, listener, closed -> {
            all.remove(closed);
            lease.close();
        });
        all.add(watch);
        return watch;
    }

    private Watcher(Clients clients) {
        this.clients = clients;
        var unused = timer.scheduleWithFixedDelay(this::tick, 0, TICK.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void tick() {
        try {
            Tick tick = new Tick(++ticks, System.nanoTime(), pace, lost::add, this::deal);
            if (tick.sweeps() || ticks == 1) {
                bytesLeft.set(BYTES_IN_A_SECOND);
            }
            int[] byHeat = new int[TopicWatch.Heat.values().length];
            for (TopicWatch watch : watches) {
                switch (watch.tick(tick)) {
                    case BUSY -> byHeat[0]++;
                    case LIVE -> byHeat[1]++;
                    case IDLE -> byHeat[2]++;
                }
            }
            pace = new WatchPace(byHeat[0], byHeat[1], byHeat[2]);
            polls.values().forEach(poll -> poll.start(threads));
            keepSearching(tick);
        } catch (RuntimeException | OutOfMemoryError e) {
            // A timer's task that throws is never run again.
            LOG.log(
                    timer.isShutdown() ? System.Logger.Level.DEBUG : System.Logger.Level.WARNING,
                    "Could not look at Kafka's topics",
                    e);
        }
    }

    private void deal(Look look) {
        for (Whereabouts.Share share : look.topic.shares()) {
            polls.computeIfAbsent(share.leader(), broker -> new BrokerPoll(clients, broker, bytesLeft))
                    .add(look, share.lanes());
        }
    }

    private void keepSearching(Tick tick) {
        if (!lost.isEmpty() && isSearching.compareAndSet(false, true)) {
            searchedAtNanos = tick.now;
            threads.execute(() -> {
                try {
                    while (!lost.isEmpty() && !timer.isShutdown()) {
                        searchPage();
                        searchedAtNanos = System.nanoTime();
                    }
                } finally {
                    isSearching.set(false);
                }
            });
        } else if (tick.sweeps() && isSearching.get() && tick.now - searchedAtNanos > SILENT_AFTER.toNanos()) {
            watches.forEach(watch -> watch.noteSilence(tick.now));
        }
    }

    private void searchPage() {
        List<TopicWatch> page = new ArrayList<>();
        while (page.size() < TOPICS_IN_A_SEARCH && !lost.isEmpty()) {
            page.add(lost.remove());
        }
        Map<String, Whereabouts> found = new HashMap<>();
        try {
            String clusterId = clients.askForClusterId();
            clients.admin()
                    .describeTopics(
                            page.stream().map(watch -> watch.topic).distinct().toList())
                    .topicNameValues()
                    .forEach((name, description) -> found.compute(name, (key, none) -> await(clusterId, description)));
        } catch (StoreException forThePublishersToExplain) {
            // The cluster is out of reach, so the other pages would wait as long in vain.
            for (TopicWatch watch = lost.poll(); watch != null; watch = lost.poll()) {
                page.add(watch);
            }
        } finally {
            page.forEach(watch -> watch.locate(found.get(watch.topic), pace));
        }
    }

    private @Nullable Whereabouts await(String clusterId, KafkaFuture<TopicDescription> description) {
        try {
            return Whereabouts.of(clusterId, clients.await("describe a topic", description))
                    .orElse(null);
        } catch (StoreException forItsPublisherToExplain) {
            return null;
        }
    }

    private void close() {
        timer.shutdown();
        threads.shutdown();
        clients.close();
    }

    private static Thread daemon(Runnable task) {
        Thread thread = new Thread(task, "fedcat-kafka-watcher");
        thread.setDaemon(true);
        return thread;
    }
}
