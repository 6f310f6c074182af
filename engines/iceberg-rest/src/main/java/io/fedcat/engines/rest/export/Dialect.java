package io.fedcat.engines.rest.export;

import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.parquet.FileField;
import java.util.Set;

/**
 * What a caller needs that others should not have to wait for. Each dialect has snapshots of its own.
 *
 * @param isPython whether it may be PyIceberg or Polars, which misread files that lack the present schema's fields and types, and a time
 *     under its column's name. See {@link FileField#isStoredUnderAnotherName}. Its snapshots list copies of those.
 * @param readsOnlyPlainVectors whether it may be a Spark whose vectorized reader fails on Parquet's delta encodings
 * @param readsDeletionVectors whether it is known to read Iceberg's format 3. Others get dead rows as position deletes, in format 2.
 * @param mayLackSnappy its snapshots have only {@link ZstandardManifests}
 * @param readsSharedDeletes whether one file of {@link io.fedcat.stores.iceberg.metadata.PositionDeletes} may name several data files. Polars fails on that.
 * @param allowed those for which it is not to be refused
 */
public record Dialect(
        boolean isPython,
        boolean readsOnlyPlainVectors,
        boolean readsDeletionVectors,
        boolean mayLackSnappy,
        boolean readsSharedDeletes,
        Set<PyIcebergFault> allowed) {
    public static final Dialect USUAL = new Dialect(false, false, true, false, true, Set.of());

    /** Corrections alone leave a table in format 2, since some engines read no other although their library does. */
    boolean getsVectorsOf(Table table) {
        return readsDeletionVectors
                && (!table.edits().dead().isEmpty() || table.sources().stream().anyMatch(Source::hasOwnersDeletes));
    }
}
