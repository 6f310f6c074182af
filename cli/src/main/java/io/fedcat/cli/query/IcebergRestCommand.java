package io.fedcat.cli.query;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.LocationsOption;
import io.fedcat.data.disk.ClassArchive;
import io.fedcat.engines.rest.IcebergRestServer;
import io.fedcat.engines.rest.Listener;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.NativeLibraries;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "iceberg-rest",
        description = {
            "Serve the tables as a read-only Iceberg REST catalog, until stopped.",
            IcebergRestCommand.SPARK_SETTING,
            "Each loadTable returns a fresh cut, with the rows of the log and the row store, as an ordinary snapshot."
        })
public final class IcebergRestCommand extends CatalogCommand implements Callable<Integer> {
    /** No front can tell a Spark that lacks it: see journal/decisions/a-spark-that-caches.md. */
    public static final String SPARK_SETTING =
            "Give Spark's Iceberg catalog spark.sql.catalog.NAME.cache-enabled=false, or it goes on answering from its first cut.";

    @Option(names = "--host", paramLabel = "ADDRESS", description = "Where to listen. Default: 127.0.0.1.")
    String host = "127.0.0.1";

    @Option(names = "--port", paramLabel = "PORT", description = "0 for any free port. Default: 8181.")
    int port = 8181;

    @Option(names = "--certificate", paramLabel = "FILE", description = "Serve TLS, with this certificate in PEM.")
    @Nullable
    Path certificate;

    @Option(names = "--private-key", paramLabel = "FILE", description = "The certificate's key, in PEM.")
    @Nullable
    Path privateKey;

    // It lets other machines connect without certificates; no gain in speed was measured. It is off because rows and
    // credentials would then cross the network in the clear. Turn it on only in a network whose every member may read
    // all tables. See journal/decisions/checking-access.md.
    @Option(
            names = "--unsecured",
            description = "Listen beyond loopback without TLS, or for a catalog without security.")
    boolean unsecured;

    @Mixin
    LocationsOption locations = new LocationsOption();

    @Override
    public Integer call() throws InterruptedException {
        CompletableFuture<Void> busy = new CompletableFuture<>();
        ClassArchive.keepUpToDate(busy::isDone);
        try (Stores stores = new Stores(locations.storeSettings(clientOptions()));
                IcebergRestServer server = new IcebergRestServer(clientOptions(), stores, listener())) {
            var unused = server.firstBusy().thenAccept(busy::complete);
            // This takes as long as the first snapshot, which need not wait for it. A failure still ends the process.
            NativeLibraries.loadAll();
            print(Map.of("url", server.url()), "Serving an Iceberg REST catalog at " + server.url());
            out().flush();
            // It holds nothing that must be saved, so any signal may end it.
            new CountDownLatch(1).await();
        } catch (IOException e) {
            throw ExitCode.FAILED.failure(String.valueOf(e.getMessage()));
        }
        return 0;
    }

    private Listener listener() {
        if ((certificate == null) != (privateKey == null)) {
            throw ExitCode.USAGE.failure("expected --certificate and --private-key together; found only one of them");
        }
        Listener.Tls tls = certificate == null || privateKey == null ? null : new Listener.Tls(certificate, privateKey);
        return new Listener(host, port, tls, unsecured);
    }
}
