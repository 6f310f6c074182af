package io.fedcat.stores.parquet;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.stores.attach.FieldNotes;
import io.fedcat.stores.attach.ManifestListPointer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Judges another writer's group for a nested column. DuckDB finds a struct's fields by name, so each gets the one that its id has in the table. */
final class NestedFit {
    /** With this begins the name of each inner field that no column reads. */
    static final String UNREAD = "unread:";

    private final Map<List<String>, Integer> ids = new HashMap<>();
    private final Set<Integer> lacking;
    private final FieldNotes notes;
    private final Map<Integer, String> names;
    private final int top;

    NestedFit(FieldNotes notes, int top) {
        this.notes = notes;
        this.names = notes.namesIn(top);
        this.lacking = new HashSet<>(notes.defaultsIn(top));
        this.top = top;
        lacking.remove(top);
    }

    /** Of the inner fields that were met, by their paths as Iceberg names them. It is negative for a field that has none. */
    Map<List<String>, Integer> ids() {
        return ids;
    }

    /** Whether the type may have a field that the file lacks, and that has an initial default. */
    boolean lacksDefaultOf(ColumnType type) {
        return lacking.stream()
                .anyMatch(id -> names.isEmpty()
                        || type.descendants().anyMatch(child -> child.name().equalsIgnoreCase(names.get(id))));
    }

    /** It is empty unless the field can be read as the type. It names and annotates what lies inside as the type has it. */
    Optional<StoredShape> mend(StoredField stored, ColumnType type, List<String> path) {
        if (stored.isRepeated() || stored.children().isEmpty() != (type instanceof ScalarType)) {
            return Optional.empty();
        }
        if (type instanceof ScalarType) {
            return mendScalar(stored.element(), type);
        }
        boolean isStruct = type instanceof NestedType.Struct;
        if (stored.isListOrMap() ? isStruct || stored.isList() != (type instanceof NestedType.ListOf) : !isStruct) {
            return Optional.empty();
        }
        List<StoredField> inner =
                isStruct ? stored.children() : stored.children().get(0).children();
        if (!isStruct
                && (inner.size() != type.children().size()
                        || (stored.isList() && !stored.children().get(0).wrapsElementOf(stored)))) {
            return Optional.empty();
        }
        if (!isStruct) {
            // DuckDB would take this id for that of the list or the map, and read the column as null.
            stored.children().get(0).element().unsetField_id();
        }
        Map<NestedType.Child, StoredShape> parts = new HashMap<>();
        for (int i = 0; i < inner.size(); i++) {
            SchemaElement element = inner.get(i).element();
            List<String> own = Stream.concat(
                            path.stream(),
                            Stream.of(
                                    isStruct
                                            ? element.getName()
                                            : type.children().get(i).name()))
                    .toList();
            Integer id = meet(element, own);
            if (id == null && isStruct && !names.isEmpty()) {
                return Optional.empty();
            }
            Optional<NestedType.Child> child = isStruct
                    ? childFor(id, own, type)
                    : Optional.of(type.children().get(i));
            if (isStruct) {
                // No struct of a table has such a name.
                element.setName(child.map(NestedType.Child::name).orElse(UNREAD + i));
            }
            if (child.isPresent()) {
                Optional<StoredShape> part = mend(inner.get(i), child.get().type(), own);
                if (part.isEmpty() || parts.put(child.get(), part.get()) != null) {
                    return Optional.empty();
                }
            }
        }
        if (parts.isEmpty()) {
            inner.get(0).element().setName(StoredShape.WITNESS);
            return Optional.of(StoredShape.ofNulls(type));
        }
        return Optional.of(StoredShape.of(
                type,
                type.children().stream()
                        .map(child -> parts.getOrDefault(child, StoredShape.plain(child.type())))
                        .toList()));
    }

    /** Gives its id in the owner's table, if that is known. */
    private @Nullable Integer meet(SchemaElement element, List<String> path) {
        boolean hasId = element.getField_id() < MendedFooter.FIRST_SPARE_ID;
        ids.put(path, hasId ? element.getField_id() : ManifestListPointer.NO_FIELD);
        Integer id =
                hasId ? Integer.valueOf(element.getField_id()) : notes.ids().get(FieldNotes.keyOfStored(path));
        lacking.remove(id);
        return id;
    }

    private Optional<NestedType.Child> childFor(@Nullable Integer id, List<String> path, ColumnType struct) {
        String name = !names.isEmpty() || notes.ids().containsKey(FieldNotes.keyOfMisleading(top, path))
                ? names.get(id)
                : path.get(path.size() - 1);
        return struct.children().stream()
                .filter(child -> child.name().equalsIgnoreCase(name))
                .findAny();
    }

    private static Optional<StoredShape> mendScalar(SchemaElement element, ColumnType type) {
        StoredType.Fit fit = StoredType.of(element.deepCopy()).fit(type);
        if (fit == StoredType.Fit.RELABELLED) {
            StoredType.of(element).relabel(new FileField(element.getField_id(), element.getName(), type));
        } else if (fit == StoredType.Fit.NANOS) {
            StoredType.of(element).removeLabel();
            return Optional.of(StoredShape.inNanos(type));
        }
        return Optional.of(StoredShape.plain(type)).filter(any -> fit != StoredType.Fit.NONE);
    }
}
