package io.fedcat.stores.iceberg;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.iceberg.parquet.FileField;

/**
 * What a caller needs that others should not have to wait for. Each dialect has snapshots of its own.
 *
 * @param mayBePolars its snapshots list copies of the files that have a time under its column's name. See {@link
 *     FileField#isStoredUnderAnotherName}. So they do of attached files with a decimal that is narrower than its column.
 * @param readsOnlyPlainVectors whether it may be a Spark whose vectorized reader fails on Parquet's delta encodings
 * @param readsDeletionVectors whether it is known to read Iceberg's format 3. Others get dead rows as position deletes, in format 2.
 * @param mayLackSnappy its snapshots have only {@link ZstandardManifests}
 * @param readsSharedDeletes whether one file of {@link PositionDeletes} may name several data files. Polars fails on that.
 */
public record Dialect(
        boolean mayBePolars,
        boolean readsOnlyPlainVectors,
        boolean readsDeletionVectors,
        boolean mayLackSnappy,
        boolean readsSharedDeletes) {
    public static final Dialect USUAL = new Dialect(false, false, true, false, true);

    /** Without what makes no difference for this table. */
    public Dialect forTable(Table table) {
        return new Dialect(
                mayBePolars
                        && (has(table, ColumnType.Kind.TIME)
                                || (has(table, ColumnType.Kind.DECIMAL) && hasAttachedFiles(table))),
                readsOnlyPlainVectors,
                readsDeletionVectors,
                mayLackSnappy,
                readsSharedDeletes);
    }

    private static boolean has(Table table, ColumnType.Kind kind) {
        return table.schema().columns().stream()
                .anyMatch(column -> column.type().kind() == kind);
    }

    private static boolean hasAttachedFiles(Table table) {
        return table.sources().stream().anyMatch(Source::showsAttachedTable);
    }
}
