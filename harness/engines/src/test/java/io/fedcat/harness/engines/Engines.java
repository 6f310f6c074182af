package io.fedcat.harness.engines;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.engines.LiveTable.Locations;
import io.fedcat.local.Directories;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.local.stores.S3Server;
import io.fedcat.local.stores.StoreServers;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.KeyedOrders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** A catalog, the stores' servers, and every engine. They are slow to start, so all tests share them. */
final class Engines implements AutoCloseable {
    /** Gives them to a test that has a parameter of this type. JUnit closes them after the last test. */
    static final class Shared implements ParameterResolver {
        @Override
        public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
            return parameter.getParameter().getType() == Engines.class;
        }

        @Override
        public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
            return context.getRoot()
                    .getStore(ExtensionContext.Namespace.GLOBAL)
                    .getOrComputeIfAbsent(Engines.class, key -> start());
        }
    }

    private final Path dir = Files.createTempDirectory("fedcat-engines-");
    private final LocalCluster cluster =
            LocalCluster.in(dir.resolve("cluster")).nodes(1).heap("256m").start();
    private final FedcatClient client = cluster.connect();
    private final KafkaBroker kafka = new KafkaBroker(dir.resolve("kafka"));
    private final PostgresServer postgres = new PostgresServer(dir.resolve("postgres"));
    private final S3Server s3 = new S3Server(dir.resolve("s3"));
    private final StoreServers servers = StoreServers.of(kafka, postgres, s3);
    private final Path storeSettings = servers.writeSettings(dir);
    private final Stores stores = new Stores(StoreSettings.read(storeSettings));
    private final SparkEngine spark = new SparkEngine(cluster, storeSettings, dir.resolve("spark"));
    private final Optional<TrinoEngine> trino =
            TrinoServer.JDK.map(jdk -> new TrinoEngine(cluster, storeSettings, dir.resolve("trino")));
    private final List<Engine> all = Stream.concat(Stream.of(new DuckDbEngine(client, stores), spark), trino.stream())
            .toList();

    private Engines() throws IOException {
        servers.start();
    }

    private static Engines start() {
        try {
            return new Engines();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<Engine> all() {
        return all;
    }

    SparkEngine spark() {
        return spark;
    }

    TrinoEngine trino() {
        return trino.orElseThrow();
    }

    URI catalogUrl() {
        return cluster.urls().get(0);
    }

    FedcatClient client() {
        return client;
    }

    /** @param columns each as its name and type. The first is the key. */
    LiveTable create(String name, List<String> columns) {
        return new LiveTable(client, stores, Locations.under(dir.resolve(name)), name, columns);
    }

    /** A table for {@link KeyedOrders}, in Kafka and S3. */
    LiveTable createKeyed(String name) {
        return new LiveTable(
                client,
                stores,
                KeyedOrders.creation(
                        TableName.parse(name),
                        kafka.createTopic(name, KeyedOrders.LANES, Map.of()),
                        s3.location() + "/" + name));
    }

    /** As {@link #create}, but in Kafka, PostgreSQL and S3. */
    LiveTable createOnServers(String name, List<String> columns) {
        Locations at = new Locations(
                kafka.createTopic(name, LiveTable.LANES, Map.of()) + "?trim=true",
                postgres.location() + "/postgres",
                s3.location() + "/" + name);
        return new LiveTable(client, stores, at, name, columns);
    }

    @Override
    public void close() {
        all.forEach(Engine::close);
        client.close();
        cluster.close();
        stores.close();
        servers.close();
        Directories.delete(dir);
    }
}
