package io.fedcat.harness.engines;

import static io.fedcat.harness.engines.LiveTable.FILES;
import static io.fedcat.harness.engines.LiveTable.LOG;
import static java.util.Objects.requireNonNull;
import static org.awaitility.Awaitility.await;

import io.fedcat.client.Credentials;
import io.fedcat.client.FedcatClient;
import io.fedcat.harness.engines.LiveTable.Locations;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.access.Grant;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;

/** A secured catalog whose cuts last six seconds, so that a slow query must take a pin. */
final class BriefCatalog implements AutoCloseable {
    /** What an engine needs in order to connect. */
    record Login(String url, String authorityFile, Path credentialFile) {}

    private final Path dir;
    private final LocalCluster cluster;
    private final FedcatClient client;
    private final Stores stores = new Stores();

    BriefCatalog(Path dir) {
        this.dir = dir;
        this.cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .secured()
                .retention(Duration.ofSeconds(6))
                .start();
        this.client = cluster.connect();
    }

    /** Creates a table with the id 1 in a file, and 2 in the log. */
    void create(String name) {
        LiveTable table = new LiveTable(client, stores, Locations.under(dir), name, List.of("id long"));
        table.ingest(List.of(Map.of("id", 1)));
        table.moveAll(LOG, FILES);
        table.ingest(List.of(Map.of("id", 2)));
    }

    Login loginWith(Grant grant) throws IOException {
        Map<String, String> key = cluster.addKey(grant);
        return new Login(
                cluster.catalogUrl(),
                requireNonNull(key.get(Credentials.AUTHORITY_FILE)),
                Files.writeString(dir.resolve("key"), key.get(Credentials.CREDENTIAL)));
    }

    /** Also returns if the query ends without one. */
    void awaitPinOf(Future<?> query, Duration patience) {
        await("a named pin")
                .atMost(patience)
                .until(() -> query.isDone() || !client.pins().join().pins().isEmpty());
    }

    void kill() {
        cluster.node(0).kill();
    }

    @Override
    public void close() {
        stores.close();
        client.close();
        cluster.close();
    }
}
