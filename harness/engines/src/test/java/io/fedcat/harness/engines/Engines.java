package io.fedcat.harness.engines;

import io.fedcat.client.FedcatClient;
import io.fedcat.local.Directories;
import io.fedcat.local.LocalCluster;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** A catalog with every engine connected to it. They are slow to start, so all tests share them. */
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
    private final Stores stores = new Stores();
    private final SparkEngine spark = new SparkEngine(cluster, dir.resolve("spark"));
    private final List<Engine> all = List.of(new DuckDbEngine(client), spark);

    private Engines() throws IOException {}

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

    FedcatClient client() {
        return client;
    }

    /** @param columns each as its name and type. The first is the key. */
    LiveTable create(String name, List<String> columns) {
        return new LiveTable(client, stores, dir.resolve(name), name, columns);
    }

    @Override
    public void close() {
        all.forEach(Engine::close);
        client.close();
        cluster.close();
        stores.close();
        Directories.delete(dir);
    }
}
