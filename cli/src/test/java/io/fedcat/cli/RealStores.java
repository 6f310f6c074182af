package io.fedcat.cli;

import io.fedcat.local.stores.KafkaBroker;
import io.fedcat.local.stores.MinioServer;
import io.fedcat.local.stores.PostgresServer;
import io.fedcat.local.stores.S3Server;
import io.fedcat.local.stores.StoreServers;
import java.io.IOException;
import java.nio.file.Path;

/** Kafka, PostgreSQL and S3, for the commands of this process. With {@code FEDCAT_TEST_MINIO}, the program at that path serves the bucket. */
final class RealStores implements AutoCloseable {
    private static final String STORES_FILE = "fedcat.stores.file";

    final KafkaBroker kafka;
    final PostgresServer postgres;
    final S3Server s3;
    private final StoreServers servers;
    private final Path dir;

    RealStores(Path dir) {
        String minio = System.getenv("FEDCAT_TEST_MINIO");
        this.dir = dir;
        this.kafka = new KafkaBroker(dir.resolve("kafka"));
        this.postgres = new PostgresServer(dir.resolve("postgres"));
        this.s3 = minio == null ? new S3Server(dir.resolve("s3")) : new MinioServer(dir.resolve("s3"), Path.of(minio));
        this.servers = StoreServers.of(kafka, postgres, s3);
    }

    void start() throws IOException {
        servers.start();
        System.setProperty(STORES_FILE, servers.writeSettings(dir).toString());
    }

    @Override
    public void close() {
        System.clearProperty(STORES_FILE);
        servers.close();
    }
}
