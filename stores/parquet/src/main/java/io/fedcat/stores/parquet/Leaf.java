package io.fedcat.stores.parquet;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A scalar field at any depth, for which each row group has a chunk. Every field is optional, but for a map's keys.
 *
 * @param column the place of the field at the top that it is or lies in
 * @param steps the child to take at each depth below that
 * @param maxDefinition the level of a value that is not null
 */
record Leaf(FileField field, int column, List<Integer> steps, List<String> path, int maxDefinition, int maxRepetition) {
    /** In the order of a row group's chunks. */
    static List<Leaf> of(List<FileField> fields) {
        List<Leaf> leaves = new ArrayList<>();
        for (int column = 0; column < fields.size(); column++) {
            FileField field = fields.get(column);
            new Leaf(field, column, List.of(), List.of(field.nameInFiles()), 1, 0).descend(leaves);
        }
        return leaves;
    }

    boolean isInner() {
        return !steps.isEmpty();
    }

    /** Stock engines would take the statistics of a list's elements for those of rows. */
    boolean hasRange() {
        return !isInner() && IcebergTypes.hasRange(field.type());
    }

    /** By how much the definition level of a child that is not null exceeds its parent's. */
    static int definitionStep(ColumnType parent, int child) {
        return (repeats(parent) ? 1 : 0) + (isKey(parent, child) ? 0 : 1);
    }

    static boolean repeats(ColumnType parent) {
        return !(parent instanceof NestedType.Struct);
    }

    static boolean isKey(ColumnType parent, int child) {
        return parent instanceof NestedType.MapOf && child == 0;
    }

    /** Of the repeated group that lies between a list or a map and its children. */
    static String groupName(ColumnType parent) {
        return parent instanceof NestedType.MapOf ? "key_value" : "list";
    }

    private void descend(List<Leaf> leaves) {
        ColumnType type = field.type();
        if (type.children().isEmpty()) {
            leaves.add(this);
        }
        for (int i = 0; i < type.children().size(); i++) {
            NestedType.Child child = type.children().get(i);
            new Leaf(
                            new FileField(child.id(), field.name() + "." + child.name(), child.type()),
                            column,
                            plus(steps, i),
                            plus(repeats(type) ? plus(path, groupName(type)) : path, child.name()),
                            maxDefinition + definitionStep(type, i),
                            maxRepetition + (repeats(type) ? 1 : 0))
                    .descend(leaves);
        }
    }

    private static <T> List<T> plus(List<T> list, T last) {
        return Stream.concat(list.stream(), Stream.of(last)).toList();
    }
}
