package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.codec.Json;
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
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.SchemaNormalization;

/** Finds writers' schemas where the settings say. A schema is absent only if that place was asked, and has none. */
final class AvroSchemas {
    private static final String REGISTRY = "schema.registry.url";
    private static final String REGISTRY_LOGIN = "basic.auth.user.info";
    private static final String DIRECTORY = "avro.schema.directory";
    private static final int TIMEOUT_MS = 30_000;

    private final Map<String, String> settings;
    private final Map<Integer, Schema> byId = new ConcurrentHashMap<>();
    private final Map<String, Schema> byText = new ConcurrentHashMap<>();

    record Registered(String schema) {}

    AvroSchemas(Map<String, String> settings) {
        this.settings = settings;
    }

    Optional<Schema> withId(int id) {
        if (!byId.containsKey(id)) {
            fetch(id).ifPresent(schema -> byId.putIfAbsent(id, schema));
        }
        return Optional.ofNullable(byId.get(id));
    }

    private Optional<Schema> fetch(int id) {
        RegistryAddress registry = RegistryAddress.parse(REGISTRY, required(REGISTRY));
        String url = registry.url() + "/schemas/ids/" + id;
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
                return Optional.of(new Schema.Parser()
                        .parse(Json.readReply(reply.readAllBytes(), Registered.class)
                                .schema()));
            }
        } catch (IOException | CatalogException | AvroRuntimeException e) {
            throw new StoreException("could not get an Avro schema from " + url, e);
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
                    "expected the setting %s, since a record is in Avro; found none".formatted(setting));
        }
        return value;
    }
}
