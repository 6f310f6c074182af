package io.fedcat.engines.flight.server;

import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Location;
import io.fedcat.stores.StoreSettings;
import java.util.List;

/**
 * Where the sources of each namespace's tables may be. The server reads stores with its own access, and whoever may create a table
 * may give it any location. Without this list, such a principal could define a table on another team's log, and read that.
 *
 * @param patterns each allows a location and all below it or, if it ends with {@code *}, all that begin with it. In each,
 *     {@code {namespace}} stands for the namespace of the table.
 */
public record AllowedLocations(List<String> patterns) {
    public static final AllowedLocations ANY = new AllowedLocations(List.of("*"));

    /** Refuses a cut that has a source anywhere else, before any store is opened. */
    CutSource guarding(CutSource cuts) {
        return names -> {
            HeldCut held = cuts.take(names);
            try {
                names.forEach(name -> check(held.cut().table(name)));
                return held;
            } catch (RuntimeException e) {
                held.close();
                throw e;
            }
        };
    }

    /** Holds the files that a source's snapshots and manifests name to the same list. */
    StoreSettings confine(StoreSettings settings) {
        return settings.confinedTo((table, path) -> allows(table.namespace(), path));
    }

    boolean allows(String namespace, String location) {
        // A store that speaks HTTP may decode and resolve these, and so leave the place that the text seems to name.
        boolean plain = !location.contains("..") && !location.contains("%");
        return patterns.stream()
                .map(pattern -> pattern.replace("{namespace}", namespace))
                .anyMatch(pattern -> pattern.equals("*") || (plain && matches(pattern, new Location(location))));
    }

    private void check(Table table) {
        for (Source source : table.sources()) {
            if (!allows(table.name().namespace(), source.location())) {
                throw ErrorCode.FORBIDDEN.exception(
                        "the source %s of %s is at %s, where this server's --locations do not let it read for that namespace",
                        source.name(), table.name(), source.location());
            }
        }
    }

    private static boolean matches(String pattern, Location location) {
        return pattern.endsWith("*")
                ? location.resolved().startsWith(pattern.substring(0, pattern.length() - 1))
                : location.isWithin(new Location(pattern));
    }
}
