package io.fedcat.cli.query;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.LocationsOption;
import io.fedcat.engines.duckdb.SqlOptions;
import io.fedcat.engines.flight.server.Confinement;
import io.fedcat.engines.flight.server.Listener;
import io.fedcat.engines.flight.server.QueryLimits;
import io.fedcat.engines.flight.server.SqlServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "sql-server",
        description = {
            "Serve SQL over Arrow Flight SQL, for JDBC, ADBC and 'fedcat sql', until stopped.",
            "Each query reads one cut, under its own caller's credential."
        })
public final class SqlServerCommand extends CatalogCommand implements Callable<Integer> {
    private static final Pattern ADDRESS = Pattern.compile("\\[?(.+?)]?:(\\d{1,5})");

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Port 0 is any free port. Default: 127.0.0.1:32010.")
    String address = "127.0.0.1:32010";

    @Option(
            names = "--metrics",
            paramLabel = "HOST:PORT",
            description = "Serve /metrics for Prometheus there, in plain HTTP. They name no table or principal.")
    @Nullable
    String metricsAddress;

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

    @Option(
            names = "--hide",
            paramLabel = "PATH",
            description = "A further file or directory that the processes which run queries must not see.")
    List<Path> hidden = new ArrayList<>();

    // It lets a secured server start where namespaces are forbidden, as in most containers, and spares each runner's
    // start
    // some milliseconds. It is off because code that broke out of a query could then read the server's secrets. Turn it
    // on
    // only there. See journal/decisions/confined-runners.md.
    @Option(
            names = "--unconfined-runners",
            description = "Hide nothing from the processes that run queries, for a system that forbids namespaces.")
    boolean unconfined;

    @Mixin
    LocationsOption locations = new LocationsOption();

    @Option(
            names = "--max-queries",
            paramLabel = "N",
            description =
                    "How many statements, and queries of over a second or with large results, run at once. Others wait. Default: 8.")
    int maxQueries = 8;

    @Option(
            names = "--memory",
            paramLabel = "MIB",
            description = "For all the processes that run queries. Beyond it the idle ones end, and then the largest."
                    + " Default: what --max-queries may take, but at most three quarters of the machine's.")
    @Nullable
    Long totalMib;

    @Option(
            names = "--query-threads",
            paramLabel = "N",
            description =
                    "Default: one for each core. More than 8 only as far as half the machine's memory allows, and without --query-memory.")
    @Nullable
    Integer threads;

    @Option(
            names = "--query-memory",
            paramLabel = "MIB",
            description =
                    "A query spills to disk beyond this, and fails if its process takes 768 MiB more."
                            + " Default: 256 a thread, and at least 1024. Threads that were added beyond 8 by default have 128.")
    @Nullable
    Long memoryMib;

    @Option(
            names = "--query-spill",
            paramLabel = "MIB",
            description = "A query that spills more than this fails. Default: 8192.")
    long spillMib = 8192;

    @Option(
            names = "--query-timeout",
            paramLabel = "TIME",
            description = "A query that takes longer fails, also if its client reads slowly. Default: 10m.")
    Duration queryTimeout = Duration.ofMinutes(10);

    @Override
    public Integer call() throws IOException, InterruptedException {
        InetSocketAddress metrics = metricsAddress == null ? null : parse("--metrics", metricsAddress);
        SqlServer server = new SqlServer(
                clientOptions(),
                locations.storeSettings(clientOptions()).locations(),
                listener(),
                limits(),
                confinement());
        Runtime.getRuntime().addShutdownHook(new Thread(server::close, "sql-server-stop"));
        if (metrics != null) {
            server.serveMetrics(new InetSocketAddress(metrics.getHostString(), metrics.getPort()));
        }
        print(Map.of("url", server.url()), "Serving Arrow Flight SQL at " + server.url());
        out().flush();
        new CountDownLatch(1).await();
        return 0;
    }

    private Confinement confinement() {
        return new Confinement(
                Stream.concat(hidden.stream(), credentialFiles().stream()).toList(), unconfined);
    }

    private static InetSocketAddress parse(String option, String text) {
        Matcher parts = ADDRESS.matcher(text);
        if (!parts.matches() || Integer.parseInt(parts.group(2)) > 65_535) {
            throw ExitCode.USAGE.failure("expected %s HOST:PORT; found %s".formatted(option, text));
        }
        return InetSocketAddress.createUnresolved(parts.group(1), Integer.parseInt(parts.group(2)));
    }

    private Listener listener() {
        InetSocketAddress at = parse("--listen", address);
        if ((certificate == null) != (privateKey == null)) {
            throw ExitCode.USAGE.failure("expected --certificate and --private-key together; found only one of them");
        }
        Listener.Tls tls = certificate == null || privateKey == null ? null : new Listener.Tls(certificate, privateKey);
        return new Listener(at.getHostString(), at.getPort(), tls, unsecured);
    }

    private QueryLimits limits() {
        if (maxQueries < 1
                || (threads != null && threads < 1)
                || spillMib < 1
                || (memoryMib != null && memoryMib < 1)
                || queryTimeout.isZero()) {
            throw ExitCode.USAGE.failure("expected --max-queries and each --query option to be at least 1");
        }
        SqlOptions perQuery = perQuery();
        if (totalMib == null) {
            return new QueryLimits(maxQueries, perQuery, spillMib, queryTimeout);
        }
        if (totalMib < QueryLimits.leastMemoryMib(perQuery)) {
            throw ExitCode.USAGE.failure(
                    "expected a --memory of at least %s, for one query of %s MiB; found %s. Raise it, or lower --query-memory"
                            .formatted(QueryLimits.leastMemoryMib(perQuery), perQuery.memoryMib(), totalMib));
        }
        return new QueryLimits(maxQueries, perQuery, totalMib, spillMib, queryTimeout);
    }

    private SqlOptions perQuery() {
        if (threads == null && memoryMib == null) {
            return SqlOptions.forOneOf(maxQueries);
        }
        int chosen = threads == null ? Math.min(8, Runtime.getRuntime().availableProcessors()) : threads;
        return memoryMib == null ? SqlOptions.forThreads(chosen) : new SqlOptions(chosen, memoryMib);
    }
}
