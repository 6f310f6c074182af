package io.fedcat.harness.torture.workload;

import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.local.stores.StoreServers;
import io.fedcat.stores.StoreSettings;
import java.nio.file.Path;
import java.util.Map;

/** The servers of a run on real stores. While they are up, this process and its workers have their settings. */
public record RealStores(KafkaBroker broker, PostgresServer database) implements AutoCloseable {
    public static RealStores start(Path dir) {
        RealStores stores =
                new RealStores(new KafkaBroker(dir.resolve("kafka")), new PostgresServer(dir.resolve("postgres")));
        try {
            stores.servers().start();
            System.setProperty(
                    StoreSettings.PROPERTY, stores.servers().writeSettings(dir).toString());
            return stores;
        } catch (RuntimeException e) {
            stores.close();
            throw e;
        }
    }

    String newLog(String name, int lanes) {
        return broker.createTopic(name, lanes, Map.of()) + "?trim=true";
    }

    String rowStore() {
        return database.location() + "/postgres";
    }

    @Override
    public void close() {
        System.clearProperty(StoreSettings.PROPERTY);
        servers().close();
    }

    private StoreServers servers() {
        return StoreServers.of(broker, database);
    }
}
