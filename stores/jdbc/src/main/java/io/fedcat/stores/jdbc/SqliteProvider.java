package io.fedcat.stores.jdbc;

import io.fedcat.data.disk.Disk;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.jdbc.sqlite.SqliteDatabase;
import io.fedcat.stores.jdbc.sqlite.SqliteDialect;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.StoreMarker;
import io.fedcat.stores.location.Tenancy;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Optional;
import org.sqlite.SQLiteConfig;

/** Opens the row store in a directory of the local disk. */
public final class SqliteProvider implements RowStore.Provider {
    @Override
    public boolean opens(Location location) {
        return location.isLocal();
    }

    @Override
    public void loadLibraries() throws SQLException {
        new SQLiteConfig().createConnection("jdbc:sqlite::memory:").close();
    }

    @Override
    public RowStore open(Tenancy tenancy, StoreSettings settings) {
        Path home = tenancy.location().path().resolve(tenancy.directoryName());
        Disk.requireLocal(home);
        return new JdbcRowStore(tenancy, new SqliteDialect(), setUp -> new SqliteDatabase(home, setUp));
    }

    @Override
    public void probe(Location location, StoreSettings settings) {
        Disk.requireLocal(location.path());
        Disk.requireWritable(location.path());
    }

    @Override
    public Optional<String> mark(Location location, StoreSettings settings) {
        return Optional.of(StoreMarker.leaveIn(location.path()).uuid());
    }

    @Override
    public void requireMarker(Location location, StoreMarker marker, StoreSettings settings) {
        marker.requireIn(location.path());
    }
}
