package io.fedcat.engines.flight.client;

import io.fedcat.client.Credentials;
import io.fedcat.engines.flight.Statement;
import io.fedcat.engines.flight.arrow.ArrowMemory;
import io.fedcat.engines.flight.link.Request;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.CatalogTag;
import io.grpc.Context;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.arrow.flight.Action;
import org.apache.arrow.flight.CallHeaders;
import org.apache.arrow.flight.FlightCallHeaders;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStatusCode;
import org.apache.arrow.flight.HeaderCallOption;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.Result;
import org.jspecify.annotations.Nullable;

/** The client that {@code fedcat sql} uses. It makes its own tickets, so a query takes one round trip and is planned once. */
public final class SqlServerClient implements AutoCloseable {
    private final URI url;
    private final Credentials credentials;
    private final boolean showsCredential;
    private final FlightClient flight;
    private @Nullable CatalogTag meant;

    /**
     * @param url {@code grpc://HOST:PORT} or {@code grpc+tls://HOST:PORT}. Without TLS, a credential is shown only on loopback.
     * @throws IllegalArgumentException if it is no such URL
     */
    public SqlServerClient(URI url, Credentials credentials) throws IOException {
        boolean tls = "grpc+tls".equals(url.getScheme());
        if ((!tls && !"grpc".equals(url.getScheme())) || url.getHost() == null || url.getPort() < 0) {
            throw new IllegalArgumentException(
                    "expected a SQL server as grpc://HOST:PORT or grpc+tls://HOST:PORT; found " + url);
        }
        this.url = url;
        this.credentials = credentials;
        this.showsCredential = tls || InetAddress.getByName(url.getHost()).isLoopbackAddress();
        FlightClient.Builder builder = FlightClient.builder(ArrowMemory.newAllocator(), new Location(url));
        Path authority = credentials.authority();
        if (tls && authority != null) {
            builder.trustedCertificates(new ByteArrayInputStream(Files.readAllBytes(authority)));
        }
        this.flight = builder.build();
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
        CallHeaders headers = headers();
        if (version != null) {
            headers.insert(Statement.VERSION, version.toString());
        }
        return new RemoteResult(
                url, flight.getStream(Statement.plain(sql).ticket(null, false), new HeaderCallOption(headers)));
    }

    /** @param version the first that shows the changes, or the one that was read if no row matched */
    public record Executed(long rows, long version) {}

    /** Has the server run an UPDATE, a DELETE or an INSERT, and waits until it is saved. It fails as a {@link RemoteResult} does. */
    public Executed execute(String sql) {
        return execute(sql, cancel -> {});
    }

    /** @param onStart is given what another thread may run to cancel it */
    public Executed execute(String sql, Consumer<Runnable> onStart) {
        CallHeaders headers = headers();
        headers.insert(Request.AUTOCOMMIT, "always");
        Action action = new Action(Statement.EXECUTE, sql.getBytes(StandardCharsets.UTF_8));
        List<Result> results = new ArrayList<>();
        try (Context.CancellableContext call = Context.current().withCancellation()) {
            onStart.accept(() -> call.cancel(null));
            call.run(
                    () -> flight.doAction(action, new HeaderCallOption(headers)).forEachRemaining(results::add));
        } catch (FlightRuntimeException e) {
            RuntimeException why = RemoteResult.explain(url, e);
            boolean wasRefused = why instanceof CatalogException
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

    private CallHeaders headers() {
        CallHeaders headers = new FlightCallHeaders();
        Optional<String> credential = showsCredential ? credentials.credential().get() : Optional.empty();
        credential.ifPresent(secret -> headers.insert("authorization", "Bearer " + secret));
        if (meant != null) {
            headers.insert(Statement.CATALOG, meant.toString());
        }
        return headers;
    }

    @Override
    public void close() {
        try {
            flight.close();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
