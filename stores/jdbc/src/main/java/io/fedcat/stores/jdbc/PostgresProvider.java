package io.fedcat.stores.jdbc;

import io.fedcat.stores.Location;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Tenancy;
import io.fedcat.stores.jdbc.postgres.PostgresDatabase;
import io.fedcat.stores.jdbc.postgres.PostgresDialect;

/** Opens the row store at {@code postgresql://HOST:PORT/DATABASE}. */
public final class PostgresProvider implements RowStore.Provider {
    @Override
    public boolean opens(Location location) {
        return location.scheme().equals("postgresql");
    }

    @Override
    public RowStore open(Tenancy tenancy, StoreSettings settings) {
        return new JdbcRowStore(
                tenancy, new PostgresDialect(), setUp -> new PostgresDatabase(tenancy, settings, setUp));
    }

    @Override
    public void probe(Location location, StoreSettings settings) {
        PostgresDatabase.probe(location, settings);
    }
}
