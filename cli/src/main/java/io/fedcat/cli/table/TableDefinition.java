package io.fedcat.cli.table;

import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.LayoutSpec;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What {@code table create} and {@code apply} read. */
record TableDefinition(
        TableName table,
        List<ColumnSpec> columns,
        @Omittable List<SourceSpec> sources,
        @Omittable @Nullable UpsertSpec upsert,
        @Omittable List<String> partitionBy,
        @Omittable List<String> sortBy) {

    /** Without attached Iceberg tables, which have a command of their own, and without the fields that fedcat chose in its own stores. */
    static TableDefinition of(Table table) {
        Schema schema = table.schema();
        Upsert keyed = schema.upsert();
        LayoutSpec layout = LayoutSpec.of(schema);
        return new TableDefinition(
                table.name(),
                schema.columns().stream()
                        .map(column -> new ColumnSpec(column.name(), column.type(), column.key()))
                        .toList(),
                table.sources().stream()
                        .filter(source -> !source.showsAttachedTable())
                        .map(source -> specOf(schema, source))
                        .toList(),
                keyed == null
                        ? null
                        : new UpsertSpec(
                                schema.orderColumns().stream().map(Column::name).toList(),
                                keyed.format(),
                                keyed.rememberDeletes(),
                                keyed.nulls()),
                layout.partitionBy(),
                layout.sortBy());
    }

    private static SourceSpec specOf(Schema schema, Source source) {
        Map<String, String> exceptions = new HashMap<>();
        for (int i = 0; source.kind() == SourceKind.LOG && i < schema.columns().size(); i++) {
            String column = schema.columns().get(i).name();
            String field = source.mapping().get(i).name();
            if (!field.equals(schema.recordFormat().pathOf(column))) {
                exceptions.put(column, field);
            }
        }
        NewFields fields = source.newFields();
        return new SourceSpec(
                source.name(),
                source.kind(),
                source.location(),
                source.kind() == SourceKind.FILES ? 0 : source.lanes().count(),
                LaneVector.EMPTY,
                null,
                0,
                exceptions,
                null,
                source.move(),
                source.badRecords(),
                fields == null ? null : fields.policy(),
                fields == null ? List.of() : fields.known());
    }
}
