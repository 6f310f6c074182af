package io.fedcat.stores.iceberg.parquet;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.stores.attach.ManifestListPointer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.parquet.format.SchemaElement;

/** Judges another writer's group for a nested column. DuckDB reads it, and finds a struct's fields by their names, in any case. */
final class NestedFit {
    private final Map<List<String>, Integer> ids = new HashMap<>();
    private final Predicate<List<String>> isDropped;

    /** @param isDropped whether the owner no longer has the inner field at a path */
    NestedFit(Predicate<List<String>> isDropped) {
        this.isDropped = isDropped;
    }

    /** Of the inner fields that were met, by their paths as Iceberg names them. It is negative for a field that has none. */
    Map<List<String>, Integer> ids() {
        return ids;
    }

    /** Whether the field can be read as the type. It annotates the scalars inside as the type has them. */
    boolean mend(StoredField stored, ColumnType type, List<String> path) {
        if (stored.isRepeated()) {
            return false;
        }
        if (type instanceof ScalarType) {
            return stored.children().isEmpty() && mendScalar(stored.element(), type);
        }
        boolean isStruct = type instanceof NestedType.Struct;
        if (stored.isListOrMap() ? isStruct || stored.isList() != (type instanceof NestedType.ListOf) : !isStruct) {
            return false;
        }
        List<StoredField> inner =
                isStruct ? stored.children() : stored.children().get(0).children();
        if (!isStruct
                && (inner.size() != type.children().size()
                        || (stored.isList() && !stored.children().get(0).wrapsElementOf(stored)))) {
            return false;
        }
        if (!isStruct) {
            // DuckDB would take this id for that of the list or the map, and read the column as null.
            stored.children().get(0).element().unsetField_id();
        }
        int matched = 0;
        for (int i = 0; i < inner.size(); i++) {
            SchemaElement element = inner.get(i).element();
            String name = isStruct ? element.getName() : type.children().get(i).name();
            List<String> own = Stream.concat(path.stream(), Stream.of(name)).toList();
            if (isDropped.test(own)) {
                // No struct of a table has such a name, so this one reads as null.
                element.setName("dropped:" + i);
                continue;
            }
            ids.put(
                    own,
                    element.getField_id() < MendedFooter.FIRST_SPARE_ID
                            ? element.getField_id()
                            : ManifestListPointer.NO_FIELD);
            for (NestedType.Child child : type.children()) {
                if (child.name().equalsIgnoreCase(name)) {
                    matched++;
                    if (!mend(inner.get(i), child.type(), own)) {
                        return false;
                    }
                }
            }
        }
        return matched > 0;
    }

    private static boolean mendScalar(SchemaElement element, ColumnType type) {
        StoredType.Fit fit = StoredType.of(element.deepCopy()).fit(type);
        if (fit == StoredType.Fit.RELABELLED) {
            StoredType.of(element).relabel(new FileField(element.getField_id(), element.getName(), type));
        }
        return fit != StoredType.Fit.NONE && fit != StoredType.Fit.NANOS;
    }
}
