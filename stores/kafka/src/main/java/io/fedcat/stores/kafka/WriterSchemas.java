package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.protobuf.Descriptors.FileDescriptor;
import io.fedcat.model.codec.Json;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.CatalogException;
import io.fedcat.stores.disk.Disk;
import io.fedcat.stores.error.StoreException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Finds writers' schemas where the settings say. A schema is absent only if that place was asked, and has none. */
final class WriterSchemas {
    private static final String REGISTRY = "schema.registry.url";
    private static final String REGISTRY_LOGIN = "basic.auth.user.info";
    private static final String DIRECTORY = "avro.schema.directory";
    /** As either place, it says that no producer names a schema there. A record that seems to is then a bad one. */
    private static final String NONE = "none";

    private static final int TIMEOUT_MS = 30_000;
    private static final int MAX_REFERENCES = 1000;

    /** A registry's own codes for a subject, a version and a schema that it does not have. */
    private static final Set<Integer> NOT_REGISTERED = Set.of(40401, 40402, 40403);

    private final Map<String, String> settings;
    private final Map<SchemaName.Registered, WriterSchema> byName = new ConcurrentHashMap<>();
    private volatile Directory known = new Directory(Map.of(), Map.of());

    /** The texts of the files, and what they were parsed as. */
    private record Directory(Map<Path, String> texts, Map<Long, Schema> byFingerprint) {}

    /** A registry's reply, which gives no type for Avro. */
    record Reply(
            String schema,
            @Omittable @JsonProperty("schemaType") @Nullable String type,
            @Omittable List<Reference> references) {}

    /** What a registry sends with an error. */
    record Refusal(@JsonProperty("error_code") int code) {}

    /** Another subject's schema, which defines a type that this one names. */
    record Reference(String name, String subject, int version) {
        String path() {
            return "/subjects/%s/versions/%s"
                    .formatted(URLEncoder.encode(subject, UTF_8).replace("+", "%20"), version);
        }
    }

    WriterSchemas(Map<String, String> settings) {
        this.settings = settings;
    }

    Optional<WriterSchema> registered(SchemaName.Registered name) {
        if (NONE.equals(settings.get(REGISTRY))) {
            return Optional.empty();
        }
        WriterSchema known = byName.get(name);
        return known == null
                ? fetch(name.path())
                        .map(reply -> parse(reply, name))
                        .map(parsed -> byName.computeIfAbsent(name, absent -> parsed))
                : Optional.of(known);
    }

    private WriterSchema parse(Reply reply, SchemaName.Registered name) {
        try {
            return switch (Objects.requireNonNullElse(reply.type(), "AVRO")) {
                case "AVRO" -> new WriterSchema.Avro(parseAvro(reply, SchemaFiles.parser(), new HashSet<>()));
                case "JSON" -> new WriterSchema.Json();
                case "PROTOBUF" -> new WriterSchema.Protobuf(parseProtobuf(name.path(), name.path(), new HashMap<>()));
                default ->
                    throw new StoreException("expected a schema of the type AVRO, JSON or PROTOBUF at %s; found %.100s"
                            .formatted(name.path(), reply.type()));
            };
        } catch (AvroRuntimeException e) {
            throw new StoreException("could not read the Avro schema at " + name.path(), e);
        }
    }

    /** @param seen the references that the parser has been given */
    private Schema parseAvro(Reply reply, Schema.Parser parser, Set<Reference> seen) {
        for (Reference reference : reply.references()) {
            requireFew(seen.size());
            if (seen.add(reference)) {
                parseAvro(require(reference.path()), parser, seen);
            }
        }
        return parser.parse(reply.schema());
    }

    /** @param files by their paths in the registry. One that is still being built is empty, so a circle ends. */
    private FileDescriptor parseProtobuf(String name, String path, Map<String, Optional<FileDescriptor>> files) {
        requireFew(files.size());
        files.put(path, Optional.empty());
        Reply reply = require(path + "?format=serialized");
        List<FileDescriptor> imported = new ArrayList<>();
        for (Reference reference : reply.references()) {
            if (!files.containsKey(reference.path())) {
                parseProtobuf(reference.name(), reference.path(), files);
            }
            files.getOrDefault(reference.path(), Optional.empty()).ifPresent(imported::add);
        }
        FileDescriptor file = ProtobufFiles.build(name, reply.schema(), imported);
        files.put(path, Optional.of(file));
        return file;
    }

    private static void requireFew(int references) {
        if (references >= MAX_REFERENCES) {
            throw new StoreException(
                    "expected a schema with fewer than %d references; found more".formatted(MAX_REFERENCES));
        }
    }

    private Reply require(String path) {
        return fetch(path)
                .orElseThrow(() -> new StoreException("expected the registry to have %s; found none".formatted(path)));
    }

    /** From the first of the registry's servers that has it. One may lag behind the others, so it is absent only if all say so. */
    private Optional<Reply> fetch(String path) {
        StoreException failure = null;
        for (RegistryAddress server : RegistryAddress.parseAll(REGISTRY, required(REGISTRY))) {
            try {
                Optional<Reply> reply = fetch(server, path, false);
                if (reply.isPresent()) {
                    return reply;
                }
            } catch (StoreException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
        return Optional.empty();
    }

    /** @param isUp whether the registry has just answered as one */
    private Optional<Reply> fetch(RegistryAddress registry, String path, boolean isUp) {
        String url = registry.url() + path;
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
                int code = errorCodeOf(http);
                if (code == HttpURLConnection.HTTP_NOT_FOUND && path.startsWith(SchemaName.Guid.ROUTE)) {
                    // So answers a registry from before GUIDs, whose clients send none.
                    if (!isUp) {
                        var unused = fetch(registry, new SchemaName.Id(Integer.MAX_VALUE).path(), false);
                        return fetch(registry, path, true);
                    }
                } else if (!NOT_REGISTERED.contains(code)) {
                    // A proxy that has lost its registry answers 404 too, and so does a wrong URL.
                    throw new IOException(
                            "expected a schema, or the registry's error code for an unknown one; found another 404, as from a proxy. Check the registry and its URL");
                }
                return Optional.empty();
            }
            try (InputStream reply = http.getInputStream()) {
                return Optional.of(Json.readReply(reply.readAllBytes(), Reply.class));
            }
        } catch (IOException | CatalogException e) {
            throw new StoreException("could not get a schema from " + url, e);
        }
    }

    /** It is 0 if the reply is no registry's. */
    private static int errorCodeOf(HttpURLConnection notFound) throws IOException {
        try (InputStream body = notFound.getErrorStream()) {
            return body == null
                    ? 0
                    : Json.readReply(body.readAllBytes(), Refusal.class).code();
        } catch (CatalogException noRefusal) {
            return 0;
        }
    }

    /** The directory's schemas as they are now. */
    Map<Long, Schema> byFingerprint() {
        if (NONE.equals(settings.get(DIRECTORY))) {
            return Map.of();
        }
        Path directory = Path.of(required(DIRECTORY));
        try {
            Map<Path, String> texts = new TreeMap<>();
            for (Path file : Disk.list(directory)) {
                if (file.toString().endsWith(".avsc")) {
                    texts.put(file, Files.readString(file));
                }
            }
            Directory last = known;
            if (!last.texts().equals(texts)) {
                last = new Directory(texts, SchemaFiles.byFingerprint(texts));
                known = last;
            }
            return last.byFingerprint();
        } catch (IOException | AvroRuntimeException e) {
            throw new StoreException("could not read the Avro schemas in " + directory, e);
        }
    }

    private String required(String setting) {
        String value = settings.get(setting);
        if (value == null) {
            throw new StoreException(
                    "expected the setting %s, since a record names its schema; found none. If no record should, set it to 'none'"
                            .formatted(setting));
        }
        return value;
    }
}
