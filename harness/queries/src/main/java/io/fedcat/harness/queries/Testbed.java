package io.fedcat.harness.queries;

import io.fedcat.client.FedcatClient;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.Directories;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.stores.StoreServer;
import io.fedcat.local.stores.StoreServers;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.workers.Worker;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The directory, catalog, servers and threads of one run. Closing it stops them in reverse order, and deletes the directory. */
public final class Testbed implements AutoCloseable {
    private final Path dir;
    private final PrintWriter progress;
    private final long startedAt = System.nanoTime();
    private final Deque<Runnable> stops = new ArrayDeque<>();
    private final List<StoreServer> servers = new ArrayList<>();
    private @Nullable LocalCluster cluster;

    Testbed(Path parent, PrintWriter progress) throws IOException {
        this.dir = Files.createTempDirectory(Files.createDirectories(parent), "fedcat-bench-queries-")
                .toAbsolutePath();
        this.progress = progress;
        onClose(() -> Directories.delete(dir));
    }

    public Path dir() {
        return dir;
    }

    /** Tells the user what the run is doing. */
    public void say(String what) {
        progress.println("%4s s  %s"
                .formatted(Duration.ofNanos(System.nanoTime() - startedAt).toSeconds(), what));
        progress.flush();
    }

    /** A catalog of three voters, which is started on the first call. */
    public LocalCluster catalog() {
        return catalog(UnaryOperator.identity());
    }

    /** The same catalog. The settings count only on the call that starts it. */
    public LocalCluster catalog(UnaryOperator<ClusterBuilder> settings) {
        if (cluster == null) {
            cluster = settings.apply(LocalCluster.in(dir.resolve("catalog")).nodes(3))
                    .start();
            onClose(cluster::close);
            cluster.awaitServing();
        }
        return cluster;
    }

    /** A new client of the catalog. */
    public FedcatClient connect() {
        FedcatClient client = catalog().connect();
        onClose(client::close);
        return client;
    }

    /** Starts Kafka, PostgreSQL or S3. Call it before {@link #openStores}. */
    public void start(StoreServer... more) {
        StoreServers starting = StoreServers.of(more);
        onClose(starting::close);
        starting.start();
        servers.addAll(starting.all());
    }

    /** A new file with the servers' settings, for another process. */
    public Path writeStoreSettings() {
        return new StoreServers(servers).writeSettings(dir);
    }

    /** New connections to the stores. Give readers their own, so that they share no memory with the writers. */
    public Stores openStores() {
        Stores stores = new Stores(StoreSettings.read(writeStoreSettings()));
        onClose(stores::close);
        return stores;
    }

    /** A new one, with one thread. */
    public Vertx eventLoop() {
        Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1));
        onClose(vertx::close);
        return vertx;
    }

    /** Runs a worker on a thread of its own until the testbed is closed. */
    public void run(Worker worker) {
        onClose(worker.start()::close);
    }

    public void onClose(Runnable stop) {
        stops.push(stop);
    }

    @Override
    public void close() {
        Runnable stop = stops.poll();
        if (stop != null) {
            try {
                stop.run();
            } finally {
                close();
            }
        }
    }
}
