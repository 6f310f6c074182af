package io.fedcat.engines.flight.client;

import io.fedcat.client.Credentials;
import io.fedcat.engines.flight.Statement;
import io.fedcat.engines.flight.link.Request;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.CatalogTag;
import io.grpc.Context;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.arrow.flight.Action;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStatusCode;
import org.apache.arrow.flight.Result;
import org.apache.arrow.flight.Ticket;
import org.jspecify.annotations.Nullable;

/** The client that {@code fedcat sql} uses. It makes its own tickets, so a query takes one round trip and is planned once. */
public final class SqlServerClient implements AutoCloseable {
    private final Failover servers;
    private @Nullable CatalogTag meant;

    /**
     * @param url {@code grpc://HOST:PORT} or {@code grpc+tls://HOST:PORT}. Without TLS, a credential is shown only on loopback.
     * @throws IllegalArgumentException if it is no such URL
     */
    public SqlServerClient(URI url, Credentials credentials) throws IOException {
        this(List.of(url), credentials);
    }

    /** Of several servers of one catalog, it uses the first until that is unreachable or silent, and then the next. */
    public SqlServerClient(List<URI> urls, Credentials credentials) throws IOException {
        List<Endpoint> all = new ArrayList<>();
        for (URI url : urls) {
            all.add(Endpoint.of(url, credentials));
        }
        this.servers = new Failover(all);
    }

    /** Makes its queries fail if the server reads another catalog. */
    public void expect(CatalogTag catalog) {
        meant = catalog;
    }

    /**
     * Sends a query, and returns at once.
     *
     * @param version a retained version to read; null for the newest
     */
    public RemoteResult query(String sql, @Nullable Long version) {
        Map<String, String> headers = headers();
        if (version != null) {
            headers.put(Statement.VERSION, version.toString());
        }
        Ticket ticket = Statement.plain(sql).ticket(null, false);
        return new RemoteResult(servers.new Query(server -> server.forACall().getStream(ticket, server.with(headers))));
    }

    /** @param version the first that shows the changes, or the one that was read if no row matched */
    public record Executed(long rows, long version) {}

    /** Has the server run an UPDATE, a DELETE or an INSERT, and waits until it is saved. It fails as a {@link RemoteResult} does. */
    public Executed execute(String sql) {
        return execute(sql, cancel -> {});
    }

    /** @param onStart is given what another thread may run to cancel it */
    public Executed execute(String sql, Consumer<Runnable> onStart) {
        Endpoint server = servers.forAStatement();
        Map<String, String> headers = headers();
        headers.put(Request.AUTOCOMMIT, "always");
        Action action = new Action(Statement.EXECUTE, sql.getBytes(StandardCharsets.UTF_8));
        List<Result> results = new ArrayList<>();
        try (Context.CancellableContext call = Context.current().withCancellation()) {
            onStart.accept(() -> call.cancel(null));
            SilenceWatch.await(
                    server,
                    () -> {
                        call.run(() -> server.forACall()
                                .doAction(action, server.with(headers))
                                .forEachRemaining(results::add));
                        return results;
                    },
                    () -> call.cancel(null));
        } catch (FlightRuntimeException e) {
            RuntimeException why = RemoteResult.explain(server.url(), e);
            boolean wasRefused = why instanceof CatalogException
                    || (e.status().metadata() != null && e.status().metadata().containsKey(Statement.NOT_BEGUN))
                    || e.status().code() == FlightStatusCode.INVALID_ARGUMENT
                    || e.status().cause() instanceof ConnectException;
            throw wasRefused
                    ? why
                    : new SqlServerException(
                            "the statement may or may not have been saved, as the table's history will show: "
                                    + why.getMessage(),
                            e,
                            true);
        }
        ByteBuffer reply = ByteBuffer.wrap(results.get(0).getBody());
        return new Executed(reply.getLong(), reply.getLong());
    }

    private Map<String, String> headers() {
        Map<String, String> headers = new HashMap<>();
        if (meant != null) {
            headers.put(Statement.CATALOG, meant.toString());
        }
        return headers;
    }

    @Override
    public void close() {
        servers.close();
    }
}
