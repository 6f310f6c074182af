package io.fedcat.engines.trino.handles;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Table;
import io.trino.spi.connector.ColumnHandle;

/** A column, by the id that it keeps through renames. The name is for plans to show. */
public record ColumnRef(
        @JsonProperty("id") int id, @JsonProperty("name") String name) implements ColumnHandle {
    public static ColumnRef of(Column column) {
        return new ColumnRef(column.id(), column.name());
    }

    public Column in(Table table) {
        return table.schema().columns().stream()
                .filter(column -> column.id() == id)
                .findAny()
                .orElseThrow();
    }

    @Override
    public String toString() {
        return name;
    }
}
