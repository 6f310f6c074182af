package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.model.codec.Json;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.CatalogException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.JaasContext;
import org.jspecify.annotations.Nullable;

/** The headers that say who asks a schema registry. */
final class RegistryLogin {
    private static final String ISSUER = "bearer.auth.issuer.endpoint.url";

    /** An issuer's reply. */
    record Token(
            @JsonProperty("access_token") String value,
            @Omittable @JsonProperty("expires_in") long seconds) {}

    interface Connector {
        HttpURLConnection open(String url) throws IOException;
    }

    private final RegistrySettings settings;
    private final Connector connector;
    private @Nullable String token;
    private long renewAtNanos;

    RegistryLogin(RegistrySettings settings, Connector connector) {
        this.settings = settings;
        this.connector = connector;
    }

    void addTo(HttpURLConnection request, RegistryAddress server) throws IOException {
        String bearer = bearerToken();
        String basic = bearer == null ? userInfo(server) : null;
        if (bearer != null || basic != null) {
            request.setRequestProperty("Authorization", basic == null ? "Bearer " + bearer : basic(basic));
        }
        Map.of(
                        "bearer.auth.logical.cluster",
                        "target-sr-cluster",
                        "bearer.auth.identity.pool.id",
                        "Confluent-Identity-Pool-Id")
                .forEach((name, header) -> Optional.ofNullable(settings.get(name))
                        .ifPresent(value -> request.setRequestProperty(header, value)));
    }

    /** Returns whether there was an issued token, so that another may do better. */
    synchronized boolean forgetToken() {
        boolean hadOne = token != null;
        token = null;
        return hadOne;
    }

    private @Nullable String userInfo(RegistryAddress server) {
        String source = settings.get("basic.auth.credentials.source");
        String given = settings.get("basic.auth.user.info");
        return switch (Objects.requireNonNullElse(source, "URL")) {
            case "URL", "USER_INFO" -> given == null ? server.login() : given;
            case "SASL_INHERIT" -> {
                Map<String, ?> options = JaasContext.loadClientContext(Map.of(
                                "sasl.jaas.config",
                                new Password(
                                        settings.required("sasl.jaas.config", "the registry's login is SASL_INHERIT"))))
                        .configurationEntries()
                        .get(0)
                        .getOptions();
                yield options.get("username") + ":" + options.get("password");
            }
            default ->
                throw new OutOfReachException(
                        "expected URL, USER_INFO or SASL_INHERIT in basic.auth.credentials.source; found %.100s"
                                .formatted(source));
        };
    }

    private @Nullable String bearerToken() throws IOException {
        String source = settings.get("bearer.auth.credentials.source");
        if (source == null) {
            return settings.get(ISSUER) == null ? settings.get("bearer.auth.token") : issued();
        }
        return switch (source) {
            case "STATIC_TOKEN" -> settings.required("bearer.auth.token", "the registry's login is STATIC_TOKEN");
            case "OAUTHBEARER" -> issued();
            default ->
                throw new OutOfReachException(
                        "expected STATIC_TOKEN or OAUTHBEARER in bearer.auth.credentials.source; found %.100s"
                                .formatted(source));
        };
    }

    private synchronized String issued() throws IOException {
        if (token != null && System.nanoTime() - renewAtNanos < 0) {
            return token;
        }
        String since = "the registry's login is OAUTHBEARER";
        String scope = settings.get("bearer.auth.scope");
        HttpURLConnection post = connector.open(settings.required(ISSUER, since));
        post.setRequestProperty(
                "Authorization",
                basic(settings.required("bearer.auth.client.id", since) + ":"
                        + settings.required("bearer.auth.client.secret", since)));
        post.setDoOutput(true);
        try (OutputStream body = post.getOutputStream()) {
            body.write(("grant_type=client_credentials"
                            + (scope == null ? "" : "&scope=" + URLEncoder.encode(scope, UTF_8)))
                    .getBytes(UTF_8));
        }
        try (InputStream body = post.getInputStream()) {
            Token reply = Json.readReply(body.readAllBytes(), Token.class);
            long seconds = Math.max(
                    reply.seconds() / 2,
                    reply.seconds() - settings.number("bearer.auth.cache.expiry.buffer.seconds", 300));
            renewAtNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
            token = reply.value();
            return token;
        } catch (CatalogException mayQuoteAToken) {
            throw new IOException("expected an access_token from %s; found another reply".formatted(ISSUER));
        }
    }

    private static String basic(String userInfo) {
        return "Basic " + Base64.getEncoder().encodeToString(userInfo.getBytes(UTF_8));
    }
}
