package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.fedcat.model.codec.Json;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.CatalogException;
import io.fedcat.stores.disk.Disk;
import io.fedcat.stores.error.StoreException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.SchemaNormalization;
import org.jspecify.annotations.Nullable;

/** Finds writers' schemas where the settings say. A schema is absent only if that place was asked, and has none. */
final class WriterSchemas {
    private static final String REGISTRY = "schema.registry.url";
    private static final String REGISTRY_LOGIN = "basic.auth.user.info";
    private static final String DIRECTORY = "avro.schema.directory";
    private static final int TIMEOUT_MS = 30_000;

    private final Map<String, String> settings;
    private final Map<SchemaName.Registered, WriterSchema> byName = new ConcurrentHashMap<>();
    private final Map<String, Schema> byText = new ConcurrentHashMap<>();

    /** A registry's reply, which gives no type for Avro. */
    record Reply(
            String schema,
            @Omittable @JsonProperty("schemaType") @Nullable String type) {}

    WriterSchemas(Map<String, String> settings) {
        this.settings = settings;
    }

    Optional<WriterSchema> registered(SchemaName.Registered name) {
        WriterSchema known = byName.get(name);
        return known == null
                ? fetch(name).map(reply -> byName.computeIfAbsent(name, absent -> parse(reply, name)))
                : Optional.of(known);
    }

    private static WriterSchema parse(Reply reply, SchemaName.Registered name) {
        try {
            return switch (Objects.requireNonNullElse(reply.type(), "AVRO")) {
                case "AVRO" -> new WriterSchema.Avro(new Schema.Parser().parse(reply.schema()));
                case "JSON" -> new WriterSchema.Json();
                default ->
                    throw new StoreException("expected a schema of the type AVRO or JSON at %s; found %.100s"
                            .formatted(name.path(), reply.type()));
            };
        } catch (AvroRuntimeException e) {
            throw new StoreException("could not read the Avro schema at " + name.path(), e);
        }
    }

    private Optional<Reply> fetch(SchemaName.Registered name) {
        RegistryAddress registry = RegistryAddress.parse(REGISTRY, required(REGISTRY));
        String url = registry.url() + name.path();
        try {
            HttpURLConnection http = (HttpURLConnection) URI.create(url).toURL().openConnection();
            http.setConnectTimeout(TIMEOUT_MS);
            http.setReadTimeout(TIMEOUT_MS);
            String login = settings.getOrDefault(REGISTRY_LOGIN, registry.login());
            if (login != null) {
                http.setRequestProperty(
                        "Authorization", "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)));
            }
            if (http.getResponseCode() == HttpURLConnection.HTTP_NOT_FOUND) {
                return Optional.empty();
            }
            try (InputStream reply = http.getInputStream()) {
                return Optional.of(Json.readReply(reply.readAllBytes(), Reply.class));
            }
        } catch (IOException | CatalogException e) {
            throw new StoreException("could not get a schema from " + url, e);
        }
    }

    /** The directory's schemas as they are now. A fingerprint leaves out logical types, so two files could give the same bytes different values. */
    Map<Long, Schema> byFingerprint() {
        Path directory = Path.of(required(DIRECTORY));
        Map<Long, Schema> found = new HashMap<>();
        try {
            for (Path file : Disk.list(directory)) {
                if (file.toString().endsWith(".avsc")) {
                    Schema schema = byText.computeIfAbsent(Files.readString(file), new Schema.Parser()::parse);
                    Schema other = found.putIfAbsent(SchemaNormalization.parsingFingerprint64(schema), schema);
                    if (other != null && !other.equals(schema)) {
                        throw new StoreException("expected one schema for each fingerprint; found a second in " + file);
                    }
                }
            }
        } catch (IOException | AvroRuntimeException e) {
            throw new StoreException("could not read the Avro schemas in " + directory, e);
        }
        return found;
    }

    private String required(String setting) {
        String value = settings.get(setting);
        if (value == null) {
            throw new StoreException(
                    "expected the setting %s, since a record names its schema; found none".formatted(setting));
        }
        return value;
    }
}
