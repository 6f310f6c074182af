package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URL;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.HttpsURLConnection;

/** Asks a schema registry's servers in turn, and retries what Confluent's client retries. Any number of threads may use it. */
final class RegistryClient {
    private static final int TIMEOUT_MS = 30_000;
    private static final Set<Integer> RETRIED = Set.of(408, 429, 500, 502, 503, 504);

    /** A registry's own codes for a subject, a version and a schema that it does not have. */
    private static final Set<Integer> NOT_REGISTERED = Set.of(40401, 40402, 40403);

    /** After so long a failure, a request gets one try, so that a reader of many lanes waits only once. */
    private static final Duration DOWN_FOR = Duration.ofSeconds(2);

    /** What a registry sends with an error. */
    record Refusal(@JsonProperty("error_code") int code) {}

    /** A request that has failed on each try. */
    static final class Failure extends OutOfReachException {
        /** Of HTTP, or 0 if there was no reply. */
        final int status;

        /** The registry's own, or 0. */
        final int code;

        private final long retryAfterMs;

        private Failure(String url, int status, int code, long retryAfterMs, Exception cause) {
            super("could not get a schema from " + url, cause);
            this.status = status;
            this.code = code;
            this.retryAfterMs = retryAfterMs;
        }

        /** Whether a server said that it cannot answer now. */
        boolean isOverload() {
            return RETRIED.contains(status);
        }
    }

    private final RegistrySettings settings;
    private final RegistryLogin login;
    private volatile long downUntilNanos = System.nanoTime();

    RegistryClient(RegistrySettings settings) {
        this.settings = settings;
        this.login = new RegistryLogin(settings, this::open);
    }

    static String escaped(String subject) {
        return URLEncoder.encode(subject, UTF_8).replace("+", "%20");
    }

    static void pause(long ms) {
        try {
            Thread.sleep(ms);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StoreException("was interrupted while it waited for the schema registry", e);
        }
    }

    /** It is empty if each server says by its own code that it has none. */
    <T> Optional<T> get(String path, Class<T> type) {
        settings.requireAllUsed();
        int retries = System.nanoTime() - downUntilNanos < 0 ? 0 : settings.number("max.retries", 3);
        for (int tried = 0; ; tried++) {
            try {
                Optional<T> reply = askEach(path, type);
                downUntilNanos = System.nanoTime();
                return reply;
            } catch (Failure e) {
                boolean hadOldToken =
                        e.status == HttpURLConnection.HTTP_UNAUTHORIZED && login.forgetToken() && tried == 0;
                if (hadOldToken) {
                    continue;
                }
                if (e.status != 0 && !e.isOverload()) {
                    throw e;
                }
                if (tried >= retries) {
                    downUntilNanos = System.nanoTime() + DOWN_FOR.toNanos();
                    throw e;
                }
                long waitMs = (long) settings.number("retries.wait.ms", 1000) << Math.min(tried, 20);
                pause(Math.min(Math.max(waitMs, e.retryAfterMs), settings.number("retries.max.wait.ms", 20_000)));
            }
        }
    }

    private <T> Optional<T> askEach(String path, Class<T> type) {
        Failure failure = null;
        for (RegistryAddress server :
                RegistryAddress.parseAll(RegistrySettings.URL, settings.required("url", "a record names its schema"))) {
            try {
                Optional<T> reply = ask(server, path, type);
                if (reply.isPresent()) {
                    return reply;
                }
            } catch (Failure e) {
                failure = failure != null && (failure.status == 0 || failure.isOverload()) ? failure : e;
            }
        }
        if (failure != null) {
            throw failure;
        }
        return Optional.empty();
    }

    private <T> Optional<T> ask(RegistryAddress server, String path, Class<T> type) {
        String url = server.url() + path;
        try {
            HttpURLConnection http = open(url);
            http.setRequestProperty("Accept", "application/vnd.schemaregistry.v1+json, application/json");
            login.addTo(http, server);
            int status = http.getResponseCode();
            if (status == HttpURLConnection.HTTP_OK) {
                try (InputStream reply = http.getInputStream()) {
                    return Optional.of(Json.readReply(reply.readAllBytes(), type));
                }
            }
            int code = errorCodeOf(http);
            if (status == HttpURLConnection.HTTP_NOT_FOUND && NOT_REGISTERED.contains(code)) {
                return Optional.empty();
            }
            throw new Failure(
                    url,
                    status,
                    code,
                    1000L * http.getHeaderFieldInt("Retry-After", 0),
                    new IOException(explained(status)));
        } catch (IOException | CatalogException e) {
            throw new Failure(url, 0, 0, 0, e);
        }
    }

    private static String explained(int status) {
        return switch (status) {
            case HttpURLConnection.HTTP_NOT_FOUND ->
                "expected a schema, or the registry's error code for an unknown one; found another 404, as from a proxy. Check the registry and its URL";
            case HttpURLConnection.HTTP_UNAUTHORIZED, HttpURLConnection.HTTP_FORBIDDEN ->
                "expected a schema; found the status %s. Check the registry's login in the stores file, and its right to read the subject"
                        .formatted(status);
            default -> "expected a schema; found the status " + status;
        };
    }

    private HttpURLConnection open(String url) throws IOException {
        URL parsed = URI.create(url).toURL();
        HttpURLConnection http = (HttpURLConnection)
                (settings.get("proxy.host") == null
                        ? parsed.openConnection()
                        : parsed.openConnection(settings.proxy()));
        http.setConnectTimeout(settings.number("http.connect.timeout.ms", TIMEOUT_MS));
        http.setReadTimeout(settings.number("http.read.timeout.ms", TIMEOUT_MS));
        if (http instanceof HttpsURLConnection https) {
            settings.secure(https);
        }
        return http;
    }

    private static int errorCodeOf(HttpURLConnection refused) throws IOException {
        try (InputStream body = refused.getErrorStream()) {
            return body == null
                    ? 0
                    : Json.readReply(body.readAllBytes(), Refusal.class).code();
        } catch (CatalogException noRefusal) {
            return 0;
        }
    }
}
