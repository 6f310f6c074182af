package io.fedcat.stores.kafka;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.protobuf.Descriptors.FileDescriptor;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.codec.Omittable;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Gets a registry's schemas with all that they refer to, by the requests that Confluent's deserializers make. */
final class RegistrySchemas {
    private static final int MAX_REFERENCES = 1000;
    private static final Pattern CONTEXT = Pattern.compile(":\\.[^:]*:");

    /** A registry's reply, which gives no type for Avro. */
    record Reply(
            String schema,
            @Omittable @JsonProperty("schemaType") @Nullable String type,
            @Omittable List<Reference> references,
            @Omittable @Nullable String subject) {}

    /** Another subject's schema, which defines a type that this one names. */
    record Reference(String name, String subject, int version) {}

    /** @param subject if the registry has named one */
    record Found(WriterSchema schema, @Nullable String subject) {}

    private final RegistryClient client;

    RegistrySchemas(RegistryClient client) {
        this.client = client;
    }

    /** @param subject by which the registry finds the context that an id belongs to */
    Optional<Found> named(SchemaName.Registered name, @Nullable String subject) {
        try {
            return at(
                    name.path()
                            + (subject == null || name instanceof SchemaName.Guid
                                    ? ""
                                    : "?subject=" + RegistryClient.escaped(subject)),
                    null);
        } catch (RegistryClient.Failure e) {
            if (name instanceof SchemaName.Guid && e.code == HttpURLConnection.HTTP_NOT_FOUND) {
                // So answers a registry from before GUIDs, whose clients send none. A proxy would answer so for an id
                // too.
                var unused = client.get(new SchemaName.Id(Integer.MAX_VALUE).path(), Reply.class);
                return Optional.empty();
            }
            throw e;
        }
    }

    /** A version that was deleted softly counts, since records and other schemas still use it. */
    Optional<Found> version(String subject, int version) {
        return at(pathOf(subject, version), subject);
    }

    List<Integer> versions(String subject) {
        return client.get(
                        "/subjects/%s/versions?deleted=true".formatted(RegistryClient.escaped(subject)),
                        Integer[].class)
                .map(numbers -> Stream.of(numbers).sorted().toList())
                .orElse(List.of());
    }

    /** The subjects that have this schema as a version. None are known if the registry refuses to say. */
    List<String> subjectsOf(SchemaName.Id id) {
        try {
            return client.get(id.path() + "/subjects?deleted=true", String[].class)
                    .map(subjects -> Stream.of(subjects).distinct().toList())
                    .orElse(List.of());
        } catch (RegistryClient.Failure e) {
            if (e.isOverload()) {
                throw e;
            }
            return List.of();
        }
    }

    private Optional<Found> at(String path, @Nullable String subject) {
        return client.get(path, Reply.class)
                .map(reply -> new Found(parse(reply, path, subjectOf(reply, subject)), reply.subject()));
    }

    private WriterSchema parse(Reply reply, String path, @Nullable String subject) {
        try {
            return switch (Objects.requireNonNullElse(reply.type(), "AVRO")) {
                case "AVRO" -> new WriterSchema.Avro(parseAvro(reply, subject, SchemaFiles.parser(), new HashSet<>()));
                case "JSON" -> new WriterSchema.Json();
                case "PROTOBUF" ->
                    new WriterSchema.Protobuf(
                            parseProtobuf(path.replaceFirst("\\?.*", ""), path, subject, new HashMap<>()));
                default ->
                    throw new StoreException("expected a schema of the type AVRO, JSON or PROTOBUF at %s; found %.100s"
                            .formatted(path, reply.type()));
            };
        } catch (AvroRuntimeException e) {
            throw new StoreException("could not read the Avro schema at " + path, e);
        }
    }

    /** @param seen the names of the references that the parser has been given. The first version under a name counts. */
    private Schema parseAvro(Reply reply, @Nullable String subject, Schema.Parser parser, Set<String> seen) {
        for (Reference reference : reply.references()) {
            requireFew(seen.size());
            String other = inContextOf(subject, reference.subject());
            String path = pathOf(other, reference.version());
            if (seen.add(reference.name()) && seen.add(path)) {
                Reply referred = require(path);
                parseAvro(referred, subjectOf(referred, other), parser, seen);
            }
        }
        return parser.parse(reply.schema());
    }

    /** @param files by the names under which they are imported. One that is still being built is empty, so a circle ends. */
    private FileDescriptor parseProtobuf(
            String name, String path, @Nullable String subject, Map<String, Optional<FileDescriptor>> files) {
        requireFew(files.size());
        files.put(name, Optional.empty());
        Reply reply = require(path + (path.contains("?") ? "&" : "?") + "format=serialized");
        List<FileDescriptor> imported = new ArrayList<>();
        for (Reference reference : reply.references()) {
            if (!files.containsKey(reference.name())) {
                String other = inContextOf(subjectOf(reply, subject), reference.subject());
                parseProtobuf(reference.name(), pathOf(other, reference.version()), other, files);
            }
            files.getOrDefault(reference.name(), Optional.empty()).ifPresent(imported::add);
        }
        FileDescriptor file = ProtobufFiles.build(name, reply.schema(), imported);
        files.put(name, Optional.of(file));
        return file;
    }

    private static @Nullable String subjectOf(Reply reply, @Nullable String asked) {
        return reply.subject() == null ? asked : inContextOf(asked, reply.subject());
    }

    private static String inContextOf(@Nullable String parent, String subject) {
        Matcher context = CONTEXT.matcher(Objects.requireNonNullElse(parent, ""));
        return context.lookingAt() && !CONTEXT.matcher(subject).lookingAt() ? context.group() + subject : subject;
    }

    private static String pathOf(String subject, int version) {
        return "/subjects/%s/versions/%s?deleted=%s".formatted(RegistryClient.escaped(subject), version, version != -1);
    }

    private static void requireFew(int references) {
        if (references >= MAX_REFERENCES) {
            throw new StoreException(
                    "expected a schema with fewer than %d references; found more".formatted(MAX_REFERENCES));
        }
    }

    private Reply require(String path) {
        return client.get(path, Reply.class)
                .orElseThrow(() -> new StoreException("expected the registry to have %s; found none".formatted(path)));
    }
}
