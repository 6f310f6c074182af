package io.fedcat.stores.kafka;

import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.SharedClients;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's clients for one cluster and one set of settings, which all the logs of a process share through their {@link Clients}. Each is made when
 * it is first needed. They retry by themselves while a broker is down, and are replaced after a {@linkplain ClockSteps step of the clock}.
 */
final class Cluster {
    private static final SharedClients<Cluster> ALL = new SharedClients<>(Cluster::close);
    private static final int MOST_IDLE_CONSUMERS = 8;

    /** A user's settings cannot change these, since the right answers depend on them. */
    private static final Map<String, String> CONSUMER = Map.of(
            "isolation.level", "read_committed",
            // Otherwise a range that was deleted reads as empty.
            "auto.offset.reset", "none",
            // No group is used, and the other protocol's consumer makes its connections where ReplyLimit cannot reach
            // them.
            "group.protocol", "classic",
            "enable.auto.commit", "false",
            "allow.auto.create.topics", "false",
            // A consumer fetches ahead. At a partition's end that would wait for records, and the next range with it.
            "fetch.max.wait.ms", "0");

    private static final Map<String, String> PRODUCER = Map.of("acks", "all", "enable.idempotence", "true");

    /** A broker answers a connection's requests in turn, so each of these has an admin client of its own. */
    enum Errand {
        QUESTION,
        /** A search by time. It shares no request with others, so many would hold up the questions. */
        SEARCH,
        /** Creating a topic or trimming one, which waits for other brokers. */
        CHANGE
    }

    private final String hosts;
    private final Map<String, String> settings;
    private final RegistryClient registry;
    private final SharedBoards sharedBoards = new SharedBoards(new Clients(this));
    private final Spares<Consumer<byte[], byte[]>> idle = new Spares<>(MOST_IDLE_CONSUMERS, this::discard);

    /** Those that have been lent since the last step of the clock. */
    private final Set<Consumer<byte[], byte[]>> lent = Collections.newSetFromMap(new WeakHashMap<>());

    private final Map<Errand, Admin> admins = new EnumMap<>(Errand.class);
    private final Runnable onClockStep = this::replaceAll;
    private volatile boolean allAreBrokers;
    private boolean closed;
    private @Nullable Questions questions;
    private @Nullable Producer<byte[], byte[]> producer;
    private volatile @Nullable BrokerConnections connections;

    static SharedClients.Lease<Cluster> lease(String hosts, Map<String, String> settings) {
        Map<String, String> fixed = Map.copyOf(settings);
        return ALL.lease(List.of(hosts, fixed), () -> new Cluster(hosts, fixed));
    }

    private Cluster(String hosts, Map<String, String> settings) {
        this.hosts = hosts;
        this.settings = settings;
        this.registry = new RegistryClient(new RegistrySettings(settings));
        ClockSteps.add(onClockStep);
    }

    String hosts() {
        return hosts;
    }

    Map<String, String> settings() {
        return settings;
    }

    SharedBoards sharedBoards() {
        return sharedBoards;
    }

    RegistryClient registry() {
        return registry;
    }

    Admin admin(Errand errand) {
        synchronized (this) {
            Admin admin = admins.get(errand);
            if (admin != null) {
                return admin;
            }
        }
        Map<String, Object> config = config(Map.of());
        synchronized (this) {
            requireOpen();
            return admins.computeIfAbsent(
                    errand, absent -> make(() -> ClientStart.admin(config, ReplyLimit.of(settings)::imposeOn)));
        }
    }

    /** Those of the admin client for {@link Errand#QUESTION}. */
    synchronized Questions questionsTo(Admin admin) {
        if (questions == null || !questions.areTo(admin)) {
            questions = new Questions(admin);
        }
        return questions;
    }

    synchronized boolean wasReplaced(Admin asked) {
        return !closed && !admins.containsValue(asked);
    }

    /** For a client whose login has failed. The next one reads its key stores anew, which may have been renewed in place. */
    void replace(Admin refused) {
        synchronized (this) {
            if (!admins.values().remove(refused)) {
                return;
            }
        }
        idle.clear();
        var unused = CompletableFuture.runAsync(() -> refused.close(Duration.ZERO));
    }

    BrokerConnections connections() {
        BrokerConnections made = connections;
        if (made != null) {
            return made;
        }
        Map<String, Object> config = config(Map.of());
        synchronized (this) {
            requireOpen();
            made = connections;
            if (made == null) {
                AdminClientConfig parsed = make(() -> new AdminClientConfig(config));
                made = new BrokerConnections(() -> make(() -> new BrokerLine(parsed)));
                connections = made;
            }
            return made;
        }
    }

    /** Nobody may flush it, since that would wait for every other log's records. So it lingers just long enough to make one batch of an append. */
    Producer<byte[], byte[]> producer() {
        synchronized (this) {
            if (producer != null) {
                return producer;
            }
        }
        Map<String, Object> config = producerConfig(Map.of("linger.ms", "5"));
        synchronized (this) {
            if (producer == null) {
                requireOpen();
                producer = producerOf(config);
            }
            return producer;
        }
    }

    /** For a producer that may never recover. The sends that it has are given time to end. */
    @SuppressWarnings("ReferenceEquality") // A client is equal only to itself.
    synchronized void replace(Producer<byte[], byte[]> failed) {
        if (producer == failed) {
            producer = null;
            SendGuard.closeOnceSent(failed);
        }
    }

    /** A producer that is the caller's to close, with these settings above the user's. */
    Producer<byte[], byte[]> newProducer(Map<String, String> own) {
        return producerOf(producerConfig(own));
    }

    private Map<String, Object> producerConfig(Map<String, String> own) {
        Map<String, String> fixed = new HashMap<>(PRODUCER);
        fixed.putAll(own);
        return config(fixed);
    }

    private Producer<byte[], byte[]> producerOf(Map<String, Object> config) {
        return make(() -> ClientStart.producer(config, ReplyLimit.of(settings)::imposeOn));
    }

    Consumer<byte[], byte[]> borrow() {
        Consumer<byte[], byte[]> consumer = idle.take();
        if (consumer == null) {
            consumer = make(() ->
                    new KafkaConsumer<>(config(CONSUMER), new ByteArrayDeserializer(), new ByteArrayDeserializer()));
            ReplyLimit.of(settings).imposeOn(consumer);
            ExpansionLimit.of(settings).imposeOn(consumer);
        }
        synchronized (this) {
            lent.add(consumer);
        }
        return consumer;
    }

    synchronized void giveBack(Consumer<byte[], byte[]> consumer) {
        if (lent.remove(consumer)) {
            idle.giveBack(consumer);
        } else {
            discard(consumer);
        }
    }

    /** A consumer is in no group, so there is nothing to wait for. */
    void discard(Consumer<byte[], byte[]> consumer) {
        synchronized (this) {
            lent.remove(consumer);
        }
        try {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        } catch (InterruptException closedAllTheSame) {
            // The thread stays interrupted, for its caller to see.
        }
    }

    /** @param what finishes the sentence "could not ..." */
    StoreException failure(String what, Throwable cause) {
        return new OutOfReachException("could not %s on Kafka at %s".formatted(what, hosts), cause);
    }

    private synchronized void close() {
        closed = true;
        sharedBoards.close();
        ClockSteps.remove(onClockStep);
        idle.close();
        BrokerConnections made = connections;
        if (made != null) {
            made.close();
        }
        if (producer != null) {
            producer.close(Duration.ZERO);
        }
        admins.values().forEach(admin -> admin.close(Duration.ZERO));
    }

    /** Calls that are under way go on with new clients, except sends, for the reason in {@link SendGuard}. */
    private void replaceAll() {
        List<Runnable> closings = new ArrayList<>();
        synchronized (this) {
            if (closed) {
                return;
            }
            lent.forEach(Consumer::wakeup);
            lent.clear();
            idle.clear();
            admins.values().forEach(admin -> closings.add(() -> admin.close(Duration.ZERO)));
            Producer<byte[], byte[]> oldProducer = producer;
            if (oldProducer != null) {
                closings.add(() -> SendGuard.closeAfterGrace(oldProducer));
            }
            admins.clear();
            producer = null;
        }
        closings.forEach(Runnable::run);
    }

    /** Nothing would close a client that was made afterwards. */
    private synchronized void requireOpen() {
        if (closed) {
            throw failure("make a client", new IllegalStateException("the store has been closed"));
        }
    }

    /** The hosts of the location that answer as brokers. It may wait for one, so do not hold this object's lock. */
    private List<String> brokers(Map<String, Object> config) {
        List<String> named = Arrays.stream(hosts.split(",", -1))
                .map(String::strip)
                .filter(host -> !host.isEmpty())
                .distinct()
                .toList();
        if (allAreBrokers) {
            return named;
        }
        List<String> brokers = make(() -> BrokerProbe.brokersAmong(named, config));
        if (brokers.size() == named.size()) {
            allAreBrokers = true;
        }
        return brokers;
    }

    /** No client is given a host that has not answered as a broker. */
    private Map<String, Object> config(Map<String, String> fixed) {
        Map<String, Object> config = new HashMap<>(Map.of("enable.metrics.push", "false", "metric.reporters", ""));
        config.putAll(settings);
        config.putAll(fixed);
        config.put("bootstrap.servers", hosts);
        config.put("bootstrap.servers", String.join(",", brokers(config)));
        return config;
    }

    /** Kafka finds its own classes through the thread's loader, which in an engine's thread is not its plugin's. */
    private <T> T make(Supplier<T> client) {
        Thread thread = Thread.currentThread();
        ClassLoader before = thread.getContextClassLoader();
        thread.setContextClassLoader(Admin.class.getClassLoader());
        try {
            return client.get();
        } catch (KafkaException e) {
            throw failure("make a client", e.getCause() == null ? e : e.getCause());
        } finally {
            thread.setContextClassLoader(before);
        }
    }
}
