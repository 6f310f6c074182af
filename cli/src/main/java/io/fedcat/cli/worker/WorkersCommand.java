package io.fedcat.cli.worker;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.LocationsOption;
import io.fedcat.client.FedcatClient;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.core.NativeLibraries;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Listener;
import io.fedcat.workers.pool.PoolOptions;
import io.fedcat.workers.pool.TablePattern;
import io.fedcat.workers.pool.WorkerPool;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "workers",
        description = {
            "Run every worker that tables need, as their definitions say, until stopped.",
            "New tables are picked up. Several processes share the tables, and take over from each other."
        })
public final class WorkersCommand extends CatalogCommand implements Runnable {
    /** With a table's last cut held, the next costs only its difference. */
    private static final int HELD_TABLES = 100_000;

    @Parameters(
            paramLabel = "PATTERN",
            description = "Tables, with * for any characters, such as 'tidewater.*'. Default: all.")
    List<String> patterns = new ArrayList<>();

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description =
                    "Who this is, in claims and history, before a random suffix. Default: workers and its process id.")
    String name = "workers-" + ProcessHandle.current().pid();

    @Option(
            names = "--claim-ttl",
            paramLabel = "TIME",
            description = "How long others must wait if this process dies or freezes. Default: 10s.")
    Duration claimTtl = WorkerContext.DEFAULT_CLAIM_TTL;

    @Option(
            names = "--inbox",
            paramLabel = "DIR",
            description = "Also run correctors, each on the directory DIR/TABLE.")
    @Nullable
    Path inbox;

    @Mixin
    LocationsOption locations = new LocationsOption();

    @Override
    public void run() {
        List<TablePattern> tables = patterns.isEmpty()
                ? List.of(TablePattern.ALL)
                : patterns.stream().map(TablePattern::parse).toList();
        PoolOptions options = new PoolOptions(name, tables, claimTtl, inbox, Listener.logging());
        StoreSettings settings = locations.storeSettings(clientOptions());
        NativeLibraries.loadAll();
        try (FedcatClient client = FedcatClient.connect(clientOptions().withHeldTables(HELD_TABLES))) {
            WorkerPool pool = WorkerPool.start(client, settings, options);
            Runtime.getRuntime().addShutdownHook(new Thread(pool::close));
            pool.ended().join();
        }
    }
}
