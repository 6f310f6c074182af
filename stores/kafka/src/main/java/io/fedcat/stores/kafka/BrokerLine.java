package io.fedcat.stores.kafka;

import java.io.IOException;
import java.util.Map;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** A connection to one broker, with no thread of its own. One thread at a time may use it, and it is not used again after a failure. */
final class BrokerLine implements AutoCloseable {
    static final int TIMEOUT_MS = 10_000;
    private static final int BACKOFF_MS = 50;
    private static final long IDLE_MS = 300_000;

    private final Metrics metrics = new Metrics();
    private final NetworkClient client;

    BrokerLine(AdminClientConfig config) {
        client = newClient(config, metrics, ReplyLimit.of(config.originals()).bytes());
    }

    /** It drops a connection on which a reply announces more than the given size. */
    static NetworkClient newClient(AdminClientConfig config, Metrics metrics, int maxReplyBytes) {
        LogContext log = new LogContext();
        NetworkClient client = new NetworkClient(
                new Selector(
                        maxReplyBytes,
                        IDLE_MS,
                        metrics,
                        SteadyTime.INSTANCE,
                        "fedcat",
                        Map.of(),
                        false,
                        new LoginLimit(maxReplyBytes)
                                .imposedOn(ClientUtils.createChannelBuilder(config, Time.SYSTEM, log)),
                        log),
                new ManualMetadataUpdater(),
                // A broker's quotas may go by it.
                config.getString(AdminClientConfig.CLIENT_ID_CONFIG).isEmpty()
                        ? "fedcat"
                        : config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
                1,
                BACKOFF_MS,
                BACKOFF_MS,
                config.getInt(AdminClientConfig.SEND_BUFFER_CONFIG),
                config.originals().containsKey(AdminClientConfig.RECEIVE_BUFFER_CONFIG)
                        ? config.getInt(AdminClientConfig.RECEIVE_BUFFER_CONFIG)
                        : Selector.USE_DEFAULT_BUFFER_SIZE,
                TIMEOUT_MS,
                TIMEOUT_MS,
                TIMEOUT_MS,
                SteadyTime.INSTANCE,
                true,
                new ApiVersions(),
                log,
                MetadataRecoveryStrategy.NONE,
                BootstrapConfiguration.DISABLED,
                false);
        DecodingLimit.imposeOn(client);
        return client;
    }

    AbstractResponse send(Node node, AbstractRequest.Builder<?> builder) {
        try {
            if (!NetworkClientUtils.awaitReady(client, node, SteadyTime.INSTANCE, TIMEOUT_MS)) {
                throw new DisconnectException("no connection to " + node);
            }
            ClientRequest request =
                    client.newClientRequest(node.idString(), builder, SteadyTime.INSTANCE.milliseconds(), true);
            return NetworkClientUtils.sendAndReceive(client, request, SteadyTime.INSTANCE)
                    .responseBody();
        } catch (IOException e) {
            throw new DisconnectException("no answer from " + node, e);
        }
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }
}
