package io.fedcat.engines.trino.plan;

import io.fedcat.client.FedcatClient;
import io.trino.spi.connector.ConnectorSession;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The queries that this coordinator is running. */
public final class Queries {
    private final FedcatClient client;
    private final Map<String, Query> running = new ConcurrentHashMap<>();

    public Queries(FedcatClient client) {
        this.client = client;
    }

    /** A cancelled query may go on planning for a moment. A cut that it took then would stay pinned for ever. */
    public Query of(ConnectorSession session) {
        Query query = running.get(session.getQueryId());
        if (query == null) {
            throw Query.ended();
        }
        return query;
    }

    void begin(ConnectorSession session) {
        running.putIfAbsent(session.getQueryId(), new Query(client));
    }

    void end(ConnectorSession session) {
        Optional.ofNullable(running.remove(session.getQueryId())).ifPresent(Query::end);
    }
}
