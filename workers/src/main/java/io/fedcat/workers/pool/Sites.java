package io.fedcat.workers.pool;

import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.location.Location;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tables whose stores are on the same servers share their connections, and their waits. */
final class Sites {
    private Sites() {}

    /** A name for the servers of a table's stores, or null if those are all local. */
    static @Nullable String of(Table table) {
        String servers = table.sources().stream()
                .map(Source::location)
                .filter(location -> !new Location(location).isLocal())
                .map(Sites::serverOf)
                .distinct()
                .sorted()
                .collect(Collectors.joining(" "));
        return servers.isEmpty() ? null : servers.intern();
    }

    private static String serverOf(String location) {
        int path = location.indexOf('/', location.indexOf("://") + "://".length());
        return path < 0 ? location : location.substring(0, path);
    }
}
