package io.fedcat.catalog;

import io.fedcat.catalog.access.Access;
import io.fedcat.catalog.tables.FoundTable;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.report.Clock;
import io.fedcat.model.table.CatalogTag;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node needs of one version of the catalog in order to authorize and serve cuts. A voter has the whole {@link
 * Catalog}, and a read replica has a {@link CachedCatalog}. Reads throw {@link CatalogException}.
 */
public sealed interface CatalogView permits Catalog, CachedCatalog {
    /** Its id is {@code NONE} until the first tick. */
    CatalogTag tag();

    long version();

    Clock clock();

    FormatLevel level();

    Access access();

    /** Whether {@link #find} and {@link #cut} may be asked about this name. */
    boolean covers(TableName name);

    /** The table as it is now, or null if there is none. A packed one is built anew for each call. */
    @Nullable
    Table find(TableName name);

    /** The same table in the form in which it is kept, from which a cut is quickest to serve. */
    default @Nullable FoundTable lookUp(TableName name) {
        Table table = find(name);
        return table == null ? null : () -> table;
    }

    /** Brings what cuts of these tables need into the processor's cache, side by side. The caller must keep the meaningless result. */
    default long prefetchCuts(List<TableName> names) {
        return 0;
    }

    Cut cut(List<TableName> names);

    /** Fails if a restore has lost that version, so that a client which holds it learns that its table went back. */
    void requireNotLost(long version);
}
