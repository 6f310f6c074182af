package io.fedcat.stores.jdbc.postgres;

import io.fedcat.stores.SharedClients;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.jdbc.sql.Database;
import io.fedcat.stores.location.Address;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.StoreMarker;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A database's {@link StoreMarker}, which is an empty schema. */
public record MarkerSchema(Location location, StoreSettings settings) {
    public StoreMarker leave() {
        return StoreMarker.findOrCreate(
                names().stream(),
                marker -> run(connection -> {
                    Sessions.execute(connection, "CREATE SCHEMA IF NOT EXISTS \"" + marker.name() + "\"");
                    return true;
                }));
    }

    public void require(StoreMarker marker) {
        if (!names().contains(marker.name())) {
            throw marker.missing(location.text(), "the empty schema \"" + marker.name() + "\"");
        }
    }

    private List<String> names() {
        return run(connection -> {
            Sessions.requirePrimary(connection, "");
            List<String> names = new ArrayList<>();
            try (Statement sql = connection.createStatement();
                    ResultSet found = sql.executeQuery(
                            "SELECT nspname FROM pg_namespace WHERE nspname LIKE '" + StoreMarker.PREFIX + "%'")) {
                while (found.next()) {
                    names.add(found.getString(1));
                }
            }
            return names;
        });
    }

    private <T> T run(Database.Query<T> work) {
        Map<String, String> driverSettings = new HashMap<>(settings.at(location));
        driverSettings.remove(WriteChecks.DURABLE_WITHOUT_FSYNC);
        try (SharedClients.Lease<Sessions> sessions = Sessions.lease(Address.of(location, Set.of()), driverSettings)) {
            return sessions.client().run(StoreMarker.PREFIX, work);
        }
    }
}
