package io.fedcat.engines.trino;

import io.fedcat.engines.trino.read.PageSources;
import io.fedcat.stores.Stores;
import io.trino.plugin.base.classloader.ClassLoaderSafeConnectorPageSourceProvider;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorPageSourceProvider;

/** Reads splits. It has no client, so a worker needs neither a way to the catalog nor a credential for it. */
class WorkerConnector implements Connector {
    /** Trino calls with its own class loader as the thread's, where the stores' drivers would not find their classes. */
    static final ClassLoader PLUGIN = WorkerConnector.class.getClassLoader();

    final Stores stores;

    private final boolean allowsNegativeZero;

    WorkerConnector(Settings settings) {
        this.allowsNegativeZero = settings.allowsNegativeZero();
        this.stores = settings.openStores();
    }

    @Override
    public ConnectorPageSourceProvider getPageSourceProvider() {
        return new ClassLoaderSafeConnectorPageSourceProvider(new PageSources(stores, allowsNegativeZero), PLUGIN);
    }

    @Override
    public void shutdown() {
        stores.close();
    }
}
