package io.fedcat.stores.iceberg;

import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.ExistingTable;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Location;
import io.fedcat.stores.Tenancy;

/** Opens an Iceberg table in a directory of the local disk. */
public final class IcebergProvider implements FileStore.Provider {
    @Override
    public boolean opens(Location location) {
        return location.isLocal();
    }

    @Override
    public FileStore open(Tenancy tenancy, StoreSettings settings) {
        return new IcebergStore(tenancy, new LocalFileIO());
    }

    @Override
    public ExistingTable inspect(Location metadata, StoreSettings settings) {
        return new Inspection(new LocalFileIO()).of(metadata.path().toString());
    }
}
