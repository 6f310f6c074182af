package io.fedcat.stores.jdbc;

import io.fedcat.stores.Location;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Tenancy;

/** Opens the row store in a directory of the local disk. */
public final class SqliteProvider implements RowStore.Provider {
    @Override
    public boolean opens(Location location) {
        return location.isLocal();
    }

    @Override
    public RowStore open(Tenancy tenancy) {
        return new JdbcRowStore(tenancy);
    }
}
