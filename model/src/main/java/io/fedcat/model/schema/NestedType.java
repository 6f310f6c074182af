package io.fedcat.model.schema;

import static java.util.stream.Collectors.joining;

import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.ColumnType.Kind;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** A type whose values consist of other values. Each part has an id, by which all of a table's own files know it. */
public sealed interface NestedType extends ColumnType {
    /** A table's inner fields have ids above this one, which no column's field in a file store of its own reaches. */
    int FIRST_ID = 1_700_000_000;

    /** The ids above this one are those of origins. */
    int LAST_ID = 2_000_000_000;

    /** A struct's field, a list's {@code element}, or a map's {@code key} or {@code value}. */
    record Child(int id, String name, ColumnType type) {
        public Child {
            Limits.identifier("a field name", name);
        }
    }

    @Override
    default Kind kind() {
        return Kind.NESTED;
    }

    /** The same shape with other children. */
    NestedType with(List<Child> others);

    /** A wider type has more fields at the ends of some of its structs, and differs in nothing else but its ids. */
    @Override
    default boolean widensTo(ColumnType wider) {
        return isStartOf(this, wider)
                && descendants().count() < wider.descendants().count();
    }

    /**
     * This type with one more field in a struct. Its id is still to be given.
     *
     * @param path the names of the structs' fields that lead to it, and its own. Lists and maps on the way need no name.
     */
    static ColumnType withField(ColumnType type, List<String> path, ColumnType added) {
        if (!(type instanceof NestedType nested)) {
            throw ErrorCode.MALFORMED.exception("expected a struct for the field '%s'; found %s", path.get(0), type);
        }
        List<Child> children = new ArrayList<>(type.children());
        boolean isStruct = type instanceof Struct;
        if (isStruct && path.size() == 1) {
            children.add(new Child(0, path.get(0), added));
            return nested.with(children);
        }
        int place = !isStruct
                ? children.size() - 1
                : IntStream.range(0, children.size())
                        .filter(i -> children.get(i).name().equalsIgnoreCase(path.get(0)))
                        .findAny()
                        .orElseThrow(() -> ErrorCode.UNKNOWN_COLUMN.exception(
                                "expected a field of %.1000s; found '%s'", type, path.get(0)));
        Child child = children.get(place);
        children.set(
                place,
                new Child(
                        child.id(),
                        child.name(),
                        withField(child.type(), isStruct ? path.subList(1, path.size()) : path, added)));
        return nested.with(children);
    }

    /** This type with these ids, in the order of its {@link #descendants}. */
    default NestedType withIds(Iterator<Integer> ids) {
        List<Child> others = new ArrayList<>();
        for (Child child : children()) {
            others.add(new Child(
                    ids.next(),
                    child.name(),
                    child.type() instanceof NestedType inner ? inner.withIds(ids) : child.type()));
        }
        return with(others);
    }

    /** A {@linkplain #widensTo wider} type, in which this one's fields keep their ids, and the others get new ones. */
    default NestedType widenedTo(ColumnType wider, IntSupplier ids) {
        List<Child> all = new ArrayList<>();
        for (Child child : wider.children()) {
            if (all.size() >= children().size()) {
                all.add(new Child(ids.getAsInt(), child.name(), child.type().numbered(ids)));
                continue;
            }
            Child own = children().get(all.size());
            all.add(
                    own.type() instanceof NestedType inner
                            ? new Child(own.id(), own.name(), inner.widenedTo(child.type(), ids))
                            : own);
        }
        return with(all);
    }

    private static boolean isStartOf(ColumnType type, ColumnType other) {
        if (type instanceof ScalarType) {
            return type.equals(other);
        }
        List<Child> own = type.children();
        List<Child> theirs = other.children();
        return type.getClass() == other.getClass()
                && own.size() <= theirs.size()
                && IntStream.range(0, own.size())
                        .allMatch(i -> own.get(i).name().equals(theirs.get(i).name())
                                && isStartOf(own.get(i).type(), theirs.get(i).type()));
    }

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
        public Struct with(List<Child> others) {
            return new Struct(others);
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
        public ListOf with(List<Child> others) {
            return new ListOf(others.get(0).id(), others.get(0).type());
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
        public MapOf {
            if (key.kind() == Kind.FLOAT || key.kind() == Kind.DOUBLE) {
                throw ErrorCode.MALFORMED.exception(
                        "expected a map whose keys all engines tell apart alike; found keys of the type %s. Use a decimal",
                        key);
            }
        }

        @Override
        public List<Child> children() {
            return List.of(new Child(keyId, "key", key), new Child(valueId, "value", value));
        }

        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.map(this);
        }

        @Override
        public MapOf with(List<Child> others) {
            return new MapOf(
                    others.get(0).id(),
                    ScalarType.require(others.get(0).type()),
                    others.get(1).id(),
                    others.get(1).type());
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
