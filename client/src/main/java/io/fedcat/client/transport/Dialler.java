package io.fedcat.client.transport;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Headers;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.CatalogTag;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.ClientSSLOptions;
import io.vertx.core.net.PemTrustOptions;
import java.net.URI;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Opens one client's connections, and says on them who the client is and which catalog it means.
 *
 * @param secure asked for only when needed, because loading a TLS library takes longer than most commands do
 */
public record Dialler(
        HttpClientAgent plain,
        Supplier<HttpClientAgent> secure,
        Supplier<Optional<String>> credential,
        @Nullable Path authority,
        TrafficCounters traffic,
        OwnCatalog catalog) {
    /** A node that has no time for a handshake sends this alert, which has no room for a hint. */
    private static final String NO_TIME_ALERT = "internal_error";

    private static final Problem NO_TIME =
            new Problem(ErrorCode.OVERLOADED, "this node gets more new connections than it can serve", 500);

    Future<HttpClientConnection> connect(URI url) {
        int usualPort = isSecure(url) ? 443 : 80;
        HttpConnectOptions options =
                new HttpConnectOptions().setHost(url.getHost()).setPort(url.getPort() < 0 ? usualPort : url.getPort());
        if (!isSecure(url)) {
            return plain.connect(options);
        }
        ClientSSLOptions tls = new ClientSSLOptions().setHostnameVerificationAlgorithm("HTTPS");
        if (authority != null) {
            try {
                // Read each time, so that a client that runs for months follows a change of authority.
                tls.setTrustOptions(
                        new PemTrustOptions().addCertValue(Buffer.buffer(SecretFiles.read(authority, "certificates"))));
            } catch (CatalogException e) {
                return Future.failedFuture(e);
            }
        }
        return secure.get().connect(options.setSsl(true).setSslOptions(tls)).recover(Dialler::explain);
    }

    private static Future<HttpClientConnection> explain(Throwable failure) {
        if (!(failure instanceof SSLException)) {
            return Future.failedFuture(failure);
        }
        Throwable root = failure;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        if (String.valueOf(root.getMessage()).toLowerCase(Locale.ROOT).contains(NO_TIME_ALERT)) {
            return Future.failedFuture(new CatalogException(NO_TIME));
        }
        return Future.failedFuture(ErrorCode.UNAVAILABLE.exception(
                "TLS failed: %s. Is FEDCAT_CA_FILE the cluster's ca.pem, and the host one that the certificate names?",
                root.getMessage()));
    }

    /** Starts a request for the client's catalog, with the credential if the connection keeps it secret. */
    Future<HttpClientRequest> request(HttpClientConnection connection, RequestOptions request) {
        request.putHeader(Headers.CATALOG, catalog.header());
        request.putHeader(Headers.LEVEL, FormatLevel.NEWEST.toString());
        try {
            if (connection.isSsl()) {
                credential
                        .get()
                        .ifPresent(shown ->
                                request.putHeader(HttpHeaders.AUTHORIZATION, "Bearer " + requireOneWord(shown)));
            }
        } catch (RuntimeException e) {
            return Future.failedFuture(e);
        }
        return connection.request(request);
    }

    /** See {@link OwnCatalog#check}. */
    @Nullable
    CatalogTag checkCatalog(URI node, HttpClientResponse response, boolean aboutNode) {
        return catalog.check(node, response.statusCode(), response.getHeader(Headers.CATALOG), aboutNode);
    }

    /** The HTTP library's own complaint would quote the credential. */
    private static String requireOneWord(String credential) {
        if (!credential.chars().allMatch(c -> c > ' ' && c <= '~')) {
            throw ErrorCode.UNAUTHENTICATED.exception(
                    "expected a credential of one word; found spaces or several lines");
        }
        return credential;
    }

    private static boolean isSecure(URI url) {
        return "https".equals(url.getScheme());
    }
}
