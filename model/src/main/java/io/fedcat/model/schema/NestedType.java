package io.fedcat.model.schema;

import static java.util.stream.Collectors.joining;

import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;

/** A type whose values consist of other values. Each part has an id, by which files would know it. */
public sealed interface NestedType extends ColumnType {
    /** A struct's field, a list's {@code element}, or a map's {@code key} or {@code value}. */
    record Child(int id, String name, ColumnType type) {
        public Child {
            Limits.identifier("a field name", name);
        }
    }

    List<Child> children();

    /** Its fields' names differ in more than case, as those of columns do. */
    record Struct(List<Child> children) implements NestedType {
        public Struct {
            children = Limits.some("fields in a struct", children, Limits.COLUMNS_PER_TABLE);
            Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
            for (Child field : children) {
                if (!names.add(field.name())) {
                    throw ErrorCode.MALFORMED.exception(
                            "expected each field of a struct once; found '%s' again", field.name());
                }
            }
        }

        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.struct(this);
        }

        @Override
        public Struct numbered(IntSupplier ids) {
            int[] own = children.stream().mapToInt(field -> ids.getAsInt()).toArray();
            List<Child> numbered = new ArrayList<>();
            for (Child field : children) {
                numbered.add(new Child(
                        own[numbered.size()], field.name(), field.type().numbered(ids)));
            }
            return new Struct(numbered);
        }

        @Override
        public String toString() {
            return children.stream()
                    .map(field -> field.name() + ": " + field.type())
                    .collect(joining(", ", "struct<", ">"));
        }
    }

    record ListOf(int elementId, ColumnType element) implements NestedType {
        @Override
        public List<Child> children() {
            return List.of(new Child(elementId, "element", element));
        }

        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.list(this);
        }

        @Override
        public ListOf numbered(IntSupplier ids) {
            return new ListOf(ids.getAsInt(), element.numbered(ids));
        }

        @Override
        public String toString() {
            return "list<" + element + ">";
        }
    }

    /** Its keys are scalar, since neither JSON nor Avro has others. */
    record MapOf(int keyId, ScalarType key, int valueId, ColumnType value) implements NestedType {
        @Override
        public List<Child> children() {
            return List.of(new Child(keyId, "key", key), new Child(valueId, "value", value));
        }

        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.map(this);
        }

        @Override
        public MapOf numbered(IntSupplier ids) {
            return new MapOf(ids.getAsInt(), key, ids.getAsInt(), value.numbered(ids));
        }

        @Override
        public String toString() {
            return "map<" + key + ", " + value + ">";
        }
    }
}
