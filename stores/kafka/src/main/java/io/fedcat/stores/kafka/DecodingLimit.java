package io.fedcat.stores.kafka;

import static io.fedcat.stores.kafka.Internals.field;
import static io.fedcat.stores.kafka.Internals.proxy;

import java.lang.reflect.Field;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.network.ChannelState;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * How much heap the objects of one reply may take. A reply within the {@link ReplyLimit} can decode into forty times its length, so
 * it is measured before the client sees it. One that is too large ends its connection, as if the broker had hung up.
 */
final class DecodingLimit {
    private static final System.Logger LOG = System.getLogger(DecodingLimit.class.getName());

    /** The metadata of a partition counts as about 1 KiB. */
    private static final long BYTES = Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8);

    private DecodingLimit() {}

    /** A client of another version of the library, as an engine may bring, is left as it is if its fields differ. */
    static void imposeOn(NetworkClient client) {
        try {
            Object inFlight = field(client, "inFlightRequests").get(client);
            Map<?, ?> requests = (Map<?, ?>) field(inFlight, "requests").get(inFlight);
            Field selector = field(client, "selector");
            Selectable unlimited = (Selectable) selector.get(client);
            selector.set(client, proxy(Selectable.class, (method, arguments) -> {
                Object result = method.invoke(unlimited, arguments);
                if (method.getName().equals("poll")) {
                    dropLargeReplies(unlimited, requests);
                }
                return result;
            }));
        } catch (ReflectiveOperationException otherVersion) {
            // Its replies still have a limit on their length.
        }
    }

    private static void dropLargeReplies(Selectable selector, Map<?, ?> requestsByBroker) {
        for (NetworkReceive reply : List.copyOf(selector.completedReceives())) {
            String broker = reply.source();
            if (requestsByBroker.get(broker) instanceof Deque<?> newestFirst
                    && !newestFirst.isEmpty()
                    && !fits(reply, newestFirst.getLast())) {
                LOG.log(
                        System.Logger.Level.WARNING,
                        "Hanging up on Kafka broker %s, whose reply is garbled or needs over %d bytes of the heap. A larger heap (-Xmx) allows more."
                                .formatted(broker, BYTES));
                selector.completedReceives().remove(reply);
                selector.close(broker);
                selector.disconnected().put(broker, ChannelState.READY);
            }
        }
    }

    private static boolean fits(NetworkReceive reply, Object request) {
        try {
            RequestHeader header = (RequestHeader) field(request, "header").get(request);
            return ReplySize.fits(reply.payload(), header.apiKey(), header.apiVersion(), BYTES);
        } catch (ReflectiveOperationException | LinkageError otherVersion) {
            return true;
        }
    }
}
