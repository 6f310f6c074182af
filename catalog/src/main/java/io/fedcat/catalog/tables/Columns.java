package io.fedcat.catalog.tables;

import io.fedcat.model.codec.PackedList;
import io.fedcat.model.schema.Column;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds a column without reading the others. */
public final class Columns {
    private static final Function<List<Column>, NameHashes> NAMES = Columns::namesOf;

    private Columns() {}

    /** The column of this name in any case, if there is one, among a few others. */
    public static Stream<Column> perhapsNamed(List<Column> columns, String name) {
        int hash = NameHashes.of(name);
        return PackedList.of(Column.PACKING, columns).itemsWhere(NAMES, names -> names.has(hash));
    }

    private static NameHashes namesOf(List<Column> columns) {
        return new NameHashes(columns.stream().map(Column::name));
    }
}
