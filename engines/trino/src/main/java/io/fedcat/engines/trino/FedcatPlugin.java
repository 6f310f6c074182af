package io.fedcat.engines.trino;

import io.trino.spi.Plugin;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorContext;
import io.trino.spi.connector.ConnectorFactory;
import java.util.List;
import java.util.Map;

/** What Trino finds in {@code plugin/fedcat}: the connector named {@code fedcat}. */
public final class FedcatPlugin implements Plugin, ConnectorFactory {
    @Override
    public Iterable<ConnectorFactory> getConnectorFactories() {
        return List.of(this);
    }

    @Override
    public String getName() {
        return "fedcat";
    }

    @Override
    public Connector create(String catalogName, Map<String, String> properties, ConnectorContext context) {
        Settings settings = new Settings(properties);
        return context.getCurrentNode().isCoordinator()
                ? new CoordinatorConnector(settings)
                : new WorkerConnector(settings);
    }
}
