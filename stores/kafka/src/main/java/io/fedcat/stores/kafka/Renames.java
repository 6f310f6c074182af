package io.fedcat.stores.kafka;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Finds a field that a writer has under another name than a column reads. Protobuf tells it by its number, and Avro by an alias.
 * The oldest version of the subject that has the column's name decides, so every reader finds the same. One thread at a time may use it.
 */
final class Renames {
    private static final Pattern NAME = Pattern.compile("\\w+");

    /** The versions of the writer's subject, oldest first. */
    interface History {
        /** @param areNeeded whether to throw at a refusal, and not to end there */
        Stream<WriterSchema> versions(boolean areNeeded);
    }

    private final WriterSchema writer;
    private final History history;

    /** Absent for Protobuf, where no schema shows by itself that two columns read one field. */
    private final @Nullable RenameCandidates candidates;

    private final Map<Map.Entry<Descriptor, String>, Optional<FieldDescriptor>> resolved = new HashMap<>();

    Renames(WriterSchema writer, History history, @Nullable RenameCandidates candidates) {
        this.writer = writer;
        this.history = history;
        this.candidates = candidates;
    }

    /** Throws if this writer shows that the table needs the versions for the records of earlier ones, and they are refused. */
    void requireVersionsIfTwoColumnsShareAField() {
        if (candidates != null && candidates.readsAFieldByTwoNames()) {
            history.versions(true).forEach(version -> {});
        }
    }

    /** The writer's field that a column reads by this name. */
    @Nullable
    FieldDescriptor field(Descriptor type, String name) {
        FieldDescriptor own = type.findFieldByName(name);
        if (own != null || !NAME.matcher(name).matches()) {
            return own;
        }
        return resolved.computeIfAbsent(
                        Map.entry(type, name),
                        unseen -> history.versions(true)
                                .map(version -> messageIn(version, type).map(other -> other.findFieldByName(name)))
                                .filter(Optional::isPresent)
                                .findFirst()
                                .flatMap(named -> named.flatMap(field -> sameIn(type, field))))
                .orElse(null);
    }

    /** Likewise. Kafka Connect, which makes its own schemas, gives no field an alias. */
    Schema.@Nullable Field field(Schema record, String name) {
        Optional<Schema.Field> own = withName(record, name);
        if (own.isPresent() || !NAME.matcher(name).matches() || record.getProp("connect.name") != null) {
            return own.orElse(null);
        }
        return history.versions(candidates == null || candidates.areIn(record))
                .map(version -> recordIn(version, record).flatMap(other -> withName(other, name)))
                .filter(Optional::isPresent)
                .findFirst()
                .flatMap(named -> named.flatMap(field -> namesOf(field)
                        .flatMap(other -> withName(record, other).stream())
                        .findFirst()))
                .orElse(null);
    }

    /** Its own, and those that earlier versions gave its number. */
    Stream<String> namesOf(FieldDescriptor field) {
        Descriptor type = field.getContainingType();
        List<String> names = new ArrayList<>(List.of(field.getName()));
        for (Iterator<WriterSchema> versions = history.versions(true).iterator(); versions.hasNext(); ) {
            WriterSchema version = versions.next();
            messageIn(version, type)
                    .flatMap(other -> sameIn(other, field))
                    .ifPresent(former -> names.add(former.getName()));
            if (messagesOf(version).equals(messagesOf(writer))) {
                break;
            }
        }
        return names.stream().distinct();
    }

    static Stream<String> namesOf(Schema.Field field) {
        return Stream.concat(Stream.of(field.name()), field.aliases().stream());
    }

    /** A column's path, in the writer's own names. */
    String pathIn(Schema schema, String path) {
        Schema parent = AvroRecords.schemaAt(schema, null);
        if (parent.getType() != Schema.Type.RECORD
                || parent.getField(path) != null
                || AvroRecords.schemaAt(parent, path).getType() != Schema.Type.NULL) {
            return path;
        }
        int dot = path.indexOf('.');
        Schema.Field field = field(parent, dot < 0 ? path : path.substring(0, dot));
        if (field == null) {
            return path;
        }
        return dot < 0 ? field.name() : field.name() + "." + pathIn(field.schema(), path.substring(dot + 1));
    }

    private static List<?> messagesOf(WriterSchema schema) {
        return schema instanceof WriterSchema.Protobuf protobuf
                ? protobuf.file().toProto().getMessageTypeList()
                : List.of();
    }

    /** A number that was used again for a value of another encoding is another field. */
    private static Optional<FieldDescriptor> sameIn(Descriptor type, FieldDescriptor field) {
        return Optional.ofNullable(type.findFieldByNumber(field.getNumber()))
                .filter(other ->
                        other.getLiteType().getWireType() == field.getLiteType().getWireType());
    }

    private static Optional<Schema.Field> withName(Schema record, String name) {
        return Optional.ofNullable(record.getField(name))
                .or(() -> record.getFields().stream()
                        .filter(field -> field.aliases().contains(name))
                        .findFirst());
    }

    private static Optional<Descriptor> messageIn(WriterSchema version, Descriptor like) {
        Deque<Descriptor> left = new ArrayDeque<>(
                version instanceof WriterSchema.Protobuf protobuf
                        ? protobuf.file().getMessageTypes()
                        : List.of());
        Set<Descriptor> seen = new HashSet<>();
        while (!left.isEmpty()) {
            Descriptor type = left.remove();
            if (type.getFullName().equals(like.getFullName())) {
                return Optional.of(type);
            }
            if (seen.add(type)) {
                left.addAll(type.getNestedTypes());
                type.getFields().stream()
                        .filter(field -> field.getJavaType() == FieldDescriptor.JavaType.MESSAGE)
                        .forEach(field -> left.add(field.getMessageType()));
            }
        }
        return Optional.empty();
    }

    /** Avro matches records by their unqualified names, and by aliases. */
    private static Optional<Schema> recordIn(WriterSchema version, Schema like) {
        Deque<Schema> left =
                new ArrayDeque<>(version instanceof WriterSchema.Avro avro ? List.of(avro.schema()) : List.of());
        Set<String> seen = new HashSet<>();
        while (!left.isEmpty()) {
            Schema type = left.remove();
            switch (type.getType()) {
                case UNION -> left.addAll(type.getTypes());
                case ARRAY -> left.add(type.getElementType());
                case MAP -> left.add(type.getValueType());
                case RECORD -> {
                    if (type.getName().equals(like.getName())
                            || type.getAliases().contains(like.getFullName())
                            || like.getAliases().contains(type.getFullName())) {
                        return Optional.of(type);
                    }
                    if (seen.add(type.getFullName())) {
                        type.getFields().forEach(field -> left.add(field.schema()));
                    }
                }
                default -> {}
            }
        }
        return Optional.empty();
    }
}
