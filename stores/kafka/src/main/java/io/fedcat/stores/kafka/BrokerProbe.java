package io.fedcat.stores.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.Utils;

/**
 * Finds out which hosts of a location are Kafka's brokers. Kafka's clients allocate whatever length the first four bytes of a reply
 * give, which is 1.2 GB if a web server answers. This asks each host for its versions, and takes only a short reply.
 */
final class BrokerProbe {
    private static final int MAX_REPLY_BYTES = 1 << 20;

    /** Once one host has answered, the others get this long, so that a frozen broker holds nobody up. */
    private static final long WAIT_FOR_OTHERS_MS = 250;

    private static final long POLL_MS = 50;

    private BrokerProbe() {}

    /**
     * Waits for brokers that are down as long as any call to Kafka does.
     *
     * @return at least one of the hosts
     * @throws KafkaException if none has answered as a broker
     */
    static List<String> brokersAmong(List<String> hosts, Map<String, Object> settings) {
        AdminClientConfig config = withoutSasl(settings);
        List<Node> nodes = new ArrayList<>();
        hosts.forEach(host -> nodes.add(nodeAt(nodes.size(), host)));
        Object patience = settings.getOrDefault(
                ProducerConfig.MAX_BLOCK_MS_CONFIG, config.getInt(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG));
        long patienceMs = Math.min(Integer.MAX_VALUE, (Long)
                ConfigDef.parseType("a time limit", patience.toString(), ConfigDef.Type.LONG));
        long deadline = nowMs() + patienceMs;
        Set<String> brokers = new LinkedHashSet<>();
        try (Metrics metrics = new Metrics();
                NetworkClient client = BrokerLine.newClient(config, metrics, MAX_REPLY_BYTES)) {
            while (true) {
                boolean pending = false;
                for (Node node : nodes) {
                    // A host whose TLS fails gets no further with the real client, which then says what is wrong.
                    if (client.authenticationException(node) != null
                            || client.ready(node, SteadyTime.INSTANCE.milliseconds())) {
                        brokers.add(hosts.get(node.id()));
                        deadline = Math.min(deadline, nowMs() + WAIT_FOR_OTHERS_MS);
                    } else {
                        pending = true;
                    }
                }
                if (!pending || nowMs() > deadline) {
                    break;
                }
                poll(client);
            }
        }
        if (brokers.isEmpty()) {
            throw new TimeoutException(
                    "no host answered as a broker in %s ms. They may be down, or their ports may be another service's"
                            .formatted(patienceMs));
        }
        return List.copyOf(brokers);
    }

    private static void poll(NetworkClient client) {
        if (Thread.interrupted()) {
            throw new InterruptException(new InterruptedException());
        }
        try {
            client.poll(POLL_MS, SteadyTime.INSTANCE.milliseconds());
        } catch (RuntimeException e) {
            throw new KafkaException("a host's answer is not that of a broker: " + e);
        }
    }

    /** A broker tells its versions before any login, and the client of SASL has no limit on a reply either. */
    private static AdminClientConfig withoutSasl(Map<String, Object> settings) {
        Map<String, Object> plain = new HashMap<>(settings);
        plain.computeIfPresent(
                AdminClientConfig.SECURITY_PROTOCOL_CONFIG,
                (name, protocol) -> protocol.toString().strip().replaceFirst("(?i)^SASL_", ""));
        return new AdminClientConfig(plain);
    }

    private static Node nodeAt(int id, String address) {
        String host = Utils.getHost(address);
        Integer port = address.matches(".*:\\d{1,5}") ? Utils.getPort(address) : null;
        if (host == null || port == null || port > 65535) {
            throw new KafkaException("expected a broker as HOST:PORT; found " + address);
        }
        return new Node(id, host, port);
    }

    private static long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
