package io.fedcat.data.row;

import io.fedcat.data.file.DataFile;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import java.util.ArrayList;
import java.util.Iterator;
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

    public static boolean has(Column column) {
        return column.id() >= DataFile.ORIGIN_SOURCE;
    }

    /**
     * Puts these among a batch's columns.
     *
     * @param wanted the batch's columns in their order, with some of these in between
     * @param known false for attached rows, which have no origin
     */
    public static Batch addTo(Batch batch, List<Column> wanted, boolean known) {
        Iterator<BatchColumn> stored = batch.columns().iterator();
        List<BatchColumn> columns = new ArrayList<>();
        for (Column column : wanted) {
            columns.add(
                    !has(column)
                            ? stored.next()
                            : known ? valuesOf(batch, column) : BatchColumn.ofNulls(column.type(), batch.size()));
        }
        return batch.withColumns(columns);
    }

    private static BatchColumn valuesOf(Batch batch, Column column) {
        if (!column.equals(SOURCE)) {
            return batch.columnOf(column.type(), column.equals(LANE) ? batch::originLane : batch::originPosition);
        }
        BatchColumn sources = BatchColumn.of(column.type(), batch.size());
        for (int row = 0; row < batch.size(); row++) {
            sources.set(row, batch.originSource(row));
        }
        return sources;
    }
}
