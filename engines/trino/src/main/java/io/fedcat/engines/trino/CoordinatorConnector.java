package io.fedcat.engines.trino;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.trino.handles.ScanHandle;
import io.fedcat.engines.trino.plan.Metadata;
import io.fedcat.engines.trino.plan.Names;
import io.fedcat.engines.trino.plan.Queries;
import io.fedcat.engines.trino.plan.Splits;
import io.trino.plugin.base.classloader.ClassLoaderSafeConnectorMetadata;
import io.trino.plugin.base.classloader.ClassLoaderSafeConnectorSplitSource;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplitManager;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.transaction.IsolationLevel;

/** Plans queries, and reads splits too, since a coordinator may also be a worker. */
final class CoordinatorConnector extends WorkerConnector {
    /** A cut belongs to a query, so a transaction has nothing to hold. Trino sends this to workers, which needs it public. */
    public enum Transaction implements ConnectorTransactionHandle {
        ANY
    }

    private final FedcatClient client;
    private final Queries queries;

    CoordinatorConnector(Settings settings) {
        super(settings);
        this.client = settings.connect();
        this.queries = new Queries(client);
    }

    @Override
    public ConnectorTransactionHandle beginTransaction(IsolationLevel level, boolean readOnly, boolean autoCommit) {
        IsolationLevel.checkConnectorSupports(IsolationLevel.READ_COMMITTED, level);
        return Transaction.ANY;
    }

    @Override
    public ConnectorMetadata getMetadata(ConnectorSession session, ConnectorTransactionHandle transaction) {
        return new ClassLoaderSafeConnectorMetadata(new Metadata(new Names(client), queries), PLUGIN);
    }

    @Override
    public ConnectorSplitManager getSplitManager() {
        return (transaction, session, table, dynamicColumns, constraint) -> new ClassLoaderSafeConnectorSplitSource(
                new Splits(queries.of(session).scan((ScanHandle) table), stores), PLUGIN);
    }

    @Override
    public void shutdown() {
        client.close();
        super.shutdown();
    }
}
