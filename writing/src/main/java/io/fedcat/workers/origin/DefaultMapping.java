package io.fedcat.workers.origin;

import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.List;

/** The catalog forgets the mapping of a source that has been detached. */
public final class DefaultMapping {
    private DefaultMapping() {}

    public static List<Field> of(Table table, SourceKind kind) {
        return table.schema().columns().stream()
                .map(column -> new Field(column.id(), Source.freshField(kind, 0, column), 0, true))
                .toList();
    }
}
