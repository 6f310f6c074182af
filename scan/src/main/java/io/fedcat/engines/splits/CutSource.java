package io.fedcat.engines.splits;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.TableName;
import java.util.List;

/** Where a query gets its one cut. */
@FunctionalInterface
public interface CutSource {
    /**
     * One cut of all these tables.
     *
     * @throws CatalogException if the catalog refuses, or has no majority
     */
    HeldCut take(List<TableName> tables);

    /** The newest version. It costs the catalog no write, unless the query lasts for half of the cut's pin. */
    static CutSource newest(FedcatClient client) {
        return tables -> PinKeeper.newest(client, tables, PinKeeper.TTL);
    }

    /** Any version from the horizon on. */
    static CutSource at(FedcatClient client, long version) {
        return tables -> PinKeeper.at(client, version, tables, PinKeeper.TTL);
    }

    /** A cut that was taken earlier. It needs no catalog, and keeping it pinned is up to the caller. */
    static CutSource of(Cut cut) {
        return tables -> new HeldCut(cut, () -> {});
    }
}
