package io.fedcat.stores.row;

import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.DataFile;
import java.util.List;

/** A row's {@link Origin} as three columns. Their ids are their fields' in every file, and no table's column can have their names. */
public final class OriginColumns {
    public static final Column SOURCE =
            new Column(DataFile.ORIGIN_SOURCE, "origin-source", ColumnType.of(ColumnType.Kind.STRING), false);
    public static final Column LANE =
            new Column(DataFile.ORIGIN_LANE, "origin-lane", ColumnType.of(ColumnType.Kind.INT), false);
    public static final Column POSITION =
            new Column(DataFile.ORIGIN_POSITION, "origin-position", ColumnType.of(ColumnType.Kind.LONG), false);
    public static final List<Column> ALL = List.of(SOURCE, LANE, POSITION);

    private OriginColumns() {}
}
