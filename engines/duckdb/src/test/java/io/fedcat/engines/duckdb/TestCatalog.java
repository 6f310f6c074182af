package io.fedcat.engines.duckdb;

import static java.util.Objects.requireNonNull;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.Directories;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** One real node and an engine, for the tests of one class. */
@SuppressWarnings("NullAway.Init") // JUnit calls beforeAll first.
final class TestCatalog implements BeforeAllCallback, AfterAllCallback {
    private final Stores stores = new Stores();
    private final SqlEngine engine = new SqlEngine(stores, SqlOptions.forThreads(4));
    private Path dir;
    private LocalCluster cluster;
    private FedcatClient client;

    @Override
    public void beforeAll(ExtensionContext context) throws IOException {
        // DuckDB would take this name for a pattern and a partition, and the quote would end a string.
        dir = Files.createTempDirectory("fedcat-").resolve("it's [a]").resolve("id=7");
        ClusterBuilder builder =
                LocalCluster.in(root().resolve("cluster")).nodes(1).heap("256m");
        cluster = (context.getTags().contains(LocalCluster.REAL_NODES) ? builder : builder.inMemory()).start();
        client = cluster.connect();
    }

    @Override
    public void afterAll(ExtensionContext context) {
        client.close();
        cluster.close();
        stores.close();
        Directories.delete(root());
    }

    TestTable create(String name, String... columns) {
        return new TestTable(client, stores, dir, name, columns);
    }

    List<List<@Nullable Object>> query(String sql) {
        return engine.query(sql, newest()).toList();
    }

    SqlEngine engine() {
        return engine;
    }

    Stores stores() {
        return stores;
    }

    FedcatClient client() {
        return client;
    }

    CutSource newest() {
        return CutSource.newest(client);
    }

    LocalNode node() {
        return cluster.node(0);
    }

    static List<@Nullable Object> row(@Nullable Object... values) {
        return Arrays.asList(values);
    }

    private Path root() {
        return requireNonNull(requireNonNull(dir.getParent()).getParent());
    }
}
