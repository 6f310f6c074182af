package io.fedcat.engines.trino.handles;

import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.NestedColumn;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.MapBlockBuilder;
import io.trino.spi.block.RowBlockBuilder;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import java.util.List;

/** Structs, lists and maps as Trino has them. */
final class NestedBlocks {
    private static final TypeOperators OPERATORS = new TypeOperators();

    private NestedBlocks() {}

    static Type typeOf(ColumnType type) {
        if (type instanceof NestedType.ListOf list) {
            return new ArrayType(TrinoTypes.of(list.element()));
        }
        if (type instanceof NestedType.MapOf map) {
            return new MapType(TrinoTypes.of(map.key()), TrinoTypes.of(map.value()), OPERATORS);
        }
        return RowType.from(type.children().stream()
                .map(field -> RowType.field(field.name(), TrinoTypes.of(field.type())))
                .toList());
    }

    static TrinoTypes.Writer writerOf(ColumnType type) {
        List<TrinoTypes.Writer> writers = type.children().stream()
                .map(child -> TrinoTypes.writerOf(child.type()))
                .toList();
        if (type instanceof NestedType.ListOf) {
            return (from, row, to) ->
                    ((ArrayBlockBuilder) to).buildEntry(elements -> write(from, row, writers, List.of(elements)));
        }
        if (type instanceof NestedType.MapOf) {
            return (from, row, to) -> ((MapBlockBuilder) to)
                    .buildEntry((keys, values) -> write(from, row, writers, List.of(keys, values)));
        }
        return (from, row, to) -> ((RowBlockBuilder) to).buildEntry(fields -> write(from, row, writers, fields));
    }

    private static void write(BatchColumn from, int row, List<TrinoTypes.Writer> writers, List<BlockBuilder> children) {
        NestedColumn nested = (NestedColumn) from;
        for (int i = 0; i < writers.size(); i++) {
            for (int entry = nested.firstEntry(row); entry < nested.firstEntry(row + 1); entry++) {
                if (nested.child(i).isNull(entry)) {
                    children.get(i).appendNull();
                } else {
                    writers.get(i).write(nested.child(i), entry, children.get(i));
                }
            }
        }
    }
}
