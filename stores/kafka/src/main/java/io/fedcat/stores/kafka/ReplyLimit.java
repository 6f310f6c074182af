package io.fedcat.stores.kafka;

import static io.fedcat.stores.kafka.Internals.field;

import java.lang.reflect.Field;
import java.util.ConcurrentModificationException;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.Selector;

/**
 * The largest reply that a client takes. Kafka's clients allocate whatever length the first four bytes of a reply give, so one
 * garbled reply would fill the heap. Their connections have a limit, but no setting reaches it, so it is set by reflection.
 */
record ReplyLimit(int bytes) {
    private static final long HEADERS_BYTES = 1 << 20;
    private static final long MOST_UNLESS_CONFIGURED = 256 << 20;

    /** The fields that lead from an admin client, a consumer or a producer to its selector. */
    private static final String[] TOWARDS_SELECTOR = {"selector", "client", "delegate", "sender"};

    /** A broker exceeds {@code fetch.max.bytes} for one large batch, so a large heap allows more than that. */
    static ReplyLimit of(Map<String, ?> settings) {
        long fetched = configuredFetch(settings).orElse((long) ConsumerConfig.DEFAULT_FETCH_MAX_BYTES);
        long affordable = Math.min(Runtime.getRuntime().maxMemory() / 8, MOST_UNLESS_CONFIGURED);
        return new ReplyLimit((int) Math.min(Integer.MAX_VALUE, Math.max(fetched + HEADERS_BYTES, affordable)));
    }

    static Optional<Long> configuredFetch(Map<String, ?> settings) {
        return Optional.ofNullable(settings.get(ConsumerConfig.FETCH_MAX_BYTES_CONFIG))
                .map(value -> value.toString().strip())
                .filter(value -> value.matches("\\d{1,10}"))
                .map(Long::valueOf);
    }

    /** A client of another version of the library, as an engine may bring, is left as it is if its fields differ. */
    void imposeOn(Object client) {
        try {
            Object part = client;
            while (!(part instanceof Selector)) {
                Object owner = part;
                part = field(owner, TOWARDS_SELECTOR).get(owner);
                if (owner instanceof NetworkClient network) {
                    DecodingLimit.imposeOn(network);
                }
            }
            limit(part);
            Field builder = field(part, "channelBuilder");
            builder.set(part, new LoginLimit(bytes).imposedOn((ChannelBuilder) builder.get(part)));
            limitOpenConnections((Map<?, ?>) field(part, "channels").get(part));
        } catch (ReflectiveOperationException otherVersion) {
            // The probe has at least shown that its hosts are brokers.
        }
    }

    /** A client that {@link ClientStart} could not hold back may have begun to connect already. */
    private void limitOpenConnections(Map<?, ?> channels) throws ReflectiveOperationException {
        try {
            for (Object channel : channels.values()) {
                limit(channel);
                new LoginLimit(bytes).imposeOn((KafkaChannel) channel);
            }
        } catch (ConcurrentModificationException e) {
            limitOpenConnections(channels);
        }
    }

    private void limit(Object receiver) throws ReflectiveOperationException {
        field(receiver, "maxReceiveSize").setInt(receiver, bytes);
    }
}
