package io.fedcat.local;

import io.fedcat.client.Credentials;
import io.fedcat.server.tls.Pem;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** One GET at a time, with no client and no thread, for those who watch nodes rather than use them. */
public final class Probe {
    private final Credentials credentials;
    private @Nullable SSLSocketFactory tls;
    private String lastTrusted = "";

    public Probe(Credentials credentials) {
        this.credentials = credentials;
    }

    /** The body of a 200. */
    public Optional<byte[]> get(URI url, int timeoutMs) {
        try {
            URLConnection connection = url.toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(timeoutMs);
            connection.setReadTimeout(timeoutMs);
            if (connection instanceof HttpsURLConnection secure) {
                secure.setSSLSocketFactory(sockets());
                credentials
                        .credential()
                        .get()
                        .ifPresent(shown -> secure.setRequestProperty("authorization", "Bearer " + shown));
            }
            try (InputStream body = connection.getInputStream()) {
                return Optional.of(body.readAllBytes());
            }
        } catch (IOException downOrNotReady) {
            return Optional.empty();
        }
    }

    /** The JDK's own TLS, trusting the certificates in a PEM file, or the usual ones. */
    public static SSLContext trusting(@Nullable Path authority) {
        try {
            if (authority == null) {
                return SSLContext.getDefault();
            }
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {Pem.trustIn(Files.readString(authority))}, null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new LocalClusterException("Could not read the certificates in " + authority, e);
        }
    }

    /** Connections are kept alive only for the same factory, so there is a new one only for a new authority. */
    private synchronized SSLSocketFactory sockets() throws IOException {
        String trusted = credentials.authority() == null ? "" : Files.readString(credentials.authority());
        if (tls == null || !trusted.equals(lastTrusted)) {
            lastTrusted = trusted;
            tls = trusting(credentials.authority()).getSocketFactory();
        }
        return tls;
    }
}
