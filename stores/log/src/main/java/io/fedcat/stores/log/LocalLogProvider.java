package io.fedcat.stores.log;

import io.fedcat.data.disk.Disk;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.Tenancy;
import java.util.Optional;

/** Opens the log in a directory of the local disk. */
public final class LocalLogProvider implements LogStore.Provider {
    private static final long SEGMENT_BYTES = 8 << 20;

    @Override
    public boolean opens(Location location) {
        return location.isLocal();
    }

    @Override
    public LogStore open(Tenancy tenancy, StoreSettings settings) {
        Disk.requireLocal(tenancy.location().path());
        return new LocalLog(tenancy, SEGMENT_BYTES);
    }

    @Override
    public void probe(Location location, StoreSettings settings) {
        Disk.requireLocal(location.path());
        Disk.requireWritable(location.path());
    }

    @Override
    public Optional<String> mark(Location location, StoreSettings settings) {
        IdentityFile identity = new IdentityFile(location.path());
        identity.create();
        return Optional.ofNullable(identity.read());
    }
}
