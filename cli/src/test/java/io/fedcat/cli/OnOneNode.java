package io.fedcat.cli;

import io.fedcat.client.FedcatClient;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/** Gives the tests of a class a catalog to run commands against. It is in memory, unless the class is tagged {@link LocalCluster#REAL_NODES}. */
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
abstract class OnOneNode {
    @TempDir
    static Path dir;

    static LocalCluster cluster;
    static FedcatClient client;

    @BeforeAll
    static void start(TestInfo test) {
        ClusterBuilder builder = LocalCluster.in(dir.resolve("cluster")).nodes(1);
        cluster = (test.getTags().contains(LocalCluster.REAL_NODES) ? builder : builder.inMemory()).start();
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
