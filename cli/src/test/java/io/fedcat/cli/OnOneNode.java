package io.fedcat.cli;

import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives the tests of a class one real node to run commands against. */
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
abstract class OnOneNode {
    @TempDir
    static Path dir;

    static LocalCluster cluster;
    static FedcatClient client;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.in(dir.resolve("cluster")).nodes(1).start();
        client = cluster.connect();
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    static Run run(String line, Object... more) {
        return Run.of("--catalog " + cluster.catalogUrl() + " " + line, more);
    }
}
