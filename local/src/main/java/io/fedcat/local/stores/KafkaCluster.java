package io.fedcat.local.stores;

import static java.util.stream.Collectors.joining;

import io.fedcat.local.net.Port;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three Kafka brokers, which are also the controller quorum. Every topic has a replica on each broker, and a write needs
 * two replicas, so the cluster keeps working while one of its {@link #brokers} is killed and started again.
 */
public final class KafkaCluster implements AutoCloseable {
    private static final int SIZE = 3;

    private final List<KafkaBroker> brokers;
    private final StoreServers servers;

    /** @param config broker properties, which override the defaults */
    public KafkaCluster(Path dir, Map<String, String> config) {
        this(dir, SIZE, config);
    }

    /** A cluster of another size. */
    public KafkaCluster(Path dir, int size, Map<String, String> config) {
        List<Port> controllers = Stream.generate(Port::reserveAny).limit(size).toList();
        brokers = IntStream.range(0, size)
                .mapToObj(id -> new KafkaBroker("Kafka " + id, dir.resolve("broker-" + id), id, controllers, config))
                .toList();
        servers = new StoreServers(List.copyOf(brokers));
    }

    /** Returns once all brokers serve. Close the cluster even if this fails. */
    public void start() {
        servers.start();
    }

    /** The brokers, by their ids. */
    public List<KafkaBroker> brokers() {
        return brokers;
    }

    /** The value for a client's {@code bootstrap.servers}. */
    public String addresses() {
        return brokers.stream().map(KafkaBroker::address).collect(joining(","));
    }

    public KafkaTopics topics() {
        return new KafkaTopics(addresses(), brokers.size());
    }

    @Override
    public void close() {
        servers.close();
    }
}
