package io.fedcat.stores.kafka;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.fedcat.stores.propose.DeclaredFields;
import io.fedcat.stores.propose.Shape;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/** The fields of the schemas that records name. */
final class WrittenFields {
    private WrittenFields() {}

    record OfAvro(Schema schema, Renames renames) implements DeclaredFields {
        @Override
        public Map<String, Shape> shapes() {
            return AvroShapes.recordsOf(schema).findAny().isEmpty() ? Map.of() : AvroShapes.fieldsOf(schema);
        }

        @Override
        public Stream<String> otherNames(List<String> path, Collection<String> wanted) {
            return namesIn(schema, path, wanted);
        }

        @Override
        public boolean hasKeysAt(List<String> path) {
            return hasKeysAt(schema, path);
        }

        private static boolean hasKeysAt(Schema type, List<String> path) {
            return switch (type.getType()) {
                case UNION -> type.getTypes().stream().anyMatch(branch -> hasKeysAt(branch, path));
                case MAP -> true;
                case RECORD ->
                    path.isEmpty()
                            || Stream.ofNullable(type.getField(path.get(0)))
                                    .anyMatch(field -> hasKeysAt(field.schema(), path.subList(1, path.size())));
                default -> false;
            };
        }

        private Stream<String> namesIn(Schema type, List<String> path, Collection<String> wanted) {
            return switch (type.getType()) {
                case UNION -> type.getTypes().stream().flatMap(branch -> namesIn(branch, path, wanted));
                case ARRAY -> namesIn(type.getElementType(), path, wanted);
                case MAP -> namesIn(type.getValueType(), path, wanted);
                case RECORD ->
                    Stream.ofNullable(type.getField(path.get(0)))
                            .flatMap(field -> path.size() > 1
                                    ? namesIn(field.schema(), path.subList(1, path.size()), wanted)
                                    : Stream.concat(
                                            Renames.namesOf(field),
                                            wanted.stream().filter(name -> field.equals(renames.field(type, name)))));
                default -> Stream.empty();
            };
        }
    }

    record OfProtobuf(Descriptor message, Renames renames) implements DeclaredFields {
        @Override
        public Map<String, Shape> shapes() {
            return ProtobufShapes.fieldsOf(message);
        }

        @Override
        public boolean hasKeysAt(List<String> path) {
            FieldDescriptor field = fieldAt(path);
            return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                    && !ProtobufValues.isWrapper(field.getMessageType());
        }

        @Override
        public Stream<String> otherNames(List<String> path, Collection<String> wanted) {
            FieldDescriptor field = fieldAt(path);
            return Stream.concat(
                    renames.namesOf(field),
                    wanted.stream().filter(name -> field.equals(renames.field(field.getContainingType(), name))));
        }

        private FieldDescriptor fieldAt(List<String> path) {
            Descriptor type = message;
            for (String name : path.subList(0, path.size() - 1)) {
                FieldDescriptor step = type.findFieldByName(name);
                type = (step.isMapField() ? step.getMessageType().findFieldByNumber(2) : step).getMessageType();
            }
            return type.findFieldByName(path.get(path.size() - 1));
        }
    }
}
