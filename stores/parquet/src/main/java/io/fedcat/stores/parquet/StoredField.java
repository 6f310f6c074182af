package io.fedcat.stores.parquet;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.ScalarType;
import java.sql.Array;
import java.sql.Blob;
import java.sql.SQLException;
import java.sql.Struct;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** A field of any writer's Parquet schema, with all that lies in it. */
record StoredField(SchemaElement element, List<StoredField> children) {
    /** A list or a map takes two levels of a schema. */
    private static final int MAX_DEPTH = 66;

    /** The fields at the top. */
    static List<StoredField> of(FileMetaData footer) {
        return next(footer.getSchema().iterator(), 0).children();
    }

    private static StoredField next(Iterator<SchemaElement> elements, int depth) {
        if (!elements.hasNext() || depth > MAX_DEPTH) {
            throw new StoreException(
                    "expected a whole Parquet schema of at most %d levels; found another".formatted(MAX_DEPTH));
        }
        SchemaElement element = elements.next();
        List<StoredField> children = new ArrayList<>();
        while (children.size() < element.getNum_children()) {
            children.add(next(elements, depth + 1));
        }
        return new StoredField(element, children);
    }

    /** The type of a field that fedcat wrote. */
    ColumnType type() {
        if (children.isEmpty()) {
            return new PhysicalValues(element).type();
        }
        if (!isListOrMap()) {
            return new NestedType.Struct(
                    children.stream().map(StoredField::asChild).toList());
        }
        List<NestedType.Child> inner =
                children.get(0).children.stream().map(StoredField::asChild).toList();
        NestedType.Child first = inner.get(0);
        return inner.size() == 1
                ? new NestedType.ListOf(first.id(), first.type())
                : new NestedType.MapOf(
                        first.id(),
                        ScalarType.require(first.type()),
                        inner.get(1).id(),
                        inner.get(1).type());
    }

    /**
     * Adds this field to a schema in which no name or annotation can mislead a reader. Each repeated field becomes a list in the
     * standard form, and every other group a struct. That changes no level.
     */
    void addBare(List<SchemaElement> schema) {
        SchemaElement bare = element.deepCopy().setName("c" + schema.size());
        bare.unsetLogicalType();
        bare.unsetConverted_type();
        if (!children.isEmpty()) {
            bare.unsetType();
        }
        if (isRepeated()) {
            schema.add(new SchemaElement(bare.getName())
                    .setRepetition_type(FieldRepetitionType.REQUIRED)
                    .setConverted_type(ConvertedType.LIST)
                    .setNum_children(1));
            schema.add(new SchemaElement("list")
                    .setRepetition_type(FieldRepetitionType.REPEATED)
                    .setNum_children(1));
            bare.setRepetition_type(FieldRepetitionType.REQUIRED);
        }
        schema.add(bare);
        children.forEach(child -> child.addBare(schema));
    }

    /** Gives a value that DuckDB has read under the {@linkplain #addBare bare} schema its meaning. A map is a list of keys and values. */
    @Nullable
    Object valueOf(@Nullable Object stored) throws SQLException {
        if (!(stored instanceof Array repeated)) {
            return single(stored);
        }
        List<@Nullable Object> values = new ArrayList<>();
        for (Object each : (Object[]) repeated.getArray()) {
            values.add(single(each));
        }
        return values;
    }

    private @Nullable Object single(@Nullable Object stored) throws SQLException {
        if (stored == null) {
            return null;
        }
        if (!(stored instanceof Struct group)) {
            return new PhysicalValues(element)
                    .valueOf(stored instanceof Blob blob ? blob.getBytes(1, (int) blob.length()) : stored);
        }
        Object[] values = group.getAttributes();
        if (isListOrMap()) {
            return children.get(0).entriesOf(values[0], this);
        }
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        for (int i = 0; i < values.length; i++) {
            fields.put(children.get(i).element.getName(), children.get(i).valueOf(values[i]));
        }
        if (fields.size() < values.length) {
            throw new StoreException("expected each field of '%s' to have a name of its own; found one twice"
                    .formatted(element.getName()));
        }
        return fields;
    }

    /** For the repeated field of a list or a map, by Parquet's rules for the forms that older writers gave them. */
    private List<?> entriesOf(Object stored, StoredField parent) throws SQLException {
        List<?> entries = valueOf(stored) instanceof List<?> some ? some : List.of();
        if (!parent.isList() && children.size() == 2) {
            return entries.stream()
                    .map(entry -> {
                        Iterator<?> both = ((Map<?, ?>) entry).values().iterator();
                        Map<String, @Nullable Object> pair = new LinkedHashMap<>();
                        pair.put("key", both.next());
                        pair.put("value", both.next());
                        return pair;
                    })
                    .toList();
        }
        return wrapsElementOf(parent)
                ? entries.stream()
                        .map(entry -> ((Map<?, ?>) entry).values().iterator().next())
                        .toList()
                : entries;
    }

    /** Each begins with this field's name. */
    Stream<List<String>> pathsOfLeaves() {
        Stream<List<String>> below = children.isEmpty() && element.isSetType()
                ? Stream.of(List.of())
                : children.stream().flatMap(StoredField::pathsOfLeaves);
        return below.map(path ->
                Stream.concat(Stream.of(element.getName()), path.stream()).toList());
    }

    boolean wrapsElementOf(StoredField list) {
        return children.size() == 1
                && !children.get(0).isRepeated()
                && !List.of("array", list.element.getName() + "_tuple").contains(element.getName());
    }

    private NestedType.Child asChild() {
        return new NestedType.Child(element.getField_id(), element.getName(), type());
    }

    boolean isRepeated() {
        return element.getRepetition_type() == FieldRepetitionType.REPEATED;
    }

    boolean isList() {
        return element.getConverted_type() == ConvertedType.LIST
                || (element.isSetLogicalType() && element.getLogicalType().isSetLIST());
    }

    boolean isListOrMap() {
        boolean isMap = element.getConverted_type() == ConvertedType.MAP
                || element.getConverted_type() == ConvertedType.MAP_KEY_VALUE
                || (element.isSetLogicalType() && element.getLogicalType().isSetMAP());
        return (isList() || isMap) && children.size() == 1 && children.get(0).isRepeated();
    }
}
