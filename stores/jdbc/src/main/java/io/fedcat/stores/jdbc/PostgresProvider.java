package io.fedcat.stores.jdbc;

import io.fedcat.stores.RowStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.jdbc.postgres.MarkerSchema;
import io.fedcat.stores.jdbc.postgres.PostgresDatabase;
import io.fedcat.stores.jdbc.postgres.PostgresDialect;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.StoreMarker;
import io.fedcat.stores.location.Tenancy;
import java.util.Optional;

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

    @Override
    public Optional<String> mark(Location location, StoreSettings settings) {
        return Optional.of(new MarkerSchema(location, settings).leave().uuid());
    }

    @Override
    public void requireMarker(Location location, StoreMarker marker, StoreSettings settings) {
        new MarkerSchema(location, settings).require(marker);
    }
}
