package io.fedcat.stores.kafka;

import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.HttpsURLConnection;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;

/** The settings of a schema registry, under the names that Confluent's clients give them. Most may come with or without {@value #PREFIX}. */
final class RegistrySettings {
    static final String PREFIX = "schema.registry.";
    static final String URL = PREFIX + "url";

    private static final Set<String> USED = Set.of(
            "url",
            "basic.auth.credentials.source",
            "basic.auth.user.info",
            "bearer.auth.credentials.source",
            "bearer.auth.token",
            "bearer.auth.issuer.endpoint.url",
            "bearer.auth.client.id",
            "bearer.auth.client.secret",
            "bearer.auth.scope",
            "bearer.auth.logical.cluster",
            "bearer.auth.identity.pool.id",
            "bearer.auth.cache.expiry.buffer.seconds",
            "http.connect.timeout.ms",
            "http.read.timeout.ms",
            "max.retries",
            "retries.wait.ms",
            "retries.max.wait.ms",
            "proxy.host",
            "proxy.port",
            "unknown.schema.wait.ms",
            "renamed.fields",
            "key.subject.name.strategy",
            "value.subject.name.strategy");

    private static final ConfigDef TLS = new ConfigDef().withClientSslSupport();

    private final Map<String, String> all;

    RegistrySettings(Map<String, String> all) {
        this.all = all;
    }

    /** @throws StoreException if one that is meant for the registry would have no effect */
    void requireAllUsed() {
        for (String key : all.keySet()) {
            String name = key.startsWith(PREFIX) ? key.substring(PREFIX.length()) : key;
            boolean isMeant = key.startsWith(PREFIX) || key.startsWith("bearer.auth.") || key.startsWith("basic.auth.");
            if (isMeant && !USED.contains(name) && !TLS.names().contains(name)) {
                throw new StoreException(
                        "expected a setting of the schema registry that docs/real-stores.md lists; found %.200s, which would have no effect. Remove it from the stores file"
                                .formatted(key));
            }
        }
    }

    @Nullable
    String get(String name) {
        return all.getOrDefault(PREFIX + name, all.get(name));
    }

    String required(String name, String since) {
        String value = get(name);
        if (value == null) {
            throw new OutOfReachException("expected the setting %s, since %s; found none".formatted(name, since));
        }
        return value;
    }

    int number(String name, int otherwise) {
        String value = get(name);
        if (value != null && !value.matches("\\d{1,9}")) {
            throw new StoreException("expected a number in the setting %s; found '%.100s'".formatted(name, value));
        }
        return value == null ? otherwise : Integer.parseInt(value);
    }

    Proxy proxy() {
        return new Proxy(
                Proxy.Type.HTTP,
                new InetSocketAddress(required("proxy.host", "there is a proxy"), number("proxy.port", 80)));
    }

    /** It reads the key stores each time, so that they may be renewed in place. Kafka's own {@code ssl.*} do not count. */
    void secure(HttpsURLConnection https) {
        Map<String, String> given = new HashMap<>();
        all.forEach((key, value) -> {
            if (key.startsWith(PREFIX + "ssl.")) {
                given.put(key.substring(PREFIX.length()), value);
            }
        });
        if (given.isEmpty()) {
            return;
        }
        try (DefaultSslEngineFactory factory = new DefaultSslEngineFactory()) {
            factory.configure(TLS.parse(given));
            https.setSSLSocketFactory(factory.sslContext().getSocketFactory());
        } catch (KafkaException e) {
            throw new StoreException("could not use the settings %sssl.*".formatted(PREFIX), e);
        }
        if ("".equals(given.get("ssl.endpoint.identification.algorithm"))) {
            https.setHostnameVerifier((host, session) -> true);
        }
    }
}
