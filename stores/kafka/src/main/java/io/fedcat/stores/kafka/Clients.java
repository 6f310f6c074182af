package io.fedcat.stores.kafka;

import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.Outage;
import io.fedcat.stores.StoreAnswers;
import io.fedcat.stores.location.Address;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** Kafka's clients for one cluster, each made when it is first needed. They retry by themselves while a broker is down, and are replaced after a {@linkplain ClockSteps step of the clock}. */
final class Clients implements AutoCloseable {
    private static final int MAX_IDLE_CONSUMERS = 16;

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

    private final Address address;
    private final Outage outage = new Outage();
    private final Map<String, String> settings;
    private final Deque<Consumer<byte[], byte[]>> idle = new ArrayDeque<>();
    private final Deque<BrokerConnections> idleConnections = new ArrayDeque<>();

    /** Those that have been lent since the last step of the clock. */
    private final Set<Consumer<byte[], byte[]>> lent = Collections.newSetFromMap(new WeakHashMap<>());

    private final Runnable onClockStep = this::replaceAll;
    private volatile @Nullable String clusterId;
    private volatile boolean allAreBrokers;
    private boolean closed;
    private @Nullable Admin admin;
    private @Nullable Producer<byte[], byte[]> producer;

    Clients(Address address, Map<String, String> settings) {
        this.address = address;
        this.settings = settings;
        ClockSteps.add(onClockStep);
    }

    Map<String, String> settings() {
        return settings;
    }

    Admin admin() {
        synchronized (this) {
            if (admin != null) {
                return admin;
            }
        }
        Map<String, Object> config = config(Map.of());
        synchronized (this) {
            if (admin == null) {
                requireOpen();
                admin = make(() -> ClientStart.admin(config, ReplyLimit.of(settings)::imposeOn));
            }
            return admin;
        }
    }

    /** Makes a request that may be repeated, as it is if its client is replaced meanwhile. */
    <T> T ask(String what, Function<Admin, Future<T>> request) {
        while (true) {
            Admin asked = admin();
            try {
                return outage.call(() -> await(what, request.apply(asked)));
            } catch (StoreException e) {
                if (!wasReplaced(asked)) {
                    throw e;
                }
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // A client is equal only to itself.
    private synchronized boolean wasReplaced(Admin asked) {
        return admin != asked;
    }

    String clusterId() {
        String id = clusterId;
        if (id == null) {
            id = String.valueOf(this.<String>ask(
                    "ask for the cluster's id", asked -> asked.describeCluster().clusterId()));
            clusterId = id;
        }
        return id;
    }

    /** Lends connections to the brokers to this thread alone. They are not used again after a failure. */
    <T> T withConnections(Function<BrokerConnections, T> work) {
        BrokerConnections connections;
        synchronized (this) {
            connections = idleConnections.poll();
        }
        if (connections == null) {
            connections = make(() -> new BrokerConnections(new AdminClientConfig(config(Map.of()))));
        }
        try {
            T result = work.apply(connections);
            synchronized (this) {
                idleConnections.push(connections);
            }
            return result;
        } catch (RuntimeException e) {
            connections.close();
            throw e;
        }
    }

    /** Sends records, and returns the offset after the last once every replica in sync has them all. */
    long send(List<ProducerRecord<byte[], byte[]>> records) {
        Producer<byte[], byte[]> sender = producer();
        try {
            List<Future<RecordMetadata>> sent =
                    records.stream().map(sender::send).toList();
            sender.flush();
            long end = 0;
            for (Future<RecordMetadata> record : sent) {
                end = await("append to " + records.get(0).topic(), record).offset() + 1;
            }
            return end;
        } catch (KafkaException | IllegalStateException e) {
            // The client throws the second once it has been closed.
            throw failure("append to " + records.get(0).topic(), e);
        }
    }

    /** A producer that is the caller's to close, with these settings above the user's. */
    Producer<byte[], byte[]> newProducer(Map<String, String> own) {
        Map<String, String> fixed = new HashMap<>(PRODUCER);
        fixed.putAll(own);
        return producerOf(config(fixed));
    }

    private Producer<byte[], byte[]> producerOf(Map<String, Object> config) {
        return make(() -> ClientStart.producer(config, ReplyLimit.of(settings)::imposeOn));
    }

    /** A consumer for this thread alone, until it is given back. If it throws a {@code WakeupException}, discard it and borrow another. */
    Consumer<byte[], byte[]> borrow() {
        synchronized (this) {
            if (!idle.isEmpty()) {
                return lend(idle.pop());
            }
        }
        Consumer<byte[], byte[]> consumer = make(
                () -> new KafkaConsumer<>(config(CONSUMER), new ByteArrayDeserializer(), new ByteArrayDeserializer()));
        ReplyLimit.of(settings).imposeOn(consumer);
        ExpansionLimit.of(settings).imposeOn(consumer);
        return lend(consumer);
    }

    private synchronized Consumer<byte[], byte[]> lend(Consumer<byte[], byte[]> consumer) {
        lent.add(consumer);
        return consumer;
    }

    void giveBack(Consumer<byte[], byte[]> consumer) {
        synchronized (this) {
            if (lent.remove(consumer) && idle.size() < MAX_IDLE_CONSUMERS) {
                idle.push(consumer);
                return;
            }
        }
        discard(consumer);
    }

    /** Closes a consumer that was borrowed. It is in no group, so there is nothing to wait for. */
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
    <T> T await(String what, Future<T> result) {
        try {
            T answer = result.get();
            StoreAnswers.noteOne();
            return answer;
        } catch (ExecutionException e) {
            throw failure(what, e.getCause() == null ? e : e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw failure(what, e);
        }
    }

    StoreException failure(String what, Throwable cause) {
        return new OutOfReachException("could not %s on Kafka at %s".formatted(what, address.hosts()), cause);
    }

    @Override
    public synchronized void close() {
        closed = true;
        ClockSteps.remove(onClockStep);
        idle.forEach(Consumer::close);
        idle.clear();
        idleConnections.forEach(BrokerConnections::close);
        idleConnections.clear();
        if (producer != null) {
            producer.close(Duration.ZERO);
        }
        if (admin != null) {
            admin.close(Duration.ZERO);
        }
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
            Admin oldAdmin = admin;
            if (oldAdmin != null) {
                closings.add(() -> oldAdmin.close(Duration.ZERO));
            }
            idle.forEach(consumer -> closings.add(() -> discard(consumer)));
            Producer<byte[], byte[]> oldProducer = producer;
            if (oldProducer != null) {
                closings.add(() -> SendGuard.closeAfterGrace(oldProducer));
            }
            idle.clear();
            admin = null;
            producer = null;
        }
        closings.forEach(Runnable::run);
    }

    private Producer<byte[], byte[]> producer() {
        synchronized (this) {
            if (producer != null) {
                return producer;
            }
        }
        Map<String, Object> config = config(PRODUCER);
        synchronized (this) {
            if (producer == null) {
                requireOpen();
                producer = producerOf(config);
            }
            return producer;
        }
    }

    /** Nothing would close a client that was made afterwards. */
    private synchronized void requireOpen() {
        if (closed) {
            throw failure("make a client", new IllegalStateException("the store has been closed"));
        }
    }

    /** It may wait for a broker, so do not hold this object's lock. No client is given a host that has not answered as one. */
    private Map<String, Object> config(Map<String, String> fixed) {
        Map<String, Object> config = new HashMap<>(Map.of("enable.metrics.push", "false", "metric.reporters", ""));
        config.putAll(settings);
        config.putAll(fixed);
        config.put("bootstrap.servers", address.hosts());
        if (!allAreBrokers) {
            List<String> hosts = Arrays.stream(address.hosts().split(",", -1))
                    .map(String::strip)
                    .filter(host -> !host.isEmpty())
                    .distinct()
                    .toList();
            List<String> brokers = make(() -> BrokerProbe.brokersAmong(hosts, config));
            if (brokers.size() == hosts.size()) {
                allAreBrokers = true;
            }
            config.put("bootstrap.servers", String.join(",", brokers));
        }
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
